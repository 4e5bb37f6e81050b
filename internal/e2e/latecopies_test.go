package e2e

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// Bugs 4781 and 4782.
func TestALateCopyOfAShareOrAnExportUndoesNothing(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.Write(g.Work, "f", nil)
	g.Run("dataset", "upload", "blinded", "f")
	g.submit("sleep 1000", "--deliver", "disk:x")
	var sent http.Header
	noting := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			sent = req.Header().Clone()
			return next(ctx, req)
		}
	}))
	// asBefore returns a context in which a request has the turn that the last one had.
	asBefore := func() context.Context {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set(api.TurnHeader, sent.Get(api.TurnHeader))
		return ctx
	}
	web, url, option := g.Admin.Connect()

	share := &api.ShareDatasetRequest{Name: "blinded", With: []string{"top"}}
	must(api.NewDatasetsClient(web, url, option, noting).ShareDataset(t.Context(), share))
	g.Run("dataset", "share", "blinded@1", "--without", "top")
	_, err := api.NewDatasetsClient(web, url).ShareDataset(asBefore(), share)
	if shown := must(g.Admin.Datasets.ShowDataset(t.Context(), &api.ShowDatasetRequest{Name: "blinded"})); len(shown.GetDataset().GetSharedWith()) > 0 {
		t.Errorf("the late share got %v, and the group is back", err)
	}

	cancel := &api.ExportRequest{Task: 1, To: "disk:x", Cancel: true}
	must(api.NewOutputsClient(web, url, option, noting).Export(t.Context(), cancel))
	must(g.Admin.Outputs.Export(t.Context(), &api.ExportRequest{Task: 1, To: "disk:x"}))
	_, err = api.NewOutputsClient(web, url).Export(asBefore(), cancel)
	if s := must(g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: 1})); len(s.GetDeliveries()) == 0 {
		t.Errorf("the late cancellation got %v, and the next delivery is gone", err)
	}
}
