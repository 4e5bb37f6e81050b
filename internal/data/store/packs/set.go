package packs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/outlier"
)

// Disks is what a store asks of its one disk, a Store, or of several, a Set. The methods are described at Store.
type Disks interface { //nolint:interfacebloat // It is the whole of a Store.
	Put(key string, m *parcel.Manifest, r io.Reader, mode Mode) error
	Sample(io.Reader) error
	Open(ID) (*Reader, error)
	Find(ID) (Object, error)
	Named(key string) ([]Object, error)
	List(after ID, limit int) ([]Object, error)
	Absence(key string) error

	Deleted(key string) (bool, error)
	LastTombstone() uint64
	ApplyTombstones(tombstones []string, after, last uint64) error
	Shed([]ID) error

	Check(ID, func(io.Reader) io.Reader) error
	Dropped() ([]ID, error)
	Recover(ID, func(io.Reader) io.Reader) (bool, error)
	Forget(ID) error
	Rescan() error
	Losses() uint64
	Rebuilds() uint64

	Usage() (Usage, error)
	Probe() error
	Problems() []string
	Sick(limit time.Duration) error
	Seal(word string) error
	Sealed() string
	Close() error
}

// each calls all the disks that serve. One that hangs meanwhile fails the call, and is left out of the next.
func each[T any](s *Set, ask func(*Store) (T, error)) (answers []T, err error) {
	for _, d := range s.serving() {
		answer, failure := call(d, ask)
		answers, err = append(answers, answer), errors.Join(err, failure)
	}
	return answers, err
}

func (s *Set) all(do func(*Store) error) error {
	_, err := each(s, func(disk *Store) (struct{}, error) { return struct{}{}, do(disk) })
	return err
}

// Put writes to one disk: the one that has the key, if any has.
func (s *Set) Put(key string, m *parcel.Manifest, r io.Reader, mode Mode) error {
	d, done := s.choose(key, m.Size, mode)
	defer done()
	if d == nil {
		return ErrFull
	}
	defer s.arriving.Add(-m.Size)
	s.arriving.Add(m.Size)
	err := d.feed(r, func(disk *Store, r io.Reader) error { return disk.Put(key, m, r, mode) })
	if !slices.Contains(s.serving(), d) {
		return fmt.Errorf("the disk %s failed meanwhile", d.Dir)
	}
	d.measure()
	return err
}

// choose returns the disk for a key, or nil if none has room. The key goes to no other until done is called, so that it is written once.
func (s *Set) choose(key string, size int64, mode Mode) (_ *disk, done func()) {
	s.mu.Lock()
	w := cmp.Or(s.writing[key], new(writing))
	s.writing[key] = w
	w.users++
	s.mu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(s.serving(), w.disk) {
		w.disk = cmp.Or(s.holder(key), s.roomiest(key, size, mode))
	}
	return w.disk, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if w.users--; w.users == 0 {
			delete(s.writing, key)
		}
	}
}

func (s *Set) holder(key string) *disk {
	for _, d := range s.serving() {
		if held, _ := call(d, func(disk *Store) ([]Object, error) { return disk.Named(key) }); len(held) > 0 {
			return d
		}
	}
	return nil
}

// roomiest draws a disk in proportion to its room, so that all fill together. It takes a slow one only if no other has room.
func (s *Set) roomiest(key string, size int64, mode Mode) *disk {
	room := func(d *disk) int64 {
		u := d.usage()
		if mode == Sparing {
			u.Free = min(u.Free, u.BelowReserve())
		}
		return u.Free - u.Arriving
	}
	roomy := slices.DeleteFunc(slices.Clone(s.serving()), func(d *disk) bool { return room(d) < size })
	if len(roomy) == 0 {
		return nil
	}
	roomy = content.Rendezvous(content.Key(key), roomy, func(d *disk) (string, int64) { return d.Dir, room(d) })
	return roomy[max(0, slices.IndexFunc(roomy, func(d *disk) bool { return s.paces.Verdict(d.Dir) == outlier.Sound }))]
}

// Sample implements Disks.
func (s *Set) Sample(r io.Reader) error {
	d := s.roomiest(time.Now().String(), 1, Once)
	if d == nil {
		return ErrFull
	}
	return d.feed(r, (*Store).Sample)
}

// Open also tries the disks that fail and do not hang: what can still be read may be the last copy.
func (s *Set) Open(id ID) (*Reader, error) {
	serving := s.serving()
	for i, d := range slices.Concat(serving, s.disks) {
		if i >= len(serving) && slices.Contains(serving, d) {
			continue
		}
		if r, err := call(d, func(disk *Store) (*Reader, error) { return disk.Open(id) }); err == nil || i < len(serving) && !absent(err) {
			return r, err
		}
	}
	return nil, s.Absence(id.Key)
}

func absent(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnreadable) }

