package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/platform/waittest"
)

// rot flips a byte a tenth of the way into each file of m that matches.
func (m *member) rot(pattern string) {
	paths, _ := filepath.Glob(filepath.Join(m.cfg.Dir, pattern))
	if len(paths) == 0 {
		m.t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		check(m.t, err)
		if len(data) > 0 {
			data[len(data)/10] ^= 0xff
		}
		check(m.t, os.WriteFile(path, data, 0o600))
	}
}

func TestEveryMemberInTurnSurvivesDamage(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	var length uint64
	for i, pattern := range []string{"*.sst", "MANIFEST-*", "*.sst"} {
		m := g.members[i]
		length = g.append(2000)
		waittest.Until(t, "it has applied them", func() bool { return m.journal.length.Load() >= length })
		m.halt()
		m.begin() // which turns its write-ahead log into a table
		m.halt()
		m.rot(pattern)
		m.begin()
		if m.Export(io.Discard) != nil { // the damage lay where opening does not read
			<-m.Done()
			m.halt()
			m.begin()
		}
		if aside, _ := filepath.Glob(m.cfg.Dir + ".damaged-*/" + pattern); len(aside) == 0 {
			t.Fatalf("the damaged %s was not kept aside", pattern)
		}
		waittest.Until(t, "it has the state again", func() bool { return m.journal.length.Load() >= length })
		g.awaitVoters(3)
	}
	if got := g.append(1); got <= length {
		t.Fatalf("the journal has %d commands, and had %d", got, length)
	}
}

func TestOnlyMemberKeepsItsDamagedState(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	m := g.members[0]
	g.append(10)
	m.halt()
	m.rot("MANIFEST-*")
	if _, err := start(m.cfg, vfs.Default); err == nil || !strings.Contains(err.Error(), "restore a backup") {
		t.Fatalf("starting it gave %v", err)
	}
	if aside, _ := filepath.Glob(m.cfg.Dir + ".*"); len(aside) > 0 {
		t.Fatalf("its only copy was moved to %s", aside)
	}
}

func TestATableThatIsCutShortWhileItRunsIsDamage(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	m := g.followers()[0]
	length := g.append(2000)
	g.awaitLength(length)
	m.halt()
	m.begin() // which turns its write-ahead log into a table
	tables, _ := filepath.Glob(filepath.Join(m.cfg.Dir, "*.sst"))
	for _, path := range tables {
		check(t, os.Truncate(path, 100))
	}
	if err := m.Export(io.Discard); err == nil {
		t.Fatal("it read tables that are not there")
	}
	<-m.Done()
	if !Curable(m.Err()) {
		t.Fatalf("it stopped for good with %v", m.Err())
	}
	m.halt()
	m.begin()
	g.awaitVoters(3)
	g.awaitLength(g.append(1))
}

// Pebble would try for ever to turn its write-ahead log into a table, and never return.
func TestAStartWithNoRoomForATableEnds(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	m := g.members[0]
	g.append(10)
	m.halt()
	_, err := start(m.cfg, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	if aside, _ := filepath.Glob(m.cfg.Dir + ".*"); !Curable(err) || !errors.Is(err, syscall.ENOSPC) || len(aside) > 0 {
		t.Fatalf("starting it gave %v, and moved its state to %v", err, aside)
	}
}

// Pebble takes each of these for a torn tail, and opens the database.
func TestAMemberWithATornFileLeadsWithEveryCommand(t *testing.T) {
	cut := func(data []byte) []byte { return data[:len(data)-1] }
	halve := func(data []byte) []byte { return data[:len(data)/2] }
	flip := func(data []byte) []byte { data[len(data)-10] ^= 1; return data }
	for _, c := range []struct {
		name, pattern string
		spoil         func([]byte) []byte
	}{{"cut manifest", "MANIFEST-*", cut}, {"flipped manifest", "MANIFEST-*", flip}, {"cut log", "*.log", halve}, {"flipped log", "*.log", flip}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, nil)
			m := g.followers()[0]
			m.halt()
			check(t, os.RemoveAll(m.cfg.Dir))
			g.append(100) // which it gets as a snapshot, whose record is the last of its manifest
			m.begin()
			g.awaitLength(g.append(1))
			g.awaitVoters(3)
			length := g.append(10)
			g.awaitLength(length)
			m.halt()
			paths, _ := filepath.Glob(filepath.Join(m.cfg.Dir, c.pattern))
			path := paths[len(paths)-1]
			data, err := os.ReadFile(path)
			check(t, errors.Join(err, os.WriteFile(path, c.spoil(data), 0o600)))
			m.begin()
			g.awaitVoters(3)
			waittest.Until(t, "it leads", func() bool {
				if leader := g.leader(); leader != m {
					leader.HandOver(t.Context(), g.members[3-slices.Index(g.members, m)-slices.Index(g.members, leader)].cfg.Name)
				}
				return g.leader() == m
			})
			check(t, m.View(func(r pebble.Reader) error {
				for n := uint64(1); n <= length; n++ {
					_, closer, err := r.Get(binary.BigEndian.AppendUint64([]byte("j"), n))
					if err != nil {
						return fmt.Errorf("acknowledged command %d of %d: %w", n, length, err)
					}
					closer.Close()
				}
				return nil
			}))
		})
	}
}

