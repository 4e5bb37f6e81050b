package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/data/parcel"
)

// provedAlways is the size up to which a save is read through before each that builds on it.
const provedAlways = 1 << 20

// putOn keeps a save, given those of its members that the base lacks. It appends them to the base's file where it may.
// Otherwise it writes a new file, which leaves behind what the save no longer names, and verifies the rest.
//
// What is not copied is not read, and could rot unseen. So a base that was last read through before stale is read again.
// If it is damaged the save is refused, and its sender then sends all of it.
func (v *saveDir) putOn(b *base, j job, version Version, m *parcel.Manifest, fresh io.Reader, watch func(io.Reader) io.Reader, stale time.Time) error {
	if old, ok := v.find(j, version); ok && b.Version == version && old.on.well() && !old.unproved { // as when a job has just loaded it
		return parcel.Verify(watch(b.from(0)), b.Hash)
	}
	old, r := v.claim(b, j, version, m)
	var f *os.File
	if r != nil {
		f = b.openToGrow(old)
	}
	if f == nil {
		return v.put(j, version, m, watch(b.fill(m, fresh)), stale)
	}
	defer f.Close()
	defer os.Remove(f.Name()) // unless it has been renamed
	s := &saved{job: j, Version: version, on: old.on, size: r.end, reserved: r.end - old.size, record: r.at, proved: old.proved}
	if old.size <= provedAlways || old.proved.Before(stale) {
		if err := parcel.Verify(watch(b.from(0)), b.Hash); err != nil {
			return err
		}
		s.proved = time.Now()
	}
	if err := v.reserve(s.on.room, j, s.reserved, 0, stale); err != nil {
		return err
	}
	err := r.write(f, watch(fresh))
	if err == nil {
		err = v.sync(f)
	}
	if err != nil {
		err = errors.Join(err, f.Truncate(old.size))
	} else {
		err = v.keep(f.Name(), s, func() { v.inherit(s, b.Version) })
	}
	if err != nil {
		v.release(s.on.room, s.reserved)
	}
	return err
}

// claim returns the record to append to the base's file, or nil. A file is claimed once, so it has one writer, and nothing follows a failed one.
// One that was found at a start may end in such a tail, and counts as claimed.
//
// What a file holds and its save does not name is waste. It may be as much as the save while there is room, and otherwise an eighth.
func (v *saveDir) claim(b *base, j job, version Version, m *parcel.Manifest) (saved, *record) {
	was, _ := v.find(j, b.Version)
	r := b.recordAfter(was.size, m)
	v.mu.Lock()
	defer v.mu.Unlock()
	waste := m.Size
	if v.used > v.limit/2 {
		waste /= 8
	}
	old := v.entry(j, b.Version)
	if old == nil || old.size != was.size || old.claimed || old.in == &v.handed || old.on != v.home || !old.on.well() ||
		old.Attempt != version.Attempt || old.Serial >= version.Serial || r.end > min(m.Size+waste, v.limit/2) {
		return saved{}, nil
	}
	old.claimed = true
	old.on.touched.Store(true)
	return *old, r
}

// openToGrow opens the base's file under a second name, so that the base keeps its own until its successor has one.
// It returns nil if the file has just been replaced, or the file system has no links.
func (b *base) openToGrow(old saved) *os.File {
	name := filepath.Join(old.on.dir, fmt.Sprint("arriving-", rand.Uint64()))
	if os.Link(b.file.Name(), name) != nil {
		return nil
	}
	if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil {
		own, ownErr := f.Stat()
		read, err := b.file.Stat()
		if errors.Join(ownErr, err) == nil && os.SameFile(own, read) && own.Size() == old.size {
			return f
		}
		f.Close()
	}
	_ = os.Remove(name) // or the next start does
	return nil
}

// inherit counts the rest of s's file, of which only the growth has been, and gives s the room of the base that it is about to replace. It needs v.mu.
func (v *saveDir) inherit(s *saved, base Version) {
	v.count(s.size-s.reserved, +1)
	if old := v.entry(s.job, base); old != nil && old.on == s.on {
		s.reserved, old.reserved = s.reserved+old.reserved, 0
	}
}
