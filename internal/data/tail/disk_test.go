package tail

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/tess/api"
)

// A feed is a leader of one term, and one store's folder. The simulation in logtail has the rest.
type feed struct {
	*Disk
	t      *testing.T
	leader *api.TailPoint
	last   uint64
}

func newFeed(t *testing.T) *feed {
	f := &feed{Disk: &Disk{dir: t.TempDir()}, t: t, leader: &api.TailPoint{Group: 1, Term: 2, Run: 3}, last: 1}
	f.reopen()
	t.Cleanup(func() { f.Close() })
	f.send(&api.TailAppend{Leader: f.leader, Claim: f.Standing()})
	f.rebase(1000)
	return f
}

func (f *feed) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *feed) reopen() {
	f.Close()
	var err error
	f.Disk, err = Open(vfs.Default, f.dir)
	f.check(err)
}

func (f *feed) send(m *api.TailAppend) *api.TailAck {
	ack, err := f.Append(m)
	f.check(err)
	return ack
}

func (f *feed) add(size int) *api.TailAck {
	f.last++
	return f.send(&api.TailAppend{Leader: f.leader, After: f.leader.At(2, f.last-1), Entries: []*api.TailEntry{{Term: 2, Sealed: bytes.Repeat([]byte{byte(f.last)}, size)}}})
}

func (f *feed) rebase(size int) {
	parts := []*api.TailPart{{Standing: &api.TailStanding{Leader: f.leader, Base: f.leader.At(2, f.last)}}, {State: make([]byte, size)}, {End: true}}
	head, err := Receive(vfs.Default, f.dir, func() (p *api.TailPart, _ error) { p, parts = parts[0], parts[1:]; return p, nil })
	f.check(err)
	f.check(f.Rebase(head))
}

// read checks each entry that is given, and returns the last one's index.
func (f *feed) read() (uint64, error) {
	r, err := f.Read()
	f.check(err)
	defer r.Close()
	index := r.Standing().GetBase().GetIndex()
	err = r.Each(func(p *api.TailPart) error {
		for _, e := range p.Entries {
			if index++; len(bytes.Trim(e.Sealed, string([]byte{byte(index)}))) > 0 {
				f.t.Errorf("entry %d has other bytes", index)
			}
		}
		return nil
	})
	return index, err
}

func (f *feed) files() (paths []string, size int64) {
	paths, err := filepath.Glob(filepath.Join(f.dir, "*"))
	f.check(err)
	for _, path := range paths {
		info, err := os.Stat(path)
		f.check(err)
		size += info.Size()
	}
	return paths, size
}

func TestAFolderStaysWithinWhatItAskedForHoweverLongItIsFed(t *testing.T) {
	f := newFeed(t)
	_, size := f.files()
	room, states := size+f.Headroom(), 0
	for i := range 200 {
		if f.add(128 << 10).WantsState {
			states++
			f.rebase(1000)
		}
		if i%30 == 0 {
			f.reopen()
		}
		if _, size := f.files(); size > room {
			t.Fatalf("it takes %d bytes, and had asked for %d", size, room)
		}
	}
	if last, err := f.read(); last != f.last || err != nil || states == 0 || states > 10 {
		t.Errorf("it reads to entry %d of %d after %d states: %v", last, f.last, states, err)
	}
}

func TestDamageIsFoundAndALeaderMendsIt(t *testing.T) {
	for seed := range uint64(20) {
		r, f := rand.New(rand.NewPCG(seed, 0)), newFeed(t)
		for i := range 6 {
			if f.add(1000); i == 2 {
				f.reopen()
			}
		}
		paths, _ := f.files()
		paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == bookmarkFile }) // which has none of the log
		path := paths[r.IntN(len(paths))]
		content, err := os.ReadFile(path)
		f.check(err)
		switch at := len(content)/4 + r.IntN(len(content)/2); seed % 3 {
		case 0:
			content[at] ^= 1 << r.IntN(8)
			f.check(os.WriteFile(path, content, 0o600))
		case 1:
			f.check(os.Truncate(path, int64(at)))
		case 2:
			f.check(os.Remove(path))
		}
		if _, err := f.read(); !errors.Is(err, errDamaged) {
			t.Fatalf("seed %d: reading after damage to %s gave %v", seed, path, err)
		}
		if seed%2 == 0 { // a new run knows only what it can read
			f.reopen()
			if last, err := f.read(); err == nil && last != f.Standing().GetLast().GetIndex() {
				t.Fatalf("seed %d: it claims %v and reads to %d", seed, f.Standing(), last)
			}
		}
		f.Drop(f.Standing().GetBase())
		f.send(&api.TailAppend{Leader: f.leader, Claim: f.Standing()})
		if _, err := f.Append(&api.TailAppend{Leader: f.leader, After: f.leader.At(2, f.last)}); !errors.Is(err, errGap) {
			t.Fatalf("seed %d: it still vouches for the log: %v", seed, err)
		}
		f.rebase(1000)
		f.add(1000)
		f.reopen()
		if last, err := f.read(); last != f.last || err != nil {
			t.Errorf("seed %d: it reads to entry %d of %d: %v", seed, last, f.last, err)
		}
	}
}

// Objects have taken all that they may, and the log grows until the store says that it is short.
func TestAStoreIsShortWhileItStillHasRoomToConfirmARemoval(t *testing.T) {
	const total, reserve, entry = 300 << 20, 16 << 20, 2 << 20
	f := newFeed(t)
	_, size := f.files()
	room, state := size+f.Headroom()+reserve, 0
	for ack := new(api.TailAck); !ack.Short; {
		ack, state = f.add(entry), state+entry
		_, size = f.files()
		if f.Weigh(ack, room-size, total); ack.WantsState {
			size += int64(state) // beside the last, for a moment
			f.rebase(state)
		}
		if room-size < leastEntries {
			t.Fatalf("only %d bytes are left", room-size)
		}
	}
	if state == entry {
		t.Error("it is short from the start")
	}
}

func TestAppendsThatFailLeaveNothing(t *testing.T) {
	f := newFeed(t)
	f.add(10)
	before, _ := f.files()
	full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for range 3 {
		d, err := Open(full, f.dir)
		f.check(err)
		if _, err := d.Append(&api.TailAppend{Leader: f.leader, After: f.leader.At(2, f.last), Entries: []*api.TailEntry{{Term: 2}}}); err == nil || Refused(err) {
			t.Errorf("the append gave %v", err)
		}
		d.Close()
	}
	f.reopen()
	if after, _ := f.files(); len(after) != len(before) || f.Standing().GetLast().GetIndex() != f.last {
		t.Errorf("it has %v and the files %v", f.Standing(), after)
	}
}

// A spoiler flips a bit of each write.
type spoiler struct{ vfs.FS }

type spoiledFile struct{ vfs.File }

func (s spoiler) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(name, c)
	return spoiledFile{f}, err
}

func (f spoiledFile) WriteAt(p []byte, at int64) (int, error) {
	spoiled := slices.Clone(p)
	spoiled[len(p)-1] ^= 1
	return f.File.WriteAt(spoiled, at)
}

func TestAStateThatDoesNotReadBackReplacesNone(t *testing.T) {
	part := &api.TailPart{Standing: &api.TailStanding{Base: &api.TailPoint{Index: 1}}, End: true}
	if _, err := Receive(spoiler{vfs.NewMem()}, "", func() (*api.TailPart, error) { return part, nil }); !errors.Is(err, errDamaged) {
		t.Errorf("receiving it gave %v", err)
	}
}
