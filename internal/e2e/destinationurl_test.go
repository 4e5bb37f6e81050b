package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node"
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

// halfDelivered returns a task of which one job has been delivered, and what lets the other commit.
func (d depot) halfDelivered(flags ...string) (task string, finish func()) {
	task = d.submit("echo {job} >o; test {job} = 0 || test $TESS_ATTEMPT -gt 1 || sleep 1000", append([]string{"--count", "2", "--deliver", "disk:skim"}, flags...)...)
	d.comesToSay("1 job delivered", "why", task)
	d.comesToSay("running", "why", task+".1")
	return task, func() {
		d.Run("hold", task+".1")
		d.Run("release", task+".1")
		d.Run("wait", task)
	}
}

func (d depot) moveTo(ctx context.Context, url string) error {
	layout := must(d.Admin.Admin.GetDirectory(ctx, &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Url = url
	_, err := d.Admin.Admin.Apply(ctx, &api.ApplyRequest{Layout: layout})
	return err
}

func TestADestinationDoesNotMoveToAStaleCopy(t *testing.T) {
	t.Parallel()
	g, stale, lacking, whole := startDepot(t, 0), t.TempDir(), t.TempDir(), t.TempDir()
	_, finish := g.halfDelivered()
	must(0, os.CopyFS(stale, os.DirFS(g.disk)))
	finish()
	must(0, os.CopyFS(lacking, os.DirFS(g.disk)))
	g.submit("echo >o", "--wait", "--deliver", "disk:used")
	must(0, errors.Join(os.RemoveAll(g.disk+"/used/0"), os.Remove(g.disk+"/used/manifest.json"), os.CopyFS(whole, os.DirFS(g.disk)))) // as its owner may
	if g.moveTo(t.Context(), stale) == nil || g.moveTo(t.Context(), lacking) == nil {
		t.Fatal("it has moved to a copy that lacks what the old url has")
	}
	if must(0, os.Rename(g.disk, g.disk+".away")); g.moveTo(t.Context(), stale) == nil {
		t.Fatal("it has moved to a stale copy while the old url was out of reach")
	}
	must(0, g.moveTo(t.Context(), whole))
}

func TestOnlyCopiesAreNotTakenForDeletedWhileTheOldURLIsAway(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies")
	left := g.submit("echo >o", "--wait", "--deliver", "disk:left", "--drop-copies")
	must(0, errors.Join(os.CopyFS(next+"/skim", os.DirFS(g.disk+"/skim")), os.Rename(g.disk, g.disk+".away")))
	if g.moveTo(t.Context(), next) == nil {
		t.Fatal("it has moved")
	}
	g.Run("rm", left)
	must(0, g.moveTo(t.Context(), next))
}

func TestAnOpenDeliveryBeginsAgainAtANewURL(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	_, finish := g.halfDelivered()
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.RemoveAll(next+"/skim/0"), os.Rename(g.disk, g.disk+".away"), g.moveTo(t.Context(), next)))
	finish()
	must(os.Stat(next + "/skim/0/o"))
}

func TestOnlyCopiesHoldTheirDestinationAfterTheirDeliveryIsGivenUp(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.Run("export", "--cancel", g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies"), "disk:skim")
	if g.moveTo(t.Context(), t.TempDir()) == nil {
		t.Error("it has moved")
	}
}

func TestARetryDoesNotCompleteAFolderThatHasLostAJob(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.Write(g.Work, "run.sh", []byte("test $1 = 0 || sleep 1000"))
	task := g.submit("echo >o; sh run.sh {job}", "--count", "2", "--send", "run.sh", "--deliver", "disk:skim")
	g.comesToSay("1 job delivered", "why", task)
	g.Run("cancel", task)
	must(0, os.Remove(g.disk+"/skim/0/o"))
	g.Write(g.Work, "run.sh", nil)
	g.Run("retry", task, "--cancelled", "--send", "run.sh")
	g.says(1, "has lost 0/o", "wait", task)
	g.Run("export", task, "disk:skim")
	g.likeGet(task, "skim")
}

func TestADestinationMovesAwayFromStorageThatHangs(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	var hangs atomic.Bool
	old := t.TempDir()
	dav := &webdav.Handler{FileSystem: webdav.Dir(old), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs.Load() {
			<-r.Context().Done()
		}
		dav.ServeHTTP(w, r)
	}))
	defer server.Close()
	g.amend(func(l *api.Layout) { l.Destinations[0].Url, l.Settings.LeaseS = server.URL, 60 })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	hangs.Store(true)
	if err := errors.Join(os.CopyFS(next, os.DirFS(old)), g.moveTo(t.Context(), next)); err != nil {
		t.Error(err)
	}
}

