package archive

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// xrootd starts a real server in one of the script's roles, and returns what stops it.
func xrootd(t *testing.T, env []string, role, dir string, args ...any) (stop func()) {
	run := func(args ...string) {
		cmd := exec.Command("bash", append([]string{xrootdScript}, args...)...)
		cmd.Env = append(os.Environ(), env...)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	stop = func() { run("down", dir) }
	t.Cleanup(stop)
	run(append([]string{role, dir}, strings.Fields(fmt.Sprintln(args...))...)...)
	return stop
}

func refusesToList(t *testing.T, a Archive, name, reason string) {
	t.Helper()
	if got, err := list(t, a, name); err == nil || errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), reason) {
		t.Errorf("list %q: got %v and %v, want a refusal for %q", name, got, err, reason)
	}
}

func listsFiles(t *testing.T, a Archive, name string, want int) {
	t.Helper()
	if got, err := list(t, a, name); err != nil || len(got) != want {
		t.Errorf("list %q: got %v and %v, want %d files", name, got, err, want)
	}
}

func TestRealXRootDHidesNothing(t *testing.T) {
	t.Parallel()
	top, port := xrootdFolder(t), nodetest.FreePorts(t, 1)
	check(t, os.Mkdir(top+"/data", 0o755))
	xrootd(t, nil, "origin", top+"/server", top+"/data", port)
	direct, dir := fmt.Sprint("http://127.0.0.1:", port), top+"/data/store"
	provesMissing(t, dir, func() Archive { return open(t, Config{Location: direct + "/store"}) })
	a := open(t, Config{Location: direct + "/store"})
	tellsFilesApart(t, dir, a)

	put(t, dir+"/links/f", "x")
	check(t, os.Symlink("/unmounted/g", dir+"/links/g"))
	refusesToList(t, a, "links", "links/g")
	answers(t, a, "links/g", ErrUnproven)
	put(t, dir+"/closed/sub/f", "x")
	check(t, os.Chmod(dir+"/closed/sub", 0o644))
	refusesToList(t, a, "closed", "closed/sub")
	check(t, os.Chmod(dir+"/closed/sub", 0o755))
	if _, err := list(t, a, "calib/v?"); !errors.Is(err, ErrUnproven) {
		t.Errorf("a pattern with a question mark: %v", err)
	}

	for _, name := range []string{"a b", "a%20b"} {
		put(t, dir+"/odd/"+name, name)
	}
	target, _ := url.Parse(direct)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(resp *http.Response) error { resp.Header.Set("Server", "nginx"); return nil }
	listsFiles(t, open(t, Config{Location: fmt.Sprint(serve(t, proxy), "/store?xroot-port=", port)}), "odd", 2)
}

// TestAnotherRedirectorIsNotTakenForACluster has it name a server that has the whole answer.
func TestAnotherRedirectorIsNotTakenForACluster(t *testing.T) {
	t.Parallel()
	redirectTo := func(server string) Archive {
		return open(t, Config{Location: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, server+r.URL.EscapedPath(), http.StatusTemporaryRedirect)
		}))})
	}
	listsFiles(t, redirectTo(serve(t, davOver(writeSample(t, t.TempDir())))), "run", 3)
	top, port := xrootdFolder(t), nodetest.FreePorts(t, 1)
	xrootd(t, nil, "origin", top+"/server", writeSample(t, top+"/data"), port)
	listsFiles(t, redirectTo(fmt.Sprint("http://127.0.0.1:", port)), "run", 3)
}

