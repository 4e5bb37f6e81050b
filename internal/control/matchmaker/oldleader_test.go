package matchmaker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func TestAnOldLeaderIsPassedNothingThatItWouldIgnore(t *testing.T) {
	passed := make(chan *api.SubmitRequest, 1)
	leader := httptest.NewTLSServer(connect.NewUnaryHandlerSimple(api.TasksSubmitProcedure, func(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
		passed <- r
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}))
	defer leader.Close()
	transport, _ := leader.Client().Transport.(*http.Transport)
	for _, old := range []bool{true, false} {
		f := &forwarder{transport: transport, refusals: connect.NewErrorWriter(), mayBeOld: func(*http.Request) bool { return old }}
		follower := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.forward(w, r, leader.Listener.Addr().String()) }))
		defer follower.Close()
		for _, option := range []connect.ClientOption{connect.WithClientOptions(), connect.WithSendGzip(), connect.WithProtoJSON()} {
			for _, spec := range []*api.TaskSpec{{Count: 2}, {Keeping: &api.Keeping{KeepS: 60}}} {
				req := &api.SubmitRequest{Key: "k", Spec: spec}
				_, err := api.NewTasksClient(follower.Client(), follower.URL, option).Submit(t.Context(), req)
				refused := old && spec.GetKeeping() != nil
				if arrived := len(passed) > 0 && proto.Equal(<-passed, req); arrived == refused || (connect.CodeOf(err) == connect.CodeFailedPrecondition) != refused {
					t.Errorf("old: %t, arrived: %t, for %v: %v", old, arrived, spec, err)
				}
			}
		}
	}
}
