package matchmaker

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/novelty"
)

// noveltiesIn names what a leader of release 0.6 would pass over in a call. It leaves the body to be read again.
func noveltiesIn(r *http.Request) string {
	switch r.URL.Path {
	case api.TasksSubmitProcedure:
		return peek[api.SubmitRequest](r)
	case api.TasksPlanProcedure:
		return peek[api.PlanRequest](r)
	case api.TasksMergeProcedure:
		return peek[api.MergeRequest](r)
	case api.TasksControlProcedure:
		return peek[api.ControlRequest](r)
	case api.DatasetsAddDatasetProcedure:
		return peek[api.AddDatasetRequest](r)
	case api.AdminApplyProcedure:
		return peek[api.ApplyRequest](r)
	}
	return ""
}

// peek has Connect decode the call, whatever its protocol and compression. The leader words the refusal of one that is malformed.
func peek[T any](r *http.Request) (asked string) {
	var read bytes.Buffer
	trial := r.Clone(r.Context())
	trial.Body = io.NopCloser(io.TeeReader(io.LimitReader(r.Body, 2*api.MaxRequest), &read))
	connect.NewUnaryHandlerSimple(r.URL.Path, func(_ context.Context, request *T) (*T, error) {
		asked = novelty.In(request)
		return new(T), nil
	}, connect.WithReadMaxBytes(api.MaxRequest)).ServeHTTP(httptest.NewRecorder(), trial)
	r.Body = io.NopCloser(io.MultiReader(&read, r.Body))
	return asked
}
