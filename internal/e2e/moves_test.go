package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
)

// shutDav serves a folder, and refuses the paths that hold the text in shut.
func shutDav(t *testing.T, dir string) (url string, shut *atomic.Value) {
	t.Helper()
	shut = new(atomic.Value)
	shut.Store("/")
	dav := &webdav.Handler{FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text := shut.Load().(string); text != "" && strings.Contains(r.URL.Path, text) {
			http.Error(w, "shut", http.StatusServiceUnavailable)
			return
		}
		dav.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL, shut
}

// Bug 6602.
func TestADeliveryCountsOnlyWhereItWasDone(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	url, shut := shutDav(t, next)
	late := g.submit("echo >o", "--wait", "--deliver", "disk:late", "--keep", "1h")
	must(0, g.moveTo(t.Context(), url))
	g.says(1, "has not all been delivered", "rm", late)
	if status := g.Run("status", late); strings.Contains(status, "1 job delivered") {
		t.Errorf("it is at no destination, and its status is:\n%s", status)
	}
	must(0, os.RemoveAll(g.disk))
	shut.Store("")
	g.Run("wait", late)
	must(os.Stat(next + "/late/0/o"))
	g.Run("rm", late)
}

// Bug 6602.
func TestNoTaskExpiresBeforeItHasFollowedAMove(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	url, shut := shutDav(t, next)
	late := g.submit("echo >o", "--wait", "--deliver", "disk:late", "--keep", "15s")
	must(0, g.moveTo(t.Context(), url))
	gone := func(task string) func() bool {
		return func() bool { _, _, code := g.Try("status", task); return code == 1 }
	}
	g.Eventually("a later task to expire", gone(g.submit("echo >o", "--wait", "--keep", "16s")))
	shut.Store("")
	g.Eventually("the task to expire", gone(late))
	must(os.Stat(next + "/late/0/o"))
}

// Bug 4953.
func TestOnlyCopiesFollowAMoveUnaskedAndTheCheckFailsUntilThen(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.makeDurable()
	url, shut := shutDav(t, next)
	kept, givenUp := g.submit(someFiles, "--wait", "--deliver", "disk:kept", "--drop-copies"), g.submit(someFiles, "--wait", "--deliver", "disk:given-up", "--drop-copies")
	g.Run("export", "--cancel", givenUp, "disk:given-up")
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 70000 })
	must(0, g.moveTo(t.Context(), url))
	g.says(1, "keep its old storage", "grid", "--check")
	shut.Store("")
	g.Eventually("the check to pass", func() bool { _, _, code := g.Try("grid", "--check"); return code == 0 })
	must(0, os.RemoveAll(g.disk))
	for _, task := range []string{kept, givenUp} {
		g.Eventually("the new url to be read", func() bool { _, _, code := g.Try("get", task, t.TempDir()); return code == 0 })
	}
}

// Bug 6603.
func TestVerifyReadsAllThoughTheURLIsTheSame(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.makeDurable()
	g.submit(someFiles, "--wait", "--deliver", "disk:sole", "--drop-copies")
	g.submit("echo >o", "--wait", "--deliver", "disk:spare")
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 70000 })
	g.says(0, "those of 2 were read now", "admin", "verify", "disk")
	must(0, errors.Join(os.Remove(g.disk+"/sole/0/run"), os.Remove(g.disk+"/spare/0/o")))
	g.says(1, "1 task are not whole", "admin", "verify", "disk")
	must(os.Stat(g.disk + "/spare/0/o"))
}

func TestVerifyFollowsAReadingThatIsUnderWay(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	url, shut := shutDav(t, t.TempDir())
	shut.Store("")
	must(0, g.moveTo(t.Context(), url))
	first := g.submit("echo >o", "--wait", "--deliver", "disk:first")
	g.submit("echo >o", "--wait", "--deliver", "disk:second")
	shut.Store("second")
	must(g.Admin.Outputs.Verify(t.Context(), &api.VerifyRequest{Destination: "disk"}))
	g.Run("wait", first)
	time.Sleep(2 * time.Millisecond) // readings are told apart by their times
	for _, again := range []bool{false, true} {
		resp := must(g.Admin.Outputs.Verify(t.Context(), &api.VerifyRequest{Destination: "disk", Again: again}))
		if resumed := resp.GetVerified() == 1 && len(resp.GetSpare()) == 1; resumed == again {
			t.Errorf("with again %v, it answers %v", again, resp)
		}
	}
}

func TestAFolderThatWasClearedForAnotherTaskFailsNoVerify(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.submit("echo 1 >o", "--wait", "--deliver", "disk:skim")
	must(0, os.RemoveAll(g.disk+"/skim"))
	second := g.submit("echo 2 >o", "--wait", "--deliver", "disk:skim")
	must(0, g.moveTo(t.Context(), next))
	g.says(0, "1 task could not be delivered again", "admin", "verify", "disk")
	g.disk = next
	g.likeGet(second, "skim")
}

