package e2e

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// readColdFiles keeps jobs running on files that no cache has, with a sent script, until the returned function is called.
// No two files are alike and each has several blocks, so a block of the wrong file or at the wrong place shows in some job's output.
func readColdFiles(t *testing.T, g *gridtest.Grid) (stop func()) {
	const files, blockSize = 4, 64 << 10
	g.Write(g.Work, "hash.sh", []byte(`sha256sum <"$1"`))
	ctx, cancel := context.WithCancel(t.Context())
	try := func(args ...string) string {
		stdout, stderr, code := g.Try(args...)
		if code != 0 {
			t.Errorf("tess %s: exit code %d: %s", strings.Join(args, " "), code, stderr)
			cancel()
		}
		return strings.TrimSpace(stdout)
	}
	round := func(name string) {
		source := rand.NewChaCha8(sha256.Sum256([]byte(name)))
		var sums []string
		for file := range files {
			content := make([]byte, 2*blockSize+1+rand.New(source).IntN(4*blockSize))
			_, _ = source.Read(content)
			g.Write(g.Archive, fmt.Sprint(name, "/", file), content)
			sums = append(sums, fmt.Sprintf("%x  -\n", sha256.Sum256(content)))
		}
		try("dataset", "add", name, name)
		task := try("submit", "--wait", "--dataset", name, "--send", "hash.sh", "--", "sh", "hash.sh", "{input}")
		try("get", task, name)
		for job, want := range sums {
			if got, err := os.ReadFile(filepath.Join(g.Work, name, fmt.Sprint(job), "stdout")); string(got) != want {
				t.Errorf("job %s.%d printed %q (%v), want %q", task, job, got, err, want)
			}
		}
	}
	var user sync.WaitGroup
	user.Go(func() {
		for i := 0; i == 0 || ctx.Err() == nil; i++ {
			round(fmt.Sprint("cold", i))
		}
	})
	stop = func() { cancel(); user.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestKeysAreRotatedAndRetiredUnderLoad(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches, shape.Pilots, shape.Mounts = 2, 2, []string{t.TempDir()}
	g := gridtest.Start(t, shape)
	early := g.As("early")
	flag := filepath.Join(shape.Mounts[0], "go")
	across := g.Run("submit", "--", "sh", "-c", `until [ -e "$0" ]; do sleep 0.05; done; echo done`, flag)
	g.Eventually("the long job runs", func() bool { return strings.Contains(g.Run("jobs", across), "running") })

	keepFromRenewing(g)
	g.Run("admin", "key", "rotate")
	if _, stderr, code := g.Try("admin", "key", "retire"); code != 1 || !strings.Contains(stderr, "your own token") {
		t.Fatalf("an admin locked themselves out: exit code %d: %s", code, stderr)
	}
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	early.Run("status")
	g.Admin = g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "admin"}))
	user := g.As("alice")
	l := &ledger{t: t, g: user}
	stop, stopReading := l.load(), readColdFiles(t, user)
	l.complete()
	g.Eventually("the long job keeps the old key", func() bool {
		_, stderr, code := g.Try("admin", "key", "retire")
		return code == 1 && strings.Contains(stderr, "running jobs may need the old key")
	})
	g.Eventually("the old key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire", "--force"); return code == 0 })
	g.Eventually("the old token is refused", func() bool { _, _, code := early.Try("status"); return code == 1 })
	for _, name := range named(g, localgrid.Pilot) {
		g.Eventually("so is "+name, func() bool { return !g.Running(name) })
		renewPilot(t, g, name)
	}
	l.complete()
	g.Write(shape.Mounts[0], "go", nil)
	g.Run("wait", across)
	if got := g.Run("logs", "--stdout", across+".0"); got != "done" {
		t.Errorf("the job that began under the old key printed %q", got)
	}
	stop()
	stopReading()
	l.audit(l.tasks...)
	for _, p := range g.Processes() {
		if !g.Running(p.Name) {
			t.Errorf("%s has stopped", p.Name)
		}
	}

	// The tokens that `up` keeps for its pilots were signed with the old key.
	if err := g.Stop(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = localgrid.Down(g.Dir) })
	g.Run("up", "--dir", g.Dir, "--detach")
	l.complete()
}

func TestServersAreDrainedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches, shape.Pilots = 2, 2
	g := gridtest.Start(t, shape)
	l := &ledger{t: t, g: g}
	stop, stopReading := l.load(), readColdFiles(t, g)
	l.complete()
	if _, stderr, code := g.Try("admin", "node", "remove", "store-0"); code != 1 || !strings.Contains(stderr, "drain it") {
		t.Fatalf("removing a store that was not drained: exit code %d: %s", code, stderr)
	}
	for _, name := range []string{"r0-cache-0", "r0-relay-0", "store-0"} {
		g.Run("admin", "node", "drain", name)
		l.complete()
		g.Eventually(name+" is removed", func() bool { _, _, code := g.Try("admin", "node", "remove", name); return code == 0 })
		g.Eventually(name+" stops", func() bool { return !g.Running(name) })
		if err := os.RemoveAll(g.Process(name).Dir); err != nil {
			t.Fatal(err)
		}
		l.complete()
	}
	stop()
	stopReading()
	awaitHealthy(g)
	g.Kill("store-1") // so each output must be on both that are left
	l.audit(l.tasks...)
}

func TestDrainedMatchmakersGiveUpTheLead(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	leader := func() string { return must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetLeader() }
	l := &ledger{t: t, g: g}
	stop := l.load()
	var drained []string
	for range 2 {
		drained = append(drained, leader())
		g.Run("admin", "node", "drain", drained[len(drained)-1])
		awaitHealthy(g)
		if now := leader(); slices.Contains(drained, now) {
			t.Fatalf("%v are drained and the check passes, but %s leads", drained, now)
		}
		l.complete()
	}
	last := leader()
	refuses(t, g, "must be left to lead", "admin", "node", "drain", last)

	// The drained ones still vote, and lead when nobody else can.
	g.Kill(last)
	l.complete()
	startNodes(t, g, last)
	g.Eventually(last+" leads again", func() bool { return leader() == last })

	g.Run("admin", "node", "resume", drained[1])
	g.Run("admin", "node", "remove", drained[0])
	l.complete()
	stop()
	l.audit(l.tasks...)
}

func TestAGridStartsAfterItsCertificatesHaveExpired(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Archive = t.TempDir()
	g := gridtest.Start(t, shape)
	l := &ledger{t: t, g: g}
	l.complete()
	if err := g.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, path := range must(filepath.Glob(filepath.Join(g.Dir, "nodes/*/identity"))) {
		identity := new(api.Identity)
		if err := proto.Unmarshal(must(os.ReadFile(path)), identity); err != nil {
			t.Fatal(err)
		}
		// A peer looks at the dates before the signature, so the server's own will do.
		leaf, key := must(x509.ParseCertificate(identity.Grant.Certificate)), must(x509.ParsePKCS8PrivateKey(identity.PrivateKey))
		leaf.NotAfter = time.Now().Add(-time.Hour)
		identity.Grant.Certificate = must(x509.CreateCertificate(nil, leaf, leaf, leaf.PublicKey, key))
		identity.Checksum = 0 // as the first releases wrote it
		g.Write("", path, must(proto.Marshal(identity)))
	}
	l.g = gridtest.Open(t, g.Dir, shape, gridtest.Build(t))
	l.complete()
	l.audit(l.tasks...)
	awaitHealthy(l.g)
}

func TestAPlainRetirementWaitsOnlyForTheJobsOfTheOldKey(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches, shape.Pilots, shape.Mounts = 2, 2, []string{t.TempDir()}
	g := gridtest.Start(t, shape)
	renewPilot(t, g, "r0-pilot-0", "--tag", "old")
	startWaiting := func(flag string) string {
		task := g.Run("submit", "--require", flag, "--", "sh", "-c", `until [ -e "$0" ]; do sleep 0.05; done; echo done`, filepath.Join(shape.Mounts[0], flag))
		g.Eventually("the job runs", func() bool { return strings.Contains(g.Run("jobs", task), "running") })
		return task
	}
	finish := func(task, flag string) {
		g.Write(shape.Mounts[0], flag, nil)
		g.Run("wait", task)
		if got := g.Run("logs", "--stdout", task+".0"); got != "done" {
			t.Errorf("the job of the %s key printed %q", flag, got)
		}
	}
	old := startWaiting("old")
	g.Run("admin", "key", "rotate")
	rotated := time.Now()
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	g.Admin = g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "admin"}))
	g.Eventually("the one job keeps the old key", func() bool {
		_, stderr, code := g.Try("admin", "key", "retire")
		return code == 1 && strings.Contains(stderr, "1 running jobs may need the old key")
	})

	l := &ledger{t: t, g: g.As("alice")}
	stop := l.load()
	margin := registry.Silence(must(g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))))
	g.Eventually("new jobs count as having the new key", func() bool { return time.Since(rotated) > 2*margin })
	renewPilot(t, g, "r0-pilot-1", "--tag", "new")
	young := startWaiting("new")
	finish(old, "old")
	renewPilot(t, g, "r0-pilot-0")
	g.Eventually("the old key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
	l.complete()
	finish(young, "new")
	stop()
	l.audit(l.tasks...)
}