func TestAnOpenDeliveryDoesNotMoveAwayFromItsOnlyCopies(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.halfDelivered("--drop-copies")
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.RemoveAll(next+"/skim/0"), os.RemoveAll(next+"/skim/.tess-lists"), os.Rename(g.disk, g.disk+".moved")))
	if g.moveTo(t.Context(), next) == nil {
		t.Fatal("it has moved to a stale copy")
	}
	must(0, g.moveTo(t.Context(), g.disk+".moved"))
}

func TestOnlyCopiesThatCannotBeReadAreNotTakenForDeleted(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	g.submit("echo >o", "--wait", "--deliver", "disk:group/left", "--drop-copies")
	must(0, errors.Join(os.CopyFS(next+"/skim", os.DirFS(g.disk+"/skim")), os.RemoveAll(g.disk+"/group"), os.Symlink("group", g.disk+"/group")))
	if g.moveTo(t.Context(), next) == nil {
		t.Error("it has moved")
	}
}

func TestADestinationReturnsToItsURLWhateverUsersHaveDeleted(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	must(0, os.Remove(g.disk+"/skim/manifest.json"))
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	g.amend(func(l *api.Layout) { l.Destinations = nil })
	if _, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}); err != nil {
		t.Error(err)
	}
}

// Bug 4840.
func TestOnlyCopiesAreNotLeftWithStoresThatLackThem(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 3)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies")
	g.submit("echo >o", "--wait", "--deliver", "disk:used")
	leaveTo := func(stores ...string) error {
		layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
		layout.Destinations[0].Stores = stores
		_, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
		return err
	}
	if must(0, os.Rename(g.disk, g.disk+".away")); leaveTo("store-1") == nil {
		t.Fatal("it is left with a store that does not see its folders")
	}
	// What owners have deleted from a disk that all stores share holds nothing up.
	must(0, errors.Join(os.Rename(g.disk+".away", g.disk), os.RemoveAll(g.disk+"/skim/0"), os.Remove(g.disk+"/used/manifest.json"), leaveTo("store-1")))
}

// Bug 4843.
func TestAFolderIsNotTakenForDeletedWhileTheOldURLIsAway(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	left := []string{g.submit("echo >o", "--wait", "--deliver", "disk:left"), g.submit("echo >o", "--wait", "--deliver", "disk:too")}
	must(0, errors.Join(os.CopyFS(next+"/skim", os.DirFS(g.disk+"/skim")), os.Rename(g.disk, g.disk+".away")))
	lines := strings.Split(fmt.Sprint(g.moveTo(t.Context(), next)), "\n")
	if len(lines) != 1+len(left) {
		t.Fatalf("the move to a copy that lacks two folders gave %q", lines)
	}
	for _, command := range lines[1:] {
		g.Run(strings.Fields(command)[1:]...)
	}
	must(0, g.moveTo(t.Context(), next))
}

// Bug 4824.
func TestATaskThatEndsWhileAMoveIsCheckedGoesToTheNewURL(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable, l.Settings.LeaseS = true, 60 })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	must(0, os.CopyFS(next, os.DirFS(g.disk)))
	dav := &webdav.Handler{FileSystem: webdav.Dir(next), LockSystem: webdav.NewMemLS()}
	meanwhile := sync.OnceFunc(func() {
		g.Try("submit", "--deliver", "disk:late", "--drop-copies", "--", "sh", "-c", "echo >o")
		g.Try("wait", "2", "--timeout", "3s")
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		meanwhile()
		dav.ServeHTTP(w, r)
	}))
	defer server.Close()
	must(0, g.moveTo(t.Context(), server.URL))
	g.Run("wait", "2")
	must(os.Stat(next + "/late/0/o"))
}

