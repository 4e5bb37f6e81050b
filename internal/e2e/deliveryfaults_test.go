package e2e

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote/remotetest"
)

// A moodyServer is a slow WebDAV server, so that faults find copies under way, and can fail in several ways.
type moodyServer struct {
	dav  webdav.Handler
	mood atomic.Value
}

func moods() []string { return []string{"down", "full", "forgetful", "garbling", "maintenance"} }

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }

func (s *moodyServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := r.Body
	r.Body = io.NopCloser(readFunc(func(p []byte) (int, error) {
		time.Sleep(10 * time.Millisecond)
		n, err := body.Read(p)
		if mood := s.mood.Load(); mood == "down" || mood == "full" {
			return 0, syscall.ENOSPC
		} else if mood == "garbling" && n > 0 {
			p[0]++
		}
		return n, err
	}))
	switch mood := s.mood.Load(); {
	case mood == "maintenance":
		_, _ = io.WriteString(w, "<html>Back soon</html>")
	case mood == "full" && r.Method == http.MethodPut:
		w.WriteHeader(http.StatusInsufficientStorage)
	case mood == "forgetful" && r.Method != http.MethodGet && rand.IntN(2) == 0: // it acts, and its answer is lost
		s.dav.ServeHTTP(httptest.NewRecorder(), r)
		fallthrough
	case mood == "down":
		panic(http.ErrAbortHandler)
	default:
		s.dav.ServeHTTP(w, r)
	}
}

// watchSkims looks at every file named skim until stop is called. Each must end in its own checksum from the moment it has its name, and stay the same file.
func watchSkims(t *testing.T, folders map[string]string) (stop func() (seen int)) {
	var stopped atomic.Bool
	var watcher sync.WaitGroup
	known := map[string]os.FileInfo{}
	watcher.Go(func() {
		for last := false; !last; time.Sleep(20 * time.Millisecond) {
			last = stopped.Load()
			for _, top := range folders {
				for _, name := range must(filepath.Glob(top + "/user/*/*/[0-9]*/skim")) {
					if known[name] != nil {
						continue
					}
					info, statErr := os.Stat(name)
					content, err := os.ReadFile(name)
					if cmp.Or(statErr, err) != nil { // the disk is away
						continue
					}
					known[name] = info
					if end := max(len(content)-68, 0); !bytes.HasPrefix(content[end:], fmt.Appendf(nil, "%x", sha256.Sum256(content[:end]))) {
						t.Errorf("%s was seen with %d bytes that are not whole", name, len(content))
					}
				}
			}
		}
		for name, first := range known {
			if now, err := os.Stat(name); err != nil || !os.SameFile(first, now) || !now.ModTime().Equal(first.ModTime()) {
				t.Errorf("%s did not stay the file that it first was: %v", name, err)
			}
		}
	})
	return func() int {
		stopped.Store(true)
		watcher.Wait()
		return len(known)
	}
}