// Absence is never ErrNotFound while a disk is out, since that one may have the object.
func (s *Set) Absence(key string) error {
	if len(s.serving()) < len(s.disks) {
		return fmt.Errorf("%w, if there is one: a disk is out", ErrUnreadable)
	}
	return cmp.Or(s.all(func(disk *Store) error { return ignore(disk.Absence(key), ErrNotFound) }), ErrNotFound)
}

// Find implements Disks.
func (s *Set) Find(id ID) (Object, error) {
	for _, d := range s.serving() {
		if o, err := call(d, func(disk *Store) (Object, error) { return disk.Find(id) }); !errors.Is(err, ErrNotFound) {
			return o, err
		}
	}
	return Object{}, ErrNotFound
}

// Check verifies the copy that Open gives and, if that is dropped, the next.
func (s *Set) Check(id ID, wrap func(io.Reader) io.Reader) error {
	for _, d := range s.serving() {
		if _, err := call(d, func(disk *Store) (struct{}, error) { return struct{}{}, disk.Check(id, wrap) }); !absent(err) {
			return err
		}
	}
	return s.Absence(id.Key)
}

// merged names each object once, in a Store's order. One is on two disks if it was repaired while the first was out.
func merged(lists [][]Object) []Object {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Object) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	return slices.CompactFunc(all, func(a, b Object) bool { return a.ID == b.ID })
}

// Named implements Disks.
func (s *Set) Named(key string) ([]Object, error) {
	lists, err := each(s, func(disk *Store) ([]Object, error) { return disk.Named(key) })
	return merged(lists), err
}

// List implements Disks.
func (s *Set) List(after ID, limit int) ([]Object, error) {
	lists, err := each(s, func(disk *Store) ([]Object, error) { return disk.List(after, limit) })
	all := merged(lists)
	return all[:min(len(all), limit)], err
}

// Deleted asks the disk that has had the most tombstones.
func (s *Set) Deleted(key string) (bool, error) {
	newest := slices.MaxFunc(s.serving(), func(a, b *disk) int { return cmp.Compare(a.tombstone.Load(), b.tombstone.Load()) })
	return call(newest, func(disk *Store) (bool, error) { return disk.Deleted(key) })
}

// LastTombstone is that of the disk that is furthest behind. Each keeps its own, since each may be old.
func (s *Set) LastTombstone() uint64 {
	var all []uint64
	for _, d := range s.serving() {
		all = append(all, d.lastTombstone())
	}
	return slices.Min(all)
}

// ApplyTombstones applies them to the disks that are just that far.
func (s *Set) ApplyTombstones(tombstones []string, after, last uint64) (err error) {
	for _, d := range s.serving() {
		if d.lastTombstone() == after {
			_, failure := call(d, func(disk *Store) (struct{}, error) { return struct{}{}, disk.ApplyTombstones(tombstones, after, last) })
			err = errors.Join(err, failure)
			d.lastTombstone()
			d.measure()
		}
	}
	return err
}

// Shed implements Disks.
func (s *Set) Shed(ids []ID) error { return s.all(func(disk *Store) error { return disk.Shed(ids) }) }

// Forget implements Disks.
func (s *Set) Forget(id ID) error { return s.all(func(disk *Store) error { return disk.Forget(id) }) }

// Rescan implements Disks.
func (s *Set) Rescan() error { return s.all((*Store).Rescan) }

// Dropped implements Disks.
func (s *Set) Dropped() ([]ID, error) {
	lists, err := each(s, (*Store).Dropped)
	return slices.Concat(lists...), err
}

// Recover implements Disks.
func (s *Set) Recover(id ID, wrap func(io.Reader) io.Reader) (bool, error) {
	recovered, err := each(s, func(disk *Store) (bool, error) { return disk.Recover(id, wrap) })
	return slices.Contains(recovered, true), err
}

// Losses implements Disks.
func (s *Set) Losses() uint64 { return s.count((*Store).Losses) }

// Rebuilds implements Disks.
func (s *Set) Rebuilds() uint64 { return s.count((*Store).Rebuilds) }

// count adds each time that a disk has gone out or come back, so that the other stores count their copies afresh.
func (s *Set) count(of func(*Store) uint64) uint64 {
	n := s.roll.Load().changes
	for _, d := range s.disks {
		if disk := d.store.Load(); disk != nil {
			n += of(disk)
		}
	}
	return n
}

// Usage is that of the disks that serve, as last measured.
func (s *Set) Usage() (Usage, error) {
	total := Usage{Arriving: s.arriving.Load(), Removed: int64(s.count(func(disk *Store) uint64 { return uint64(disk.removed.Load()) }))}
	for _, d := range s.serving() {
		u := d.usage()
		total.Objects, total.Bytes, total.Free = total.Objects+u.Objects, total.Bytes+u.Bytes, total.Free+u.Free
		if len(s.serving()) == len(s.disks) {
			total.LargestDisk = max(total.LargestDisk, u.Bytes+u.Free)
		}
	}
	return total, nil
}
