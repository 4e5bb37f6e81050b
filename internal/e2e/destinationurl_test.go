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
	late := layout.Destinations[0].Url + "/more/0/run"
	if must(0, errors.Join(os.RemoveAll(g.disk+"/deleted"), os.Rename(late, late+".part"))); apply() == nil {
		t.Fatal("a copy that lacks a file has passed")
	}
	must(0, errors.Join(os.Rename(late+".part", late), apply(), os.RemoveAll(g.disk+"/more")))
	g.Run("get", task, t.TempDir())
}

func TestAnOpenDeliveryMovesOnlyToAnotherDoorOfItsStorage(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.comesToSay("1 job delivered", "why", g.submit("test {job} = 0 || sleep 1000", "--count", "2", "--deliver", "disk:skim"))
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Url = t.TempDir()
	must(0, errors.Join(os.CopyFS(layout.Destinations[0].Url, os.DirFS(g.disk)), os.Symlink(g.disk, g.disk+".door")))
	if _, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}); err == nil {
		t.Error("it has moved to a copy")
	}
	g.amend(func(l *api.Layout) { l.Destinations[0].Url = g.disk + ".door" })
}

func TestATaskThatEndedWithNoOutputHoldsNoDestination(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.Run("cancel", g.submit("sleep 1000", "--deliver", "disk:skim", "--drop-copies"))
	g.amend(func(l *api.Layout) { l.Destinations[0].Name = "eos" })
}