func TestPromisesHoldForDeliveryWhileNodesAndDestinationsFail(t *testing.T) {
	t.Parallel()
	const jobs, write = 12, `echo job {job}; head -c $(({job} * {job} * 20000)) /dev/urandom >skim; sum=$(sha256sum <skim); echo "$sum" >>skim`
	seed := must(strconv.ParseUint(cmp.Or(os.Getenv("TESS_FAULT_SEED"), "1"), 10, 64))
	random, length := rand.New(rand.NewPCG(seed, 0)), must(time.ParseDuration(cmp.Or(os.Getenv("TESS_FAULT_TIME"), "1s")))
	g := startDepot(t, 0)
	folders := map[string]string{"disk": g.disk, "dav": t.TempDir()}
	dav := &moodyServer{dav: webdav.Handler{FileSystem: webdav.Dir(folders["dav"]), LockSystem: webdav.NewMemLS()}}
	server := httptest.NewServer(dav)
	defer server.Close()
	destinations := []*api.Destination{{Name: "disk", Url: g.disk}, {Name: "dav", Url: server.URL}}

	leader := func() string { return must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetLeader() }
	store := func() string { return fmt.Sprint("store-", random.IntN(3)) }
	kill := func(victim func() string, wipe bool) func(time.Duration) {
		return func(down time.Duration) {
			name := victim()
			if g.Kill(name); wipe {
				must(0, os.RemoveAll(g.Process(name).Dir))
				defer g.comesToPass() // before another disk may go
			}
			time.Sleep(down)
			must(0, g.Start(name))
		}
	}
	pause := func(victim func() string) func(time.Duration) {
		return func(down time.Duration) {
			name := victim()
			g.Signal(name, syscall.SIGSTOP)
			time.Sleep(2 * down)
			g.Signal(name, syscall.SIGCONT)
		}
	}
	faults := []func(time.Duration){kill(leader, false), pause(leader), kill(store, false), kill(store, true), pause(store), func(down time.Duration) {
		must(0, os.Rename(g.disk, g.disk+".away"))
		time.Sleep(down)
		must(0, os.Rename(g.disk+".away", g.disk))
	}}
	for _, mood := range moods() {
		faults = append(faults, func(down time.Duration) {
			dav.mood.Store(mood)
			time.Sleep(down)
			dav.mood.Store("")
		})
	}
	if os.Getenv("XROOTD_PREFIX") != "" {
		xrootd := remotetest.XRootD(t, "xrootd.chksum adler32")
		folders["xrootd"], destinations, faults = xrootd.Data, append(destinations, xrootd.Destination), append(faults, xrootd.Crash)
	}
	for _, to := range destinations {
		to.Durable = true
	}
	g.amend(func(l *api.Layout) { l.Destinations = destinations })

	ann, stopWatching := g.as(t, "ann"), watchSkims(t, folders)
	defer stopWatching()
	var waiters sync.WaitGroup
	defer waiters.Wait()
	var told sync.Map // by task: its folder at the moment that wait exited 0
	delivered := map[string]string{}
	for start := time.Now(); time.Since(start) < length; { // each round has every fault once
		for _, fault := range random.Perm(len(faults)) {
			for _, to := range destinations {
				folder := fmt.Sprint("t", len(delivered))
				task := ann.submit(write, "--count", fmt.Sprint(jobs), "--deliver", to.GetName()+":"+folder, fmt.Sprint("--drop-copies=", random.IntN(2) == 0))
				folder = filepath.Join(folders[to.GetName()], "user/ann", folder)
				delivered[task] = folder
				waiters.Go(func() {
					if _, stderr, code := ann.Try("wait", task); code != 0 {
						t.Errorf("wait %s: %s", task, stderr)
					} else if to.GetName() != "disk" { // which may be away just now
						told.Store(task, folderDigest(folder))
					}
				})
			}
			time.Sleep(time.Duration(random.Int64N(int64(800 * time.Millisecond))))
			faults[fault](500*time.Millisecond + time.Duration(random.Int64N(int64(time.Second))))
		}
	}
	waiters.Wait()
	if seen := stopWatching(); seen != jobs*len(delivered) {
		t.Errorf("%d skims have appeared, of %d", seen, jobs*len(delivered))
	}
	for task, folder := range delivered {
		want := fmt.Sprint(folderDigest(ann.fetch(task)))
		if got := fmt.Sprint(folderDigest(folder)); got != want || strings.Count(want, "/skim:") != jobs {
			t.Errorf("task %s has delivered\n%s\nand get gives\n%s", task, got, want)
		}
		if then, ok := told.Load(task); ok && fmt.Sprint(then) != want {
			t.Errorf("when wait %s ended, there was\n%s\nand get gives\n%s", task, then, want)
		}
	}
	g.comesToPass()
	t.Logf("seed %d: %d tasks", seed, len(delivered))
}