type crampedFS struct{ vfs.FS }

func (crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1}, nil
}

func TestADamagedStateGivesWayToItsReplacementOnASmallDisk(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.awaitLength(g.append(100))
	m := g.followers()[0]
	m.halt()
	m.rot("MANIFEST-*")
	m.fs = crampedFS{m.fs}
	m.begin()
	waittest.Until(t, "it is removed", func() bool {
		aside, _ := filepath.Glob(m.cfg.Dir + ".damaged-*")
		return len(aside) == 0
	})
	g.awaitVoters(3)
}

// Pebble reserves some 35 MB for each write-ahead log, which the file's size does not show.
func TestADamagedStateIsMeasuredByTheRoomThatItTakes(t *testing.T) {
	const reserved = 1 << 20
	r := &Replica{cfg: Config{Dir: filepath.Join(t.TempDir(), "replica")}, fs: vfs.Default}
	aside := r.cfg.Dir + asideMark + "once"
	check(t, os.Mkdir(aside, 0o700))
	log, err := r.fs.Create(filepath.Join(aside, "000001.log"), vfs.WriteCategoryUnspecified)
	check(t, err)
	check(t, errors.Join(log.Preallocate(0, reserved), log.Close()))
	if _, largest := r.setAside(); largest < reserved {
		t.Errorf("it counts as %d bytes", largest)
	}
}

type poisoned struct {
	*journal
	slip func() error
}

func (p poisoned) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	result, err := p.journal.Apply(b, now, cmd)
	if p.length.Load() == 3 {
		return nil, p.slip()
	}
	return result, err
}

func TestAReplayNamesAnEntryThatPanicsAndGetsAllBeforeIt(t *testing.T) {
	testPoison(t, true, func() error { panic("a slip") })
}

func TestAMemberWhoseFolderWasDeletedIsNotVerified(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, offline(Config{Dir: dir}, func(d *disk.Disk) error {
		if _, err := d.Verify(t.Context()); err != nil {
			return err
		}
		away := filepath.Join(t.TempDir(), "away")
		if err := os.Rename(dir, away); err != nil {
			return err
		}
		if _, err := d.Verify(t.Context()); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("without its folder it gives %v", err)
		}
		return os.Rename(away, dir)
	}))
}

func TestAReplayDoesTheSameForAnEntryThatFails(t *testing.T) {
	testPoison(t, true, func() error { return errors.New("a slip") })
}

func TestAReplayLeavesOutNothingForANewerReleaseOrABadDisk(t *testing.T) {
	for _, cause := range []error{record.ErrNewer, syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) { testPoison(t, false, func() error { return cause }) })
	}
}

func testPoison(t *testing.T, want bool, slip func() error) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	g.append(1)
	var state bytes.Buffer
	m := g.leader()
	at := m.Mark()
	check(t, m.Export(&state))
	for range 3 {
		g.append(1)
	}
	replay := func(before uint64) (uint64, error) {
		j := poisoned{new(journal), slip}
		_, err := Replay(Config{Dir: t.TempDir(), Machines: map[byte]Machine{'j': j}, Before: before}, bytes.NewReader(state.Bytes()),
			func(yield func([]*Entry, error) bool) { yield(m.After(at.Term, at.Index, math.MaxUint64)) }, io.Discard)
		return j.length.Load(), err
	}
	_, err := replay(0)
	poison, named := errors.AsType[*Poison](err)
	if err == nil || named != want {
		t.Fatalf("the replay gave %v", err)
	} else if !named {
		return
	}
	if n, err := replay(poison.Index); n != 2 || err != nil {
		t.Errorf("before it there are %d commands: %v", n, err)
	}
}
