package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

// lossyProxy cuts half of the connections that are made while lossy, partway through what the server says.
func lossyProxy(g *gridtest.Grid, lossy *atomic.Bool) (url string) {
	return g.LossyProxy(func() func() bool {
		cuts := lossy.Load() && rand.IntN(2) == 0
		return func() bool { return cuts && rand.IntN(4) == 0 }
	})
}

// A nemesis breaks one node at a time. Of the disks that cannot be replaced it only ever damages one store's and
// one matchmaker's, since the promises cover the loss of any one.
type nemesis struct {
	*gridtest.Grid
	t      *testing.T
	rand   *rand.Rand
	lease  time.Duration
	record *record
	users  []*physicist
	frail  map[string]string // by role
	copies string            // of disks, to roll back to
}

func (n *nemesis) check(err error) {
	if err != nil {
		n.t.Error(err)
	}
}

func (n *nemesis) pick(names ...string) string { return names[n.rand.IntN(len(names))] }

func (n *nemesis) strike() {
	n.tend()
	role := n.pick("pilot", "pilot", "pilot", "pilot", "matchmaker", "matchmaker", "store", "store", "cache", "cache", "origin", "relay")
	name, fault := n.pick(named(n.Grid, role)...), n.pick("kill", "pause", "stop", "wipe", "roll back", "corrupt")
	switch onDisk := fault == "wipe" || fault == "roll back" || fault == "corrupt"; {
	case onDisk && role == "pilot":
		fault = "stop"
	case onDisk && n.frail[role] != "":
		name = n.frail[role]
	case role == "matchmaker":
		if grid, err := n.Admin.Overview.Grid(n.t.Context(), new(api.GridRequest)); err == nil {
			name = grid.GetLeader()
		}
	}
	n.record.note("%s %s", fault, name)
	length, dir := time.Duration(n.rand.Float64()*1.5*float64(n.lease)), n.Process(name).Dir
	switch fault {
	case "pause":
		n.Signal(name, syscall.SIGSTOP)
		time.Sleep(length)
		n.Signal(name, syscall.SIGCONT)
		return
	case "corrupt":
		n.flipBits(dir)
		return
	case "stop":
		n.Signal(name, syscall.SIGTERM)
		time.Sleep(length / 2)
	}
	n.Kill(name)
	old := filepath.Join(n.copies, name)
	if _, err := os.Stat(old); fault == "wipe" {
		n.check(errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	} else if err == nil && fault == "roll back" {
		n.check(errors.Join(os.RemoveAll(dir), os.Rename(old, dir)))
	} else if err != nil && role != "pilot" {
		n.check(os.CopyFS(old, os.DirFS(dir)))
	}
	time.Sleep(length / 2)
	n.check(n.Start(name))
}

// tend checks that no node has stopped by itself. Even one whose disk is damaged must need no operator.
func (n *nemesis) tend() {
	for _, p := range n.Processes() {
		if !n.Running(p.Name) {
			n.t.Errorf("%s has stopped by itself", p.Name)
			n.check(n.Start(p.Name))
		}
	}
}

// flipBits damages all the files of a running node, except the small ones at the top that say who it is.
func (n *nemesis) flipBits(dir string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // the node is deleting files too
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil || d.IsDir() {
			return nil //nolint:nilerr // as above
		}
		defer f.Close()
		if info, err := f.Stat(); err == nil && info.Size() > 0 && (strings.Contains(path[len(dir)+1:], "/") || info.Size() > 1<<20) {
			for b := make([]byte, 1); n.rand.IntN(20) > 0; {
				at := n.rand.Int64N(min(info.Size(), 8<<20))
				_, _ = f.ReadAt(b, at)
				_, _ = f.WriteAt([]byte{b[0] ^ 1}, at)
			}
		}
		return nil
	})
}

// A record is what the users sent and got back, with the faults in between.
type record struct {
	mu    sync.Mutex
	start time.Time
	lines []string
	seen  map[string]int
	names map[string]bool // the ids and versions that the grid has given
}

func newRecord() *record {
	return &record{start: time.Now(), seen: map[string]int{}, names: map[string]bool{}}
}

// claim reports whether a name is new.
func (r *record) claim(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	given := r.names[name]
	r.names[name] = true
	return !given
}

// see counts an event, so that a run can show what it has put to the test.
func (r *record) see(event string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen[event]++
}

func (r *record) unseen(events []string) (unseen []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, event := range events {
		if r.seen[event] == 0 {
			unseen = append(unseen, event)
		}
	}
	return unseen
}

func (r *record) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines = append(r.lines, fmt.Sprintf("%7.2f ", time.Since(r.start).Seconds())+fmt.Sprintf(format, args...))
}
