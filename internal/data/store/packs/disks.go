package packs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
	"example.org/tess/internal/platform/turn"
)

// Disks are judged by their probes, which sync.
const probeWindow, probeFloor = 2 * time.Second, 250 * time.Millisecond

// One sync that stalls fills a whole window. So a quick probe ends a disk's rest, but only once in this time,
// since a disk that is slow only under load has quick probes whenever it rests.
const pardonEvery = time.Minute

// ErrWrongDisk marks a folder that no wait would make this store's.
var ErrWrongDisk = errors.New("cannot use the disk")

var errOpening = errors.New("it is still being opened")

// A Set is several disks as one. Each is a whole Store, so one that fails or hangs takes out only its own objects,
// until it works again. It is safe for concurrent use.
type Set struct {
	disks    []*disk
	roll     atomic.Pointer[roll]
	arriving atomic.Int64
	paces    *liveness.Judge

	mu      sync.Mutex
	writing map[string]*writing // by key
}

// A roll is the disks that serve. If none is well, it stays as it was.
type roll struct {
	serving []*disk
	changes uint64
}

type writing struct {
	users int // under the Set's lock
	mu    sync.Mutex
	disk  *disk
}

type disk struct {
	Config
	claim func(dir string) (io.Closer, error) // nil for the store's own folder, which takes no new objects
	store atomic.Pointer[Store]               // nil until it is open

	busy      sync.Mutex  // opening or probing
	pardoned  time.Time   // under busy
	left      bool        // under busy: store's index is closed, since its folder has moved
	tried     atomic.Bool // it is out of service, and a probe is under way
	free      atomic.Int64
	tombstone atomic.Uint64
	paces     *liveness.Judge // the Set's

	mu      sync.Mutex
	lock    io.Closer // nil unless it is claimed
	broken  error     // why it is not open, or cannot go on until the process starts again
	trouble error     // as of the last review
	// answering ends when nobody should wait for the disk, and is replaced when they may again.
	answering context.Context //nolint:containedctx // It is only an event.
	giveUp    context.CancelCauseFunc
}

// OpenSet adds further disks to a store's own folder. claim locks the folder above a Config.Dir. A disk that cannot be opened, or not within patience, joins when it can.
func OpenSet(own *Store, further []Config, claim func(dir string) (io.Closer, error), patience time.Duration) (*Set, error) {
	s := &Set{disks: []*disk{{Config: own.cfg}}, writing: map[string]*writing{}}
	s.paces = liveness.NewJudge(func() outlier.Rule { return outlier.Rule{Window: probeWindow, Floor: probeFloor} })
	s.disks[0].store.Store(own)
	s.roll.Store(&roll{serving: slices.Clone(s.disks)})
	for _, cfg := range further {
		s.disks = append(s.disks, &disk{Config: cfg, claim: claim, broken: errOpening})
	}
	opened := make(chan error, len(s.disks))
	for _, d := range s.disks {
		d.answering, d.giveUp = context.WithCancelCause(context.Background()) //nolint:fatcontext // One for each.
		d.paces = s.paces
		go func() { opened <- d.probe() }()
	}
	late, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var wrong error
	for range s.disks {
		select {
		case <-late.Done():
		case err := <-opened:
			if errors.Is(err, ErrWrongDisk) {
				wrong = err
			}
		}
	}
	if wrong != nil {
		return nil, errors.Join(wrong, s.Close())
	}
	_ = s.Sick(patience) // the store reports it
	return s, nil
}

func (d *disk) open() (err error) {
	lock, err := d.claim(filepath.Dir(d.Dir))
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.broken = err; err == nil {
			d.lock = lock
		}
	}()
	if err != nil {
		return err
	}
	cfg := d.Config
	cfg.Fatal = func(err error) {
		d.mu.Lock()
		d.broken = fmt.Errorf("its index has failed, and is opened again when the store next starts: %w", err)
		d.giveUp(d.broken)
		d.mu.Unlock()
		select {} // it must not return, and the other disks go on
	}
	store, err := Open(cfg)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	if old := d.store.Load(); old != nil {
		if err := old.MoveTo(store); err != nil {
			d.Log.Error("cannot copy all objects from the folder that this disk has replaced", "disk", filepath.Dir(d.Dir), "error", err)
		}
		store.losses.Add(old.Losses() + 1)
		store.rebuilds.Add(old.Rebuilds() + 1)
		store.removed.Add(old.removed.Load())
	}
	d.tombstone.Store(store.LastTombstone())
	d.store.Store(store)
	d.left = false
	return nil
}

// leave takes a disk out of service until whatever is at its path can be opened. That may be the same files, by way of a new mount.
func (d *disk) leave(why error) {
	d.mu.Lock()
	d.broken, d.left = why, true
	d.mu.Unlock()
	_ = d.store.Load().Leave() // the packs are the truth
	d.unlock()
}

func (d *disk) unlock() {
	d.mu.Lock()
	lock := d.lock
	d.lock = nil
	d.mu.Unlock()
	if lock != nil {
		lock.Close()
	}
}

