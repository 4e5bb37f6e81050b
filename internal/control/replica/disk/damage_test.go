package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/platform/seedtest"
)

// filer is a machine that keeps each command under its first eight bytes.
type filer struct{}

func (filer) Restore(pebble.Reader) error { return nil }

func (filer) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	return nil, b.Set(append([]byte("f"), cmd[:8]...), cmd, nil)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openIn(fs vfs.FS) (*Disk, error) { return useIn(fs, func(*Disk) error { return nil }) }

// useIn also heeds a Fatal that comes during use, as a member does. Pebble may meet damage in the background just as Open returns.
func useIn(fs vfs.FS, use func(*Disk) error) (*Disk, error) {
	var opened *Disk
	result := make(chan error, 1)
	go func() {
		defer func() {
			if p := recover(); p != nil { // as Pebble does when its write-ahead log fails
				result <- p.(error)
			}
		}()
		d, err := Open(Config{
			FS: fs, Dir: "db", Machines: map[byte]Machine{'f': filer{}}, Logger: slog.New(slog.DiscardHandler),
			Memory: 4 << 20, Fatal: func(err error) { result <- err; select {} }, Damaged: func(error) {},
		})
		if err == nil {
			if _, err = d.Load(); err != nil {
				err = errors.Join(err, d.Close())
			} else {
				err = use(d)
			}
		}
		opened = d
		result <- err
	}()
	if err := <-result; err != nil {
		return nil, err
	}
	return opened, nil
}

// A past uses a disk as a member would, and remembers every state that it has been in.
type past struct {
	*Disk
	t       *testing.T
	fs      *vfs.MemFS
	rand    *rand.Rand
	term    uint64
	applied *core.Applied
	pending []*pb.Entry // written and not applied
	states  map[[32]byte]bool
	logs    map[[32]byte]bool
}

func newPast(t *testing.T, seed uint64) *past {
	p := &past{t: t, fs: vfs.NewCrashableMem(), rand: rand.New(rand.NewPCG(seed, 0)), term: 1, states: map[[32]byte]bool{}, logs: map[[32]byte]bool{}}
	p.restart()
	t.Cleanup(func() { check(t, p.Close()) })
	return p
}

// digests returns hashes of the machines' state and of the log's entries.
func digests(d *Disk) (state, log [32]byte, err error) {
	var states, entries bytes.Buffer
	err = errors.Join(Export(d.db, &states), each(d.db, logKey(0), logKey(1<<63), func(_, entry []byte) error {
		_, err := entries.Write(entry)
		return err
	}))
	return sha256.Sum256(states.Bytes()), sha256.Sum256(entries.Bytes()), err
}

func (p *past) remember() {
	state, log, err := digests(p.Disk)
	check(p.t, err)
	p.states[state], p.logs[log] = true, true
}

func (p *past) restart() {
	if p.Disk != nil {
		check(p.t, p.Close())
	}
	var err error
	p.Disk, err = openIn(p.fs)
	check(p.t, err)
	p.remember()
}

func (p *past) write(w *core.Write) {
	w.Ballot = &core.Ballot{Name: "m", Id: 1, Term: p.term}
	check(p.t, p.Write(w))
	p.remember()
}

// log appends entries. A new leader's replace those that are not applied.
func (p *past) log(newLeader bool) {
	w := &core.Write{OldLast: p.applied.Position.Index + uint64(len(p.pending))}
	if newLeader {
		p.term, p.pending = p.term+1, nil
	}
	for range 2 {
		cmd := binary.BigEndian.AppendUint64(nil, p.rand.Uint64())
		data, err := proto.Marshal(&core.Batch{Commands: []*core.Command{{Tag: 'f', Data: cmd}}})
		check(p.t, err)
		e := &pb.Entry{Term: new(p.term), Index: new(p.applied.Position.Index + uint64(len(p.pending)) + 1), Data: data}
		w.Entries, p.pending = append(w.Entries, e), append(p.pending, e)
	}
	p.write(w)
}

func (p *past) apply() {
	if len(p.pending) > 0 {
		var err error
		p.applied, _, err = p.Apply(&core.Apply{After: p.applied, Entries: p.pending})
		check(p.t, err)
		p.pending = nil
		p.remember()
	}
}

// install takes a snapshot that is ahead of this disk.
func (p *past) install() {
	p.applied = &core.Applied{Position: &core.Position{Term: p.term, Index: p.applied.GetPosition().GetIndex() + 100}, Membership: &core.Membership{Group: 1}}
	b := p.db.NewIndexedBatch()
	defer b.Close()
	var snapshot bytes.Buffer
	check(p.t, errors.Join(put(b, []byte(appliedKey), p.applied), b.Set(fmt.Append(nil, "f", p.rand.Uint64()), nil, nil), Export(b, &snapshot)))
	_, err := p.Stage(&snapshot)
	check(p.t, err)
	p.pending = nil
	p.write(&core.Write{Install: p.applied})
}

