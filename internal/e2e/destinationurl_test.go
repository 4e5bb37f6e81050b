package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestOnlyCopiesAreNotLeftBehindByANewURL(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	task := g.submit(someFiles, "--wait", "--deliver", "disk:skim", "--drop-copies")
	g.submit(someFiles, "--wait", "--deliver", "disk:more", "--drop-copies")
	g.submit(someFiles, "--wait", "--deliver", "disk:deleted", "--drop-copies")
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Url = t.TempDir()
	apply := func() error {
		_, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
		return err
	}
	for _, folder := range []string{"/skim", "/more"} {
		if err := apply(); err == nil || !strings.Contains(err.Error(), "only copy") {
			t.Fatalf("before %s has been copied: %v", folder, err)
		}
		must(0, os.CopyFS(layout.Destinations[0].Url+folder, os.DirFS(g.disk+folder)))
	}
	must(0, errors.Join(os.RemoveAll(g.disk+"/deleted"), apply(), os.RemoveAll(g.disk+"/more")))
	g.Run("get", task, t.TempDir())
}

func TestATaskThatEndedWithNoOutputHoldsNoDestination(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.Run("cancel", g.submit("sleep 1000", "--deliver", "disk:skim", "--drop-copies"))
	g.amend(func(l *api.Layout) { l.Destinations[0].Name = "eos" })
}
