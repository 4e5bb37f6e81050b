package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// journal is a machine that files each command under the next number.
type journal struct{ length atomic.Uint64 }

func (j *journal) Restore(r pebble.Reader) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: []byte("j"), UpperBound: []byte("k")})
	if err != nil {
		return err
	}
	j.length.Store(0)
	if it.Last() {
		j.length.Store(binary.BigEndian.Uint64(it.Key()[1:]))
	}
	return it.Close()
}

func (j *journal) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	n := j.length.Add(1)
	return n, b.Set(binary.BigEndian.AppendUint64([]byte("j"), n), cmd, nil)
}

// A group is members in this process, each behind its own TLS server.
type group struct {
	t       testing.TB
	members []*member
}

type member struct {
	*Replica // nil while stopped
	t        testing.TB
	cfg      Config
	fs       vfs.FS
	journal  *journal
	server   *httptest.Server
}

func newGroup(t testing.TB, size int, tune func(*Config)) *group {
	g := &group{t: t}
	seeds, err := node.FreeAddresses(size)
	check(t, err)
	for i, address := range seeds {
		m := &member{t: t, fs: vfs.Default, journal: &journal{}}
		m.cfg = Config{
			Dir: t.TempDir(), Name: fmt.Sprint("m", i), Address: address, Machines: map[byte]Machine{'j': m.journal},
			Seeds: func() []string { return seeds }, ElectionTimeout: 400 * time.Millisecond, KeepLog: 64 << 10,
		}
		if tune != nil {
			tune(&m.cfg)
		}
		g.members = append(g.members, m)
		t.Cleanup(m.halt)
	}
	_, err = Bootstrap(g.members[0].cfg)
	check(t, err)
	for _, m := range g.members {
		m.begin()
	}
	g.awaitVoters(size)
	return g
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *member) begin() {
	l, err := net.Listen("tcp", m.cfg.Address)
	check(m.t, err)
	mux := http.NewServeMux()
	m.server = &httptest.Server{Listener: l, Config: &http.Server{Handler: mux}, EnableHTTP2: true}
	m.server.StartTLS()
	m.cfg.Client = m.server.Client()
	m.cfg.Client.Transport.(*http.Transport).TLSClientConfig.ServerName = "example.com"
	m.Replica, err = start(m.cfg, m.fs)
	check(m.t, err)
	mux.Handle(Path, m.Handler())
}

func (m *member) halt() {
	if m.Replica != nil {
		_ = m.Close() // fails after a disk has
		m.server.CloseClientConnections()
		m.server.Close()
		m.Replica = nil
	}
}

func (g *group) leader() (found *member) {
	g.t.Helper()
	waittest.Until(g.t, "a member leads", func() bool {
		i := slices.IndexFunc(g.members, func(m *member) bool { return m.Replica != nil && m.Status().Leading })
		if i >= 0 {
			found = g.members[i]
		}
		return i >= 0
	})
	return found
}

func (g *group) followers() []*member {
	leader := g.leader()
	return slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == leader })
}

func (g *group) awaitVoters(n int) {
	g.t.Helper()
	waittest.Until(g.t, fmt.Sprint(n, " members vote"), func() bool {
		members := g.leader().Status().Members
		return len(members) == n && !slices.ContainsFunc(members, func(m Member) bool { return !m.Healthy })
	})
}

// append commits at least n commands, and returns the journal's length.
func (g *group) append(n int) (length uint64) {
	g.t.Helper()
	waittest.Until(g.t, "commands commit", func() bool {
		leader, futures := g.leader(), make([]*Future, n)
		for i := range futures {
			futures[i] = leader.Submit(g.t.Context(), 'j', make([]byte, 1000))
		}
		for _, f := range futures {
			result, err := f.Wait(g.t.Context())
			if err != nil {
				return false
			}
			if result.(uint64) <= length {
				g.t.Fatalf("command %d was applied after command %d", result, length)
			}
			length = result.(uint64)
		}
		return true
	})
	return length
}

func (g *group) awaitLength(length uint64) {
	g.t.Helper()
	for _, m := range g.members {
		if m.Replica != nil {
			waittest.Until(g.t, m.cfg.Name+" has every command", func() bool { return m.journal.length.Load() >= length })
		}
	}
}

func TestLeaderLossKeepsCommandsAndEndsLeadership(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	before, old := g.append(100), g.leader()
	leading := make(chan context.Context, 8)
	go old.Lead(t.Context(), func(ctx context.Context) { leading <- ctx })
	ctx := <-leading
	if _, err := g.followers()[0].Propose(t.Context(), 'j', nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower answered %v", err)
	}
	old.halt()
	<-ctx.Done()
	if got := g.leader().journal.length.Load(); got < before {
		t.Errorf("the new leader began with %d of %d commands", got, before)
	}
	if _, err := g.leader().Propose(context.WithoutCancel(ctx), 'j', nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a command of the earlier term got %v", err)
	}
	old.begin()
	g.awaitLength(g.append(100))
	g.awaitVoters(3)
}

func TestEmptyDiskJoinsBySnapshotAndLogStaysBounded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	m := g.followers()[0]
	oldID := m.Status().ID
	m.halt()
	check(t, os.RemoveAll(m.cfg.Dir))
	g.append(3000)
	m.begin()
	waittest.Until(t, "it votes", func() bool { return m.Status().Waiting == "" })
	g.awaitVoters(3)
	g.awaitLength(g.append(1))
	if s := g.leader().Status(); m.Status().ID == oldID || s.LogBytes > 16*m.cfg.KeepLog {
		t.Errorf("id %d, once %d; the leader keeps %d bytes of log", m.Status().ID, oldID, s.LogBytes)
	}
}