// Bug 8350.
func TestATaskThatDeliveredNothingHasNoPartInAMove(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.makeDurable()
	failed := g.submit("false", "--deliver", "disk:skim", "--drop-copies")
	g.Eventually("its folder to be free", func() bool {
		_, _, code := g.Try("submit", "--wait", "--deliver", "disk:skim", "--drop-copies", "--", "sh", "-c", "echo >o")
		return code == 0
	})
	must(0, g.moveTo(t.Context(), t.TempDir()))
	g.says(0, "1 task are whole", "admin", "verify", "disk")
	if status := g.Run("status", failed); strings.Contains(status, "has stopped") {
		t.Errorf("it had nothing to deliver, and its status is:\n%s", status)
	}
}

// Bug 8352.
func TestAFolderStaysItsTasksThoughALaterOneWasRefusedIt(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.makeDurable()
	owners := map[string]string{}
	for folder, flags := range map[string][]string{"sole": {"--drop-copies"}, "spare": nil} {
		flags = append(flags, "--deliver", "disk:"+folder)
		owners[folder] = g.submit("echo first >o", append(flags, "--wait")...)
		g.says(1, "not this task's", "wait", g.submit("echo second >o", flags...))
	}
	must(0, g.moveTo(t.Context(), next))
	g.says(0, "2 tasks are whole", "admin", "verify", "disk")
	g.comesToPass()
	g.disk = next
	for folder, task := range owners {
		g.likeGet(task, folder)
	}
}

// Bug 8351. The log has no folder at that url then.
func TestTheStoresRememberThatAServersTopWasNotEmpty(t *testing.T) {
	t.Parallel()
	g, top := startDepot(t, 0), t.TempDir()+"/top"
	url, shut := shutDav(t, top)
	shut.Store("")
	must(0, errors.Join(os.Mkdir(top, 0o777), g.moveTo(t.Context(), url)))
	first := g.submit("echo >o", "--wait", "--deliver", "disk:first")

	must(0, errors.Join(os.Rename(top, top+".disk"), os.Mkdir(top, 0o777)))
	must(g.Admin.Outputs.Verify(t.Context(), &api.VerifyRequest{Destination: "disk"}))
	g.comesToSay("as if its disk were not mounted", "why", first)
	g.Run("rm", "--force", first)
	second := g.submit("echo >o", "--deliver", "disk:second")
	g.comesToSay("as if its disk were not mounted", "why", second)
	must(0, errors.Join(os.Remove(top), os.Rename(top+".disk", top))) // it must still be empty
	g.Run("wait", second)
}

// Bug 8101.
func TestNothingIsDeliveredUnderAServersEmptyMountPoint(t *testing.T) {
	t.Parallel()
	g, top := startDepot(t, 0), t.TempDir()+"/top"
	url, shut := shutDav(t, top)
	shut.Store("")
	must(0, errors.Join(os.Mkdir(top, 0o777), g.moveTo(t.Context(), url)))
	g.submit("echo >o", "--wait", "--deliver", "disk:first")
	must(0, os.RemoveAll(top+"/first")) // which leaves the top as it was
	g.submit("echo >o", "--wait", "--deliver", "disk:second")

	must(0, errors.Join(os.Rename(top, top+".disk"), os.Mkdir(top, 0o777)))
	third := g.submit("echo >o", "--deliver", "disk:third")
	g.comesToSay("as if its disk were not mounted", "why", third)
	must(0, errors.Join(os.Remove(top), os.Rename(top+".disk", top))) // it must still be empty
	g.Run("wait", third)
}

