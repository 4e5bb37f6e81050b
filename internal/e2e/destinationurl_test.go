package e2e

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestOnlyCopiesAreNotLeftBehindByANewURL(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit(someFiles, "--wait", "--deliver", "disk:skim", "--drop-copies")
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Url = t.TempDir()
	_, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	bugtest.Shows(t, err == nil, "3114: a destination that has only copies may be given the url of storage that lacks them", err)
}
