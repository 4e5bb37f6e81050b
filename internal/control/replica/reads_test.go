package replica

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/tess/internal/platform/waittest"
)

func onTableReads(do func() error) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return do()
		}
		return nil
	}))
}

func TestALeaderWhoseReadsHangHandsOver(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, func(c *Config) { c.VerifyEvery = func() time.Duration { return time.Millisecond } })
	m, release := g.members[0], make(chan struct{})
	defer close(release)
	var hang atomic.Bool
	g.awaitLength(g.append(10))
	m.halt()
	m.fs = onTableReads(func() error {
		if hang.Load() {
			<-release
		}
		return nil
	})
	m.begin()
	g.awaitVoters(3)
	waittest.Until(t, "it leads", func() bool {
		for i, other := range g.members[1:] {
			other.HandOver(t.Context(), g.members[2-i].cfg.Name)
		}
		return m.Status().Leading && m.Verified()
	})
	hang.Store(true)
	waittest.Until(t, "it says so, and another leads", func() bool { return !m.Verified() && g.leader() != m })
}

func TestAnUnreadableStateIsSetAsideOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	length := g.append(10)
	g.awaitLength(length)
	setAside := func(m *member) bool {
		cfg := m.cfg
		cfg.Dir = filepath.Join(t.TempDir(), "replica") // a start that fails may hold its folder until the process ends
		check(t, os.CopyFS(cfg.Dir, os.DirFS(m.cfg.Dir)))
		r, err := start(cfg, onTableReads(func() error { return syscall.EIO }))
		if err == nil {
			err = r.Close()
		}
		aside, _ := filepath.Glob(cfg.Dir + ".damaged-*")
		if len(aside) == 0 && (!Curable(err) || !errors.Is(err, syscall.EIO)) {
			t.Fatalf("starting it gave %v", err)
		}
		return len(aside) > 0
	}
	two := g.members[:2]
	for _, m := range two {
		m.halt()
		m.begin() // which turns its write-ahead log into a table
		g.awaitVoters(3)
	}
	for _, m := range two {
		m.halt()
	}
	waittest.Until(t, "the third misses both", func() bool {
		s := g.members[2].Status()
		return s.Leader == "" && s.Members[0].Silent && s.Members[1].Silent
	})
	if setAside(two[0]) || setAside(two[1]) {
		t.Fatal("a state that the group needs was set aside")
	}
	two[0].begin()
	waittest.Until(t, "the other can be spared", func() bool { return spared(two[1].cfg.withDefaults()) })
	if !setAside(two[1]) {
		t.Fatal("an unreadable state was kept beside two whole ones")
	}
}

func TestAReadThatWasHeldUpDoesNotPutOffTheNext(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	m := g.members[0]
	g.append(10)
	m.halt()
	var held sync.Mutex
	var readings atomic.Int64
	m.cfg.VerifyEvery = func() time.Duration { readings.Add(1); return time.Millisecond }
	m.fs = onTableReads(func() error {
		held.Lock()
		defer held.Unlock()
		return nil
	})
	m.begin()
	waittest.Until(t, "it has read its tables", m.Verified)
	before := func() int64 {
		held.Lock()
		defer held.Unlock()
		waittest.Until(t, "a read hangs", func() bool { return !m.Verified() })
		return readings.Load()
	}()
	waittest.Until(t, "that reading and another have ended", func() bool { return readings.Load() >= before+2 })
}