// Bug 4825.
func TestOnlyCopiesThatAServerDoesNotShowAreNotTakenForDeleted(t *testing.T) {
	t.Parallel()
	g, old, next := startDepot(t, 0), t.TempDir(), t.TempDir()
	server := httptest.NewServer(&webdav.Handler{FileSystem: webdav.Dir(old), LockSystem: webdav.NewMemLS()})
	defer server.Close()
	g.amend(func(l *api.Layout) { l.Destinations[0].Url, l.Destinations[0].Durable = server.URL, true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	g.submit("echo >o", "--wait", "--deliver", "disk:group/plain")
	left := g.submit("echo >o", "--wait", "--deliver", "disk:group/left", "--drop-copies")
	must(0, errors.Join(os.RemoveAll(old+"/group"), os.CopyFS(next, os.DirFS(old))))
	if g.moveTo(t.Context(), next) == nil {
		t.Fatal("it has moved")
	}
	g.Run("rm", left)
	must(0, g.moveTo(t.Context(), next))
}

// Bug 4848. The destination's path leads through each store's working folder, so it is another disk for one of them.
func TestTheOneStoreThatSeesOnlyCopiesIsNotDrained(t *testing.T) {
	t.Parallel()
	g, machine := startDepot(t, 2), t.TempDir()
	g.Write(machine, "results/"+api.TopMark, nil)
	store := g.Command(t.Context(), "store", "--dir", t.TempDir(), "--join", g.Run("admin", "token", "issue", "store", "far"), "--listen", must(node.FreeAddresses(1))[0])
	store.Dir, store.Stderr = machine, t.Output()
	must(0, store.Start())
	t.Cleanup(func() { _, _ = store.Process.Kill(), store.Wait() })
	g.amend(func(l *api.Layout) {
		l.Destinations[0] = &api.Destination{Name: "disk", Url: "/proc/self/cwd/results", Durable: true, Stores: []string{"far"}}
	})
	g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies")
	g.amend(func(l *api.Layout) { l.Destinations[0].Stores = nil })
	g.says(1, "no store but far", "admin", "node", "drain", "far")
	must(0, errors.Join(os.CopyFS(g.Dir+"/results", os.DirFS(machine+"/results")), os.Remove(g.Dir+"/results/skim/manifest.json"))) // bug 4951
	must(0, os.RemoveAll(machine+"/results/skim/0"))                                                                                // bug 4958: that its owner has deleted something excuses no other disk
	g.says(1, "no store but far", "admin", "node", "drain", "far")
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Stores = []string{"store-0"}
	if _, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout}); err == nil { // bug 4841
		t.Fatal("it is left with a store that has a folder as it was before its delivery ended")
	}
	must(0, errors.Join(os.RemoveAll(g.Dir+"/results"), os.Symlink(machine+"/results", g.Dir+"/results")))
	g.Run("admin", "node", "drain", "far")
}

// Bug 4953.
func TestOnlyCopiesAreNotLeftForACopyThatWasCutShort(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("test {job} = 0 || echo >o", "--count", "3", "--wait", "--deliver", "disk:skim", "--drop-copies")
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.Rename(g.disk, g.disk+".moved")))
	for _, lacking := range [][]string{{"2"}, {"0", "1", "manifest.json", ".tess-lists"}} {
		for _, name := range lacking {
			must(0, os.RemoveAll(next+"/skim/"+name))
		}
		if g.moveTo(t.Context(), next) == nil {
			t.Fatalf("it has moved to a copy that lacks %s", lacking)
		}
	}
	must(0, g.moveTo(t.Context(), g.disk+".moved"))
}

func TestAMoveSeesEveryFileOfACopyOfOnlyCopies(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >a; echo >z", "--wait", "--deliver", "disk:skim", "--drop-copies")
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.Rename(g.disk, g.disk+".moved"), os.Remove(next+"/skim/0/a")))
	err := g.moveTo(t.Context(), next)
	bugtest.Shows(t, err == nil, "4953: with the old place out of sight, only a sample of the files is looked for", err)
}

func TestADeadStoreIsTakenOffADiskFromWhichAnOwnerHasDeleted(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 3)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies")
	must(0, os.RemoveAll(g.disk+"/skim/0"))
	g.Kill("store-0")
	layout := must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	layout.Destinations[0].Stores = []string{"store-1"}
	_, err := g.Admin.Admin.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	bugtest.Shows(t, err != nil, "4970: a dead store cannot show that its disk was the same", err)
}