// Bug 8100. The mock is a cluster's manager, which gives the files of a data server that is down as missing.
func TestAClusterIsNotBelievedThatATasksFolderIsFree(t *testing.T) {
	t.Parallel()
	g, top := startDepot(t, 0), t.TempDir()
	dav := &webdav.Handler{FileSystem: webdav.Dir(top), LockSystem: webdav.NewMemLS()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "XrootD/v5.9.2")
		if _, err := os.Stat(top + r.URL.Path); err == nil && r.Method == http.MethodGet && r.URL.RawQuery == "" {
			http.Redirect(w, r, r.URL.Path+"?server=a", http.StatusFound)
		} else {
			dav.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	must(0, g.moveTo(t.Context(), server.URL))
	first, second := g.submit("echo 1 >o", "--wait", "--deliver", "disk:skim"), g.submit("echo 2 >o", "--wait")
	must(0, os.RemoveAll(top+"/skim"))
	g.says(1, "task "+first+" has been delivered to disk:/skim", "export", second, "disk:skim")
	g.Run("export", second, "disk:beside")
	g.Run("export", "--cancel", first, "disk:skim")
	g.Run("export", second, "disk:skim")
}

// Bug 8202.
func TestOutputsThatWereDroppedSinceABackupAreFoundAtTheirDestination(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.makeDurable()
	url, shut := shutDav(t, t.TempDir())
	must(0, g.moveTo(t.Context(), url))
	task := g.submit(someFiles+"; test {job} = 0 || sleep 1000", "--count", "2", "--deliver", "disk:skim", "--drop-copies")
	g.comesToSay("1 of 2 jobs", "why", task)
	g.Run("admin", "backup", "b")
	shut.Store("")
	g.comesToSay("1 job delivered", "why", task)
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 70000 })

	shut.Store("/") // until the stores have lifted their tombstones, which the check then shows
	members := named(g.Grid, "matchmaker")
	wipe(t, g.Grid, members...)
	g.Run(restoreInto(g.Grid, "b", "--backup-only")...)
	startNodes(t, g.Grid, members...)
	g.comesToSay("run them again", "grid", "--check")
	shut.Store("")
	g.comesToSay("1 job delivered", "why", task)
	g.comesToPass()
	g.Run("cancel", task)
	must(os.Stat(g.fetch(task, "--partial") + "/0/run"))
}

// Bug 8470.
func TestADeliveryFollowsANewNameAndCountsNowhereWithoutOne(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	task := g.submit("echo >o", "--wait", "--deliver", "disk:skim")
	must(0, os.Remove(g.disk+"/skim/0/o"))
	g.amend(func(l *api.Layout) { l.Destinations[0].Name = "results" })
	g.says(0, "1 task are whole", "admin", "verify", "results")
	g.says(0, "1 job delivered to results:/skim", "wait", task)
	must(os.Stat(g.disk + "/skim/0/o"))

	g.amend(func(l *api.Layout) { l.Destinations[0].Name, l.Destinations[0].Url = "other", t.TempDir() })
	g.says(1, "no longer has the destination results", "wait", task)
	g.says(1, "has not all been delivered", "rm", task)
	g.Run("export", "--cancel", task, "results:/skim")
	g.Run("rm", task)
}

// Bug 8760.
func TestADeliveryThatHasYetToBeginFollowsANewName(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	url, _ := shutDav(t, t.TempDir())
	must(0, g.moveTo(t.Context(), url))
	task := g.submit("echo >o", "--deliver", "disk:skim")
	g.amend(func(l *api.Layout) { l.Destinations[0].Name = "results" })
	g.comesToSay("results:/skim", "why", task)
	g.amend(func(l *api.Layout) { l.Destinations[0].Url = g.disk })
	g.says(0, "1 job delivered to results:/skim", "wait", task)
	must(os.Stat(g.disk + "/skim/0/o"))
}

// Bugs 8760 and 8761.
func TestARetryFollowsANewNameAndKeepsItsCopies(t *testing.T) {
	t.Parallel()
	g, program := startDepot(t, 0), t.TempDir()+"/fit.sh"
	must(0, os.WriteFile(program, []byte("exit 1"), 0o666))
	g.amend(func(l *api.Layout) { l.Destinations[0].Durable = true })
	task := g.submit("sh fit.sh", "--send", program, "--deliver", "disk:skim", "--drop-copies")
	g.says(1, "failed", "wait", task)
	g.amend(func(l *api.Layout) { l.Destinations[0].Name = "results" })
	must(0, os.WriteFile(program, []byte("echo >o"), 0o666))
	g.Run("retry", task, "--send", program)
	g.says(0, "1 job delivered to results:/skim", "wait", task, "--timeout", "1m")
	if shown := g.Run("show", task+".0"); strings.Contains(shown, "dropped their copies") {
		t.Errorf("readers would look for the only copy under the former name:\n%s", shown)
	}
	g.Run("get", task, t.TempDir()+"/got")
}

// Bug 8474. Stores that remember nothing stand for those that are down.
func TestTheLogRemembersThatAServersTopWasNotEmpty(t *testing.T) {
	t.Parallel()
	g, top := startDepot(t, 0), t.TempDir()+"/top"
	url, shut := shutDav(t, top)
	shut.Store("")
	must(0, errors.Join(os.Mkdir(top, 0o777), g.moveTo(t.Context(), url)))
	g.Run("rm", g.submit("echo >o", "--wait", "--deliver", "disk:first"))
	for _, file := range g.memories() {
		must(0, os.Remove(file))
	}
	must(0, errors.Join(os.Rename(top, top+".disk"), os.Mkdir(top, 0o777)))
	second := g.submit("echo >o", "--deliver", "disk:second")
	g.comesToSay("as if its disk were not mounted", "why", second)
	must(0, errors.Join(os.Remove(top), os.Rename(top+".disk", top))) // it must still be empty
	g.Run("wait", second)
}