func (p *past) step() {
	switch n := p.rand.IntN(20); {
	case n < 6:
		p.log(n < 2)
	case n < 12:
		p.apply()
	case n < 16: // as when a write buffer has filled
		check(p.t, p.db.Flush())
	case n < 18:
		p.write(&core.Write{Compact: p.applied.Position})
	case n < 19:
		p.install()
	default:
		p.restart()
	}
}

// image is the disk as a kill would leave it.
func image(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// spoilings returns what may be left of a file, by description. A file that is gone is nil.
func spoilings(data []byte, places int, rng *rand.Rand) map[string][]byte {
	left := map[string][]byte{"deleted": nil, "emptied": {}}
	for range min(places, len(data)) {
		at := rng.IntN(len(data))
		flipped := slices.Clone(data)
		flipped[at] ^= 1 << rng.IntN(8)
		left[fmt.Sprint("flipped at ", at)], left[fmt.Sprint("cut at ", at)] = flipped, data[:at]
	}
	return left
}

// verdict opens a spoilt disk, and says what it turned out to be.
func (p *past) verdict(fs vfs.FS) string {
	var state, log [32]byte
	_, err := useIn(fs, func(d *Disk) (err error) {
		state, log, err = digests(d)
		if err := d.Close(); err != nil {
			p.t.Error(err)
		}
		return err
	})
	switch {
	case pebble.IsCorruptionError(err):
		return "damaged"
	case err != nil:
		return "BAD: not known for damage: " + err.Error()
	case !p.states[state]:
		return "BAD: a state that it was never in"
	case !p.logs[log]:
		return "BAD: a log that it never had"
	}
	return "as it once was"
}

// Recovery makes an older disk safe, and a damaged one is emptied. Nothing makes safe a disk that
// has its newest writes and lacks some before them, which is what Pebble may open without a word.
func TestADamagedDiskIsRefusedOrIsAsItOnceWas(t *testing.T) {
	const seeds = 50 // the last has a manifest with which Pebble hangs
	verdicts := map[string]int{}
	for seed := seeds - seedtest.Count(seeds); seed < seeds; seed++ {
		p := newPast(t, seed)
		p.install()
		for range 5 + seed%40 {
			p.step()
		}
		whole := image(p.fs)
		names, err := whole.List("db")
		check(t, err)
		slices.Sort(names)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "incoming" }) {
			f, err := whole.Open("db/" + name)
			check(t, err)
			data, err := io.ReadAll(f)
			check(t, errors.Join(err, f.Close()))
			places := 3
			if strings.HasPrefix(name, "MANIFEST") || strings.HasSuffix(name, ".log") {
				places = 15
			}
			for how, left := range spoilings(data, places, p.rand) {
				fs := image(whole)
				check(t, fs.Remove("db/"+name))
				if left != nil {
					f, err := fs.Create("db/"+name, vfs.WriteCategoryUnspecified)
					check(t, err)
					_, err = f.Write(slices.Clone(left))
					check(t, errors.Join(err, f.Close()))
				}
				verdict := p.verdict(fs)
				verdicts[verdict]++
				if strings.HasPrefix(verdict, "BAD") {
					t.Errorf("seed %d, %s %s: %s", seed, name, how, verdict)
				}
			}
		}
	}
	t.Log(verdicts)
}

// Members may all run out of room or of descriptors at once. If that passed for damage, they would all discard their state.
func TestAFailureOfTheSystemIsNeverTakenForDamage(t *testing.T) {
	p := newPast(t, 1)
	p.install()
	for range 30 {
		p.step()
	}
	p.log(false)
	whole := image(p.fs)
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EMFILE} {
		for from, reached := int64(0), true; reached; from++ {
			var ops atomic.Int64
			var over atomic.Bool
			fs := image(whole)
			d, err := openIn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				opens := op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpenDir || op.Kind == errorfs.OpList
				if (errno == syscall.EMFILE && opens || errno == syscall.ENOSPC && op.Kind.ReadOrWrite() == errorfs.OpIsWrite) && ops.Add(1) > from && !over.Load() {
					return errno
				}
				return nil
			})))
			if pebble.IsCorruptionError(err) {
				t.Errorf("%v from call %d on: %v", errno, from, err)
			}
			if verdict := p.verdict(image(fs)); verdict != "as it once was" {
				t.Errorf("after %v from call %d on: %s", errno, from, verdict)
			}
			over.Store(true)
			reached = err != nil
			if !reached {
				_ = d.Close() // reports failures in the background
			}
		}
	}
}
