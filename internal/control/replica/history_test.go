package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

func (m *member) lacks(mark Mark) bool {
	m.t.Helper()
	waittest.Until(m.t, "it leads", func() bool { return m.Status().Leading })
	lacks, err := m.Lacks(m.t.Context(), mark)
	check(m.t, err)
	return lacks
}

func TestAMarkShowsThatADiskWasPutBack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	m, image := g.members[0], t.TempDir()
	g.append(1)
	before := m.Mark()
	m.halt()
	check(t, os.CopyFS(image, os.DirFS(m.cfg.Dir)))
	m.begin()
	g.append(1)
	sameTerm := m.Mark()
	m.halt()
	m.begin()
	g.append(1)
	later := m.Mark()
	if m.lacks(before) || m.lacks(sameTerm) || m.lacks(later) || m.lacks(Mark{Group: later.Group + 2, Term: 99}) {
		t.Error("it took its own past, or another group's, for another history")
	}
	m.halt()
	m.cfg.Dir = image
	m.begin()
	if m.lacks(before) || !m.lacks(sameTerm) || !m.lacks(later) {
		t.Error("the old disk did not tell what it has from what it lacks")
	}
	for range 3 { // which takes it past the mark's term and index
		m.halt()
		m.begin()
		g.append(1)
	}
	if !m.lacks(later) {
		t.Error("it has outrun the mark")
	}

	m.Outdate("a test says so")
	<-m.Done()
	if !errors.Is(m.Err(), core.ErrOutdated) || !Curable(m.Err()) {
		t.Fatalf("it stopped with %v", m.Err())
	}
	m.halt()
	m.begin()
	if s := m.Status(); !s.Barred || !strings.Contains(s.Waiting, "older") {
		t.Errorf("after a restart it stands so: %+v", s)
	}
}

func TestARestoredCopyWaitsWhileTheGridRuns(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		g := newGroup(t, size, nil)
		g.append(1)
		var backup bytes.Buffer
		check(t, g.leader().Export(&backup))
		spare, err := node.FreeAddresses(1)
		check(t, err)
		drill := &member{t: t, fs: vfs.Default, journal: &journal{}, cfg: g.members[0].cfg}
		drill.cfg.Dir, drill.cfg.Address, drill.cfg.Machines = t.TempDir(), spare[0], map[byte]Machine{'j': drill.journal}
		_, err = Restore(drill.cfg, &backup)
		check(t, err)
		drill.begin()
		t.Cleanup(drill.halt)
		waittest.Until(t, "the copy says why it waits", func() bool { return strings.Contains(drill.Status().Waiting, "only one may run") })
		g.append(1)
		for _, m := range g.members {
			m.halt()
		}
		waittest.Until(t, "the copy leads, now that the others are stopped", func() bool { return drill.Status().Leading })
	}
}

// Pebble takes each of these for a write that was never synced.
func TestOnlyMemberNoticesThatItsNewestWritesAreGone(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"cut":     func(data []byte) []byte { return data[:bytes.LastIndex(data, make([]byte, 900))/4] },
		"flipped": func(data []byte) []byte { data[bytes.Index(data, make([]byte, 900))] ^= 1; return data },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, nil)
			m := g.members[0]
			g.append(1)
			m.halt()
			paths, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "*.log"))
			data, err := os.ReadFile(paths[len(paths)-1])
			check(t, errors.Join(err, os.WriteFile(paths[len(paths)-1], spoil(data), 0o600)))
			for range 2 {
				if r, err := start(m.cfg, vfs.Default); err == nil {
					t.Fatalf("it started, and closing it gave %v", r.Close())
				} else if !strings.Contains(err.Error(), "had reached") {
					t.Fatalf("starting it gave %v", err)
				}
			}
			check(t, Salvage(m.cfg, new(bytes.Buffer)))
		})
	}
}

func TestDamageThatNothingReadsIsFound(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, func(c *Config) { c.VerifyEvery = func() time.Duration { return time.Millisecond } })
	m := g.followers()[0]
	g.awaitLength(g.append(2000))
	m.halt()
	m.begin() // which turns its write-ahead log into a table
	waittest.Until(t, "it has read its tables", m.Verified)
	m.rot("*.sst")
	<-m.Done()
	if !Curable(m.Err()) {
		t.Fatalf("it stopped for good with %v", m.Err())
	}
	m.halt()
	m.begin()
	g.awaitVoters(3)
	g.awaitLength(g.append(1))
}

func TestAPanicInTheCoreStopsTheMember(t *testing.T) {
	t.Parallel()
	m := newGroup(t, 1, nil).members[0]
	m.do(func() { panic("half changed") })
	<-m.Done()
	if !Curable(m.Err()) || !strings.Contains(m.Err().Error(), "half changed") || m.do(func() {}) {
		t.Fatalf("it stopped with %v, or goes on", m.Err())
	}
}
