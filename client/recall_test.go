package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

type silentTasks struct {
	api.TasksClient
	key string
}

func (s *silentTasks) Control(_ context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	s.key = req.GetKey()
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no answer"))
}

func TestAnUnansweredControlGivesItsKey(t *testing.T) {
	tasks := &silentTasks{}
	_, err := (&Client{Tasks: tasks}).Control(t.Context(), &api.ControlRequest{Action: "retry", Task: 1}, nil)
	if unknown, ok := errors.AsType[*UnknownOutcomeError](err); !ok || unknown.Key == "" || unknown.Key != tasks.key {
		t.Errorf("under the key %q it gave %v", tasks.key, err)
	}
}