// TestRealXRootDClusterIsListedWholeOrNotAtAll has two data servers, and a third that exports only one folder.
func TestRealXRootDClusterIsListedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	top, port := xrootdFolder(t), nodetest.FreePorts(t, 5)
	for _, name := range []string{"1/run/a", "1/run/a\t", "1/run/both", "2/run/both", "2/run/b", "3/run/era/b/c"} {
		put(t, top+"/data"+name, name[1:])
	}
	env := []string{"TLS_DIR=" + top}
	member := func(i int, env ...string) func() {
		return xrootd(t, env, "member", fmt.Sprint(top, "/server", i), port+4, port+i, fmt.Sprint(top, "/data", i))
	}
	stopManager := xrootd(t, env, "manager", top+"/server0", port+4, port)
	member(1, env...)
	stopSecond := member(2, env...)
	roster := top + "/data-servers"
	reopen := func() Archive {
		return open(t, Config{Location: fmt.Sprint("https://localhost:", port), Access: remote.Access{CA: top + "/cert.pem"}, Roster: roster})
	}
	a := reopen()
	formed := func(want int) {
		waittest.Until(t, "the cluster to form", func() bool {
			servers, _ := a.(*guarded).backend.(webDAV).dataServers(t.Context(), fmt.Sprint("localhost:", port), "", 0)
			return len(servers) == want
		})
	}
	formed(2)
	listsFiles(t, a, "run", 4)
	if got, _, err := read(t, a, "run/a\t", 0, 9); err != nil || string(got) != "/run/a\t" {
		t.Errorf("a name that ends in a tab gave %q, %v", got, err)
	}
	before := entry(t, a, "run/both", "run/both")
	if len(before.Copies) != 2 || !before.Same(entry(t, a, "run", "run/both")) {
		t.Errorf("a file with two copies is %+v alone, and %+v in its folder", before, entry(t, a, "run", "run/both"))
	}
	check(t, os.Symlink("both", top+"/data2/run/link"))
	link := entry(t, a, "run", "run/link")
	if at := link.Copies[0].(webDAV).base.Host; len(before.OtherInodes) != 1 || link.Inode != before.OtherInodes[0] || len(before.Numbers) != 2 || link.Numbers[at] == 0 || link.Numbers[at] != before.Numbers[at] {
		t.Errorf("a link on the second server is %+v, and its file %+v", link, before)
	}
	check(t, os.Remove(top+"/data2/run/link"))
	put(t, top+"/new", "/RUN/BOTH")
	check(t, os.Rename(top+"/new", top+"/data2/run/both"))
	if before.Same(entry(t, a, "run", "run/both")) {
		t.Error("a change to the second copy does not show")
	}

	check(t, os.Rename(top+"/data2/run", top+"/unmounted"))
	refusesToList(t, a, "run", "is it mounted?")
	answers(t, a, "run/lost", ErrUnproven)
	check(t, os.Mkdir(top+"/data2/run", 0o755))
	if e := entry(t, a, "run", "run"); !e.Ordinary || !strings.HasSuffix(e.EmptyOn, fmt.Sprint(port+2)) {
		t.Errorf("a folder that one server has emptied is %+v", e)
	}
	answers(t, a, "run/lost", ErrUnproven)
	check(t, errors.Join(os.Remove(top+"/data2/run"), os.Rename(top+"/unmounted", top+"/data2/run")))
	put(t, top+"/data1/named/f", "x")
	put(t, top+"/data2/listed/f", "x")
	entry(t, a, "named/f", "")
	entry(t, a, "listed", "")
	check(t, errors.Join(os.Remove(top+"/data1/named/f"), os.Remove(top+"/data2/listed/f")))
	answers(t, a, "named/f", ErrUnproven)
	answers(t, a, "listed/f", ErrUnproven)
	put(t, top+"/data1/named/g", "x")
	lacksFolder(t, a, "named/f", "named") // the second server, whose disk may have held it
	answers(t, a, "run/absent", ErrMissing)

	member(3, append(env, "EXPORT=/run/era/b")...)
	formed(3)
	refusesToList(t, a, "run", roster)
	line := func(i int) string {
		return fmt.Sprint(strings.Split(before.Copies[0].(webDAV).base.Host, ":")[0], ":", port+i)
	}
	put(t, roster, line(1)+"\r\n"+line(2)+"\r\n"+line(3)+" /run/era/b/\r\n")
	listsFiles(t, a, "run", 5)

	stopSecond()
	stopManager()
	xrootd(t, env, "manager", top+"/server0", port+4, port)
	a = reopen()
	formed(2)
	refusesToList(t, a, "run", "no longer has the data server "+line(2))
	answers(t, a, "run/b", ErrUnproven)
	listsFiles(t, a, "run/a", 1)
	put(t, roster, line(1)+"\n"+line(3)+" /run/era/b\n")
	listsFiles(t, a, "run", 4)
}

// The manager remembers which servers had a name, and goes on sending requests to one that no longer has.
func TestRealXRootDClusterListsWhatOneOfItsHoldersHasGivenUp(t *testing.T) {
	t.Parallel()
	top, port := xrootdFolder(t), nodetest.FreePorts(t, 4)
	for _, name := range []string{"1/run/a", "1/copied", "1/gone", "1/other", "2/run/b", "2/copied", "2/gone", "2/other"} {
		put(t, top+"/data"+name, "x")
	}
	env := []string{"TLS_DIR=" + top}
	xrootd(t, env, "manager", top+"/server0", port+3, port)
	disks := map[string]string{fmt.Sprint(port + 1): top + "/data1", fmt.Sprint(port + 2): top + "/data2"}
	for at, disk := range disks {
		xrootd(t, env, "member", top+"/server"+at, port+3, at, disk)
	}
	a := open(t, Config{Location: fmt.Sprint("https://localhost:", port), Access: remote.Access{CA: top + "/cert.pem"}})
	d := a.(*guarded).backend.(webDAV)
	waittest.Until(t, "the cluster to form", func() bool {
		servers, _ := d.dataServers(t.Context(), fmt.Sprint("localhost:", port), "", 0)
		return len(servers) == 2
	})
	for _, name := range []string{"run", "copied"} {
		picked, err := d.propfind(t.Context(), name, d.url(name))
		check(t, err)
		check(t, os.RemoveAll(disks[picked.at.Port()]+"/"+name))
		for range 6 { // it may take the servers in turn
			listsFiles(t, a, name, 1)
		}
	}
	listsFiles(t, a, "gone", 1)
	for _, disk := range disks {
		check(t, os.Remove(disk+"/gone"))
	}
	answers(t, a, "gone", ErrMissing)
}