// probe opens the disk if need be.
func (d *disk) probe() error {
	d.busy.Lock()
	defer d.busy.Unlock()
	if s := d.store.Load(); s != nil && d.claim != nil && !d.left {
		if err := s.inPlace(); errors.Is(err, folder.ErrMoved) {
			d.leave(err)
		}
	}
	if d.store.Load() == nil || d.left {
		if err := d.open(); err != nil {
			return err
		}
	}
	d.measure()
	_, timing := d.paces.Time(context.Background(), d.Dir, 0, nil)
	timing.Resume()
	began := time.Now()
	err := timing.End(d.store.Load().Probe())
	if err == nil && time.Since(began) <= probeFloor && d.paces.Verdict(d.Dir) != outlier.Sound && time.Since(d.pardoned) > pardonEvery {
		d.pardoned = time.Now()
		d.paces.Acquit(d.Dir)
	}
	return err
}

func (d *disk) measure() {
	if u, err := call(d, (*Store).Usage); err == nil && d.claim != nil {
		d.free.Store(u.Free)
	}
}

func (d *disk) usage() Usage {
	s := d.store.Load()
	return Usage{Objects: s.objects.Load(), Bytes: s.bytes.Load(), Arriving: s.arriving.Load(), Free: d.free.Load()}
}

func (d *disk) lastTombstone() uint64 {
	if last, err := call(d, func(s *Store) (uint64, error) { return s.LastTombstone(), nil }); err == nil {
		d.tombstone.Store(last)
	}
	return d.tombstone.Load()
}

// call waits for a disk only until it is found to hang.
func call[T any](d *disk, ask func(*Store) (T, error)) (none T, _ error) {
	d.mu.Lock()
	answering, store := d.answering, d.store.Load()
	d.mu.Unlock()
	if store == nil {
		return none, errOpening
	} else if answering.Err() != nil {
		return none, context.Cause(answering)
	}
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = ask(store)
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-answering.Done():
		return none, context.Cause(answering)
	}
}

// feed is call for a write. Once it has returned, a disk that hung reads no more of r.
func (d *disk) feed(r io.Reader, write func(*Store, io.Reader) error) error {
	lent := &loan{r: r}
	defer lent.end()
	_, err := call(d, func(s *Store) (struct{}, error) { return struct{}{}, write(s, lent) })
	return err
}

type loan struct {
	mu turn.Lock
	r  io.Reader // nil once it has ended
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.r == nil {
		return 0, errHung
	}
	return l.r.Read(p)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.r = nil
}

// review reports whether the disk is well.
func (d *disk) review(limit time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.trouble
	if d.trouble = d.broken; d.trouble == nil {
		d.trouble = d.store.Load().Sick(limit)
		if errors.Is(d.trouble, errHung) {
			d.giveUp(d.trouble)
		} else if d.answering.Err() != nil {
			d.answering, d.giveUp = context.WithCancelCause(context.Background())
		}
	}
	if d.trouble != nil && before == nil {
		d.Log.Error("going on without a disk", "disk", filepath.Dir(d.Dir), "error", d.trouble)
	}
	return d.trouble == nil
}

func (s *Set) serving() []*disk { return s.roll.Load().serving }

// Sick takes the disks that are sick out of service, and those that have recovered back. It fails if none is left that takes objects.
func (s *Set) Sick(limit time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	well := slices.DeleteFunc(slices.Clone(s.disks), func(d *disk) bool { return !d.review(limit) })
	if !slices.ContainsFunc(well, func(d *disk) bool { return d.claim != nil }) {
		return fmt.Errorf("none of its disks works: %s", s.Problems()[0])
	}
	if was := s.roll.Load(); !slices.Equal(was.serving, well) {
		s.roll.Store(&roll{well, was.changes + 1})
	}
	return nil
}

// Problems names the disks that Sick has found out of order.
func (s *Set) Problems() (problems []string) {
	for _, d := range s.disks {
		d.mu.Lock()
		if d.trouble != nil {
			problems = append(problems, fmt.Sprintf("%s is out of service: %v", filepath.Dir(d.Dir), d.trouble))
		} else if store := d.store.Load(); store != nil {
			problems = append(problems, store.Problems()...)
		}
		d.mu.Unlock()
	}
	return problems
}

// Probe tries all the disks at once, and waits for those that serve.
func (s *Set) Probe() (err error) {
	serving, results := s.serving(), make(chan error, len(s.disks))
	for _, d := range s.disks {
		go func() {
			if !slices.Contains(serving, d) {
				if !d.tried.Swap(true) {
					defer d.tried.Store(false)
					_ = d.probe() // Sick finds the result
				}
				return
			}
			_, err := call(d, func(*Store) (struct{}, error) { return struct{}{}, d.probe() })
			results <- err
		}()
	}
	for range serving {
		err = errors.Join(err, <-results)
	}
	return err
}

// Close leaves a disk that hangs to the end of the process.
func (s *Set) Close() (err error) {
	for _, d := range s.disks {
		_, failure := call(d, func(store *Store) (struct{}, error) {
			defer d.unlock()
			return struct{}{}, store.Close()
		})
		if slices.Contains(s.serving(), d) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
