package e2e

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
)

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

func TestAnOpenDeliveryBeginsAgainAtANewURL(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	_, finish := g.halfDelivered()
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.RemoveAll(next+"/skim/0"), os.Rename(g.disk, g.disk+".away"), g.moveTo(t.Context(), next)))
	finish()
	must(os.Stat(next + "/skim/0/o"))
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

func TestADeadStoreIsTakenOffADiskFromWhichAnOwnerHasDeleted(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 3)
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	g.submit("echo >o", "--wait", "--deliver", "disk:skim", "--drop-copies")
	must(0, os.RemoveAll(g.disk+"/skim/0"))
	g.Kill("store-0")
	g.amend(func(l *api.Layout) { l.Destinations[0].Stores = []string{"store-1"} })
}

func (d depot) makeDurable() { d.amend(func(l *api.Layout) { l.Destinations[0].Durable = true }) }

// Whatever the operator has copied before a move, every output can still be read, and verify makes the new place whole.
func TestNoMoveStrandsOnlyCopies(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.makeDurable()
	tasks := map[string]string{}
	for _, folder := range []string{"whole", "lacking", "cut", "listless", "left", "given-up"} {
		tasks[folder] = g.submit(someFiles, "--count", "3", "--wait", "--deliver", "disk:"+folder, "--drop-copies")
	}
	g.Run("export", "--cancel", tasks["given-up"], "disk:given-up")
	open, finish := g.halfDelivered("--drop-copies")
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 70000 })
	must(0, os.CopyFS(next, os.DirFS(g.disk)))
	for _, name := range []string{"lacking/1/empty", "listless/.tess-lists", "left", "given-up/2", "skim/0"} {
		must(0, os.RemoveAll(next+"/"+name))
	}
	must(0, errors.Join(os.Truncate(next+"/cut/2/a b/skim.root", 5), g.moveTo(t.Context(), next)))
	for folder, task := range tasks {
		g.likeGet(task, folder)
	}

	g.as(t, "ann").says(1, "only an admin", "admin", "verify", "disk")
	g.says(1, `a different file is at "cut/2/a b/skim.root"`, "admin", "verify", "disk")
	must(0, os.Remove(next+"/cut/2/a b/skim.root"))
	g.says(0, "7 tasks are whole at disk; those of 7 were read now", "admin", "verify", "disk")
	must(0, os.RemoveAll(g.disk))
	g.disk = next
	finish()
	tasks["skim"] = open
	for folder, task := range tasks {
		g.Eventually(folder+" to be read from the new url", func() bool { _, _, code := g.Try("get", task, t.TempDir()); return code == 0 })
		g.likeGet(task, folder)
	}

	g.Write(next, "whole/0/a b/skim.root", make([]byte, 70000))
	must(0, os.Remove(next+"/left/1/run"))
	stdout, stderr, code := g.Try("admin", "verify", "disk")
	for _, words := range []string{"whole/0/a b/skim.root", "1/run has been changed or removed", "2 tasks are not whole"} {
		if code != 1 || !strings.Contains(stdout+stderr, words) {
			t.Errorf("verify exits with %d, and lacks %q:\n%s%s", code, words, stdout, stderr)
		}
	}
}

func TestNoManifestIsReplaced(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	seen := map[string]os.FileInfo{}
	expect := func(names ...string) {
		t.Helper()
		var got []string
		for _, name := range must(filepath.Glob(g.disk + "/skim/manifest*")) {
			info := must(os.Stat(name))
			if was := seen[name]; was != nil && !os.SameFile(was, info) {
				t.Errorf("%s has been replaced", name)
			}
			seen[name], got = info, append(got, filepath.Base(name))
		}
		if !slices.Equal(got, names) {
			t.Fatalf("the folder has %v, not %v", got, names)
		}
	}
	g.Write(g.Work, "run.sh", []byte("test $1 = 0"))
	task := g.submit("echo >o; sh run.sh {job}", "--count", "3", "--no-hold", "--send", "run.sh", "--deliver", "disk:skim")
	g.says(1, "incomplete", "export", task, "disk:skim")
	expect("manifest-1.json")
	g.Run("retry", task)
	g.says(1, "incomplete", "export", task, "disk:skim")
	expect("manifest-1.json")
	g.Write(g.Work, "run.sh", nil)
	g.Run("wait", g.Run("retry", task, "--send", "run.sh"))
	expect("manifest-1.json", "manifest.json")
	g.likeGet(task, "skim")

	text := must(os.ReadFile(g.disk + "/skim/manifest.json"))
	g.Write(g.disk, "skim/manifest.json", bytes.Replace(text, []byte(`"name":"o"`), []byte(`"name":"p"`), 1))
	g.says(1, `a different file is at "skim/manifest.json"`, "export", task, "disk:skim")
}

func TestNothingIsDeliveredWithinATasksFolder(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	first, second := g.submit("echo >o", "--wait", "--deliver", "disk:a/skim"), g.submit("echo >p", "--wait")
	for _, to := range []string{"0", "0/deep/er", "7", "fit"} {
		for _, task := range []string{first, second} {
			g.says(1, "lies within /a/skim", "export", task, "disk:a/skim/"+to)
		}
	}
	g.likeGet(first, "a/skim")
	g.Run("export", second, "disk:a/skim2")
}

// Bug 7115.
func TestNothingIsDeliveredAroundATasksFolder(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.submit("echo >o", "--wait", "--deliver", "disk:a/old/skim")
	second := g.submit("echo >p", "--wait")
	for _, to := range []string{"a", "a/old"} {
		g.says(1, "has /a/old/skim within it", "export", second, "disk:"+to)
	}
	must(0, os.MkdirAll(g.disk+"/b/notes/plots", 0o777))
	g.Run("export", second, "disk:b")
}
