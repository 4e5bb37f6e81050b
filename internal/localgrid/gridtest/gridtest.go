// Package gridtest runs a whole grid of real processes for a test, and drives it as a user would.
package gridtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/waittest"
)

const commandLimit = 5 * time.Minute

// A Grid is a running local grid.
type Grid struct {
	*localgrid.Grid
	Admin   *client.Client
	Archive string
	Work    string // an empty folder, in which commands run

	t       testing.TB
	program string
	config  string
}

// built asks once for all of a package's tests, since Go takes a second of a core to find that nothing has changed.
// `go tool` builds a module's command and caches the executable; -n names it.
var built = sync.OnceValues(func() ([]byte, error) { //nolint:gochecknoglobals // see above
	var complaints bytes.Buffer
	cmd := exec.Command("go", "tool", "-n", "example.org/tess/cmd/tess")
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("build tess: %w\n%s", err, &complaints)
	}
	return out, nil
})

// Build returns the path of a tess binary built from this checkout. Go keeps it in its build cache.
// TESS_TEST_PROGRAM names another, such as one built with -race.
func Build(t testing.TB) string {
	t.Helper()
	if program := os.Getenv("TESS_TEST_PROGRAM"); program != "" {
		return program
	}
	out, err := built()
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(out))
}

// Small is a grid of one region with one cache and one pilot of four slots.
func Small() localgrid.Shape {
	shape := localgrid.DefaultShape()
	shape.Regions, shape.Caches, shape.Pilots, shape.Slots = 1, 1, 1, 4
	return shape
}

// Start runs a grid until the test ends. If the test fails, the ends of the nodes' logs are printed.
func Start(t testing.TB, shape localgrid.Shape) *Grid {
	t.Helper()
	if shape.Archive == "" {
		shape.Archive = t.TempDir()
	}
	return Open(t, t.TempDir(), shape, Build(t))
}

// Open is Start in a folder that may have held a grid before, with program as the tess binary of servers and users alike.
func Open(t testing.TB, dir string, shape localgrid.Shape, program string) *Grid {
	t.Helper()
	g := &Grid{t: t, program: program, Archive: shape.Archive, Work: t.TempDir()}
	var err error
	// A link saves writing and syncing a copy for each grid. Where there can be none, Up makes the copy.
	installed := localgrid.ProgramPath(dir)
	_, _ = os.Mkdir(filepath.Dir(installed), 0o755), os.Link(program, installed)
	shape.AnyUser, shape.Unguarded = true, program == Build(t) // tests run on any machine, but earlier releases lack the second flag
	if g.Grid, err = localgrid.Up(t.Context(), dir, shape, g.program, false); err != nil {
		t.Fatal(err)
	}
	return g.adopt()
}

// PrepareCentre makes a grid of only matchmakers and stores, and starts none of them.
func PrepareCentre(t testing.TB, matchmakers, stores int) *Grid {
	t.Helper()
	return PrepareSites(t, matchmakers, "0123456789"[:stores])
}

// PrepareSites is PrepareCentre with a store for each letter, which names its site.
func PrepareSites(t testing.TB, matchmakers int, sites string) *Grid {
	t.Helper()
	g := &Grid{t: t, program: Build(t), Work: t.TempDir()}
	spec := localgrid.Spec{Layout: new(api.Layout), Program: []string{g.program}}
	for i := range matchmakers {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: fmt.Sprint("matchmaker-", i), Role: "matchmaker"})
	}
	for i, site := range sites {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: fmt.Sprint("store-", i), Role: "store", Site: "central-" + string(site)})
	}
	var err error
	if g.Grid, err = localgrid.Prepare(t.TempDir(), spec); err != nil {
		t.Fatal(err)
	}
	return g.adopt()
}