func TestOldDiskWaitsForTheMemberThatHasTheEntry(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	forgetful, absent := g.followers()[0], g.followers()[1]
	var image string
	waittest.Until(t, "it restarts under the same id", func() bool { // a slow restart joins anew, which retires the image's id
		id := forgetful.Status().ID
		image = t.TempDir()
		forgetful.halt()
		check(t, os.CopyFS(image, os.DirFS(forgetful.cfg.Dir)))
		forgetful.begin()
		g.awaitVoters(3)
		waittest.Until(t, "it votes", func() bool { return forgetful.Status().Waiting == "" })
		return forgetful.Status().ID == id
	})
	absent.halt()
	length := g.append(5)

	holder := g.members[slices.IndexFunc(g.members, func(m *member) bool { return m != forgetful && m != absent })]
	holder.halt()
	forgetful.halt()
	forgetful.cfg.Dir = image
	forgetful.begin()
	absent.begin()
	ctx, cancel := context.WithTimeout(t.Context(), 4*holder.cfg.ElectionTimeout)
	defer cancel()
	if address, _, err := absent.Leader(ctx); err == nil {
		t.Fatalf("%s was elected without the acknowledged commands", address)
	}
	if why := forgetful.Status().Waiting; !strings.Contains(why, holder.cfg.Name) {
		t.Errorf("waiting: %q", why)
	}
	holder.begin()
	g.awaitLength(length)
}

func TestDeclaringAMemberLostEndsTheWaitAfterAFullRestart(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	length := g.append(5)
	g.awaitLength(length)
	for _, m := range g.members {
		m.halt()
	}
	for _, m := range g.members[:2] {
		m.begin()
		check(t, m.DeclareLost(t.Context(), "m2"))
	}
	if got := g.append(1); got <= length {
		t.Errorf("command %d followed command %d", got, length)
	}
}

func TestRemovedMemberStopsAndMovedMemberIsFound(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, nil)
	gone := g.leader()
	waittest.Until(t, "the leader is removed", func() bool { return g.leader().Remove(t.Context(), gone.cfg.Name) == nil })
	<-gone.Done()
	if !errors.Is(gone.Err(), ErrRemoved) {
		t.Errorf("it stopped with %v", gone.Err())
	}
	gone.halt()
	g.awaitVoters(3)

	rest := slices.DeleteFunc(g.followers(), func(m *member) bool { return m == gone })
	rest[0].halt()
	waittest.Until(t, "the margin is gone", func() bool { return g.leader().Status().Margin() == 0 })
	if err := g.leader().Remove(t.Context(), rest[1].cfg.Name); err == nil {
		t.Error("removed a member that the quorum needed")
	}
	rest[0].cfg.Address = gone.cfg.Address
	rest[0].begin()
	g.awaitVoters(3)
	waittest.Until(t, "the new address is logged", func() bool {
		return slices.ContainsFunc(rest[1].Status().Members, func(m Member) bool { return m.Address == gone.cfg.Address })
	})
}

func TestFullDiskStopsOneMemberAndSaysWhy(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	m, full := g.followers()[0], atomic.Bool{}
	m.halt()
	m.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	m.begin()
	waittest.Until(t, "it leads", func() bool {
		if leader := g.leader(); leader != m {
			leader.HandOver(t.Context())
			g.append(1)
		}
		return g.leader() == m
	})
	full.Store(true)
	length := g.append(10)
	<-m.Done()
	if why := m.Err().Error(); !Curable(m.Err()) || !strings.Contains(why, "no space left") || !strings.Contains(why, m.cfg.Dir) {
		t.Errorf("it stopped with: %s", why)
	}
	m.halt()
	// The failed database keeps its lock until the process ends, so a copy stands in for the restart.
	image := t.TempDir()
	check(t, os.CopyFS(image, os.DirFS(m.cfg.Dir)))
	m.cfg.Dir, m.fs = image, vfs.Default
	m.begin()
	g.awaitLength(length)
	g.awaitVoters(3)
}

func TestRestoreMakesANewGroupFromABackup(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2, nil)
	length := g.append(200)
	var backup bytes.Buffer
	check(t, g.leader().Export(&backup))

	flipped := bytes.Clone(backup.Bytes())
	flipped[len(flipped)/2] ^= 1
	for _, bad := range [][]byte{flipped, backup.Bytes()[:backup.Len()-1]} {
		if _, err := CheckBackup(bytes.NewReader(bad)); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("a damaged backup got %v", err)
		}
	}
	first, second := g.members[0], g.members[1]
	first.halt()
	second.halt()
	var salvaged bytes.Buffer
	check(t, Salvage(second.cfg, &salvaged))
	if _, err := CheckBackup(&salvaged); err != nil || second.journal.length.Load() < length {
		t.Errorf("salvaged %d of %d commands: %v", second.journal.length.Load(), length, err)
	}
	if _, err := Restore(first.cfg, bytes.NewReader(backup.Bytes())); err == nil {
		t.Error("restored over a member's state")
	}
	first.cfg.Dir = t.TempDir()
	results, err := Restore(first.cfg, &backup, Command{Tag: 'j'})
	check(t, err)
	if results[0].(uint64) <= length {
		t.Errorf("command %d followed command %d", results[0], length)
	}
	first.begin()
	second.begin()
	waittest.Until(t, "the old member says what is wrong", func() bool { return strings.Contains(second.Status().Waiting, "another group") })
	second.halt()
	second.cfg.Dir = t.TempDir()
	second.begin()
	g.awaitVoters(2)
	g.awaitLength(g.append(1))
}