// PrepareBehind makes a grid whose nodes each call out through a proxy, and starts none of them.
func PrepareBehind(t testing.TB, shape localgrid.Shape, proxy func(node string) string) *Grid {
	t.Helper()
	g, dir := &Grid{t: t, program: Build(t), Archive: t.TempDir(), Work: t.TempDir()}, t.TempDir()
	shape.Archive, shape.AnyUser, shape.Unguarded = g.Archive, true, true
	spec := shape.Spec(dir)
	spec.Program = []string{g.program}
	for i, n := range spec.Nodes {
		spec.Nodes[i].Proxy = proxy(n.Name)
	}
	var err error
	if g.Grid, err = localgrid.Prepare(dir, spec); err != nil {
		t.Fatal(err)
	}
	return g.adopt()
}

// adopt has the grid end with the test, and gives it an admin.
func (g *Grid) adopt() *Grid {
	t := g.t
	t.Helper()
	var err error
	t.Cleanup(func() {
		g.checkLogs()
		if t.Failed() {
			g.printLogs()
		}
		if err := g.Discard(); err != nil {
			t.Error(err)
		}
	})
	g.config = localgrid.ConfigPath(g.Dir)
	if g.Admin, err = client.New(g.Config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Admin.Close)
	return g
}

// checkLogs fails the test if a server has had to recover from a bug of its own.
func (g *Grid) checkLogs() {
	for _, p := range g.Processes() {
		log, _ := os.ReadFile(g.LogPath(p.Name))
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "please report this bug") {
				g.t.Errorf("%s: %s", p.Name, line)
			}
		}
	}
}

func (g *Grid) printLogs() {
	for _, p := range g.Processes() {
		log, _ := os.ReadFile(g.LogPath(p.Name))
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		g.t.Logf("%s:\n%s", p.Name, strings.Join(lines[max(0, len(lines)-12):], "\n"))
	}
}

// With returns the same grid reporting to a subtest, with a Work folder of its own.
func (g *Grid) With(t testing.TB) *Grid {
	sub := *g
	sub.t, sub.Work = t, t.TempDir()
	return &sub
}

// Using returns the same grid, with commands run by another tess binary.
func (g *Grid) Using(program string) *Grid {
	other := *g
	other.program = program
	return &other
}

// Token issues a token.
func (g *Grid) Token(req *api.IssueTokenRequest) string {
	g.t.Helper()
	issued, err := g.Admin.Admin.IssueToken(g.t.Context(), req)
	if err != nil {
		g.t.Fatal(err)
	}
	return issued.Token
}

// As returns the same grid, with commands run by a new user instead of the admin.
func (g *Grid) As(user string, groups ...string) *Grid {
	g.t.Helper()
	other, cfg := *g, g.Config
	cfg.Token = g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: user, Groups: groups})
	other.config = localgrid.ConfigPath(g.t.TempDir())
	if err := cfg.Save(other.config); err != nil {
		g.t.Fatal(err)
	}
	return &other
}

// Command prepares `tess args...` to run in Work.
func (g *Grid) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, g.program, args...)
	cmd.Dir, cmd.Env = g.Work, append(os.Environ(), "TESS_CONFIG="+g.config)
	return cmd
}

// Try runs `tess args...` and returns what it printed and its exit code.
func (g *Grid) Try(args ...string) (stdout, stderr string, code int) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), commandLimit)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := g.Command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		g.t.Fatal(err)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// Run runs `tess args...`, which must succeed, and returns its standard output without the last line end.
func (g *Grid) Run(args ...string) string {
	g.t.Helper()
	stdout, stderr, code := g.Try(args...)
	if code != 0 {
		g.t.Fatalf("tess %s: exit code %d\n%s%s", strings.Join(args, " "), code, stdout, stderr)
	}
	return strings.TrimSuffix(stdout, "\n")
}

// Write makes a file, and the folders above it.
func (g *Grid) Write(dir, name string, content []byte) {
	g.t.Helper()
	path := filepath.Join(dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)); err != nil {
		g.t.Fatal(err)
	}
}

// Eventually waits until done returns true, and fails the test if that takes two minutes.
func (g *Grid) Eventually(what string, done func() bool) {
	g.t.Helper()
	waittest.Within(g.t, 2*time.Minute, what, done)
}
