package packs

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/diskturns"
)

const (
	// SmallObject is the largest parcel that is gathered in memory and shares a pack.
	SmallObject = 512 << 10

	packSize  = 64 << 20
	groupSize = 8 << 20
	// An open pack is closed after this many later ones, which bounds a start's replay.
	packLifetime = 256
)

// Mode says what Put does with a key that holds a different object, and what room it may use.
type Mode int

const (
	// Once refuses. It is for clients.
	Once Mode = iota
	// Beside keeps both. It is for copies from another store, which may be the committed one.
	Beside
	// Sparing is Beside, and leaves the reserve for new outputs alone.
	Sparing
)

type write struct {
	Object
	mode Mode
	data []byte // the parcel of a small object
	file string // the synced pack of a large one

	err  error
	turn chan bool // true: commit the next group; false: err is final
}

// Put verifies a parcel, whose files' bytes are in r, and returns once it would
// survive a power cut. Putting an object again succeeds.
func (s *Store) Put(key string, m *parcel.Manifest, r io.Reader, mode Mode) error {
	if key == "" || len(key) > MaxKey || bytes.IndexByte([]byte(key), 0) >= 0 {
		return fmt.Errorf("key %q must have 1 to %d bytes and no NUL", key, MaxKey)
	}
	w := &write{Object: Object{ID: ID{Key: key, Hash: m.Hash}, Size: m.Size}, mode: mode, turn: make(chan bool, 1)}
	defer s.arriving.Add(-m.Size)
	usage, err := s.Usage()
	room := usage.Free
	if mode == Sparing {
		room = usage.BelowReserve()
	}
	if arriving := s.arriving.Add(m.Size); err == nil && arriving > room {
		if _, err = s.Find(w.ID); errors.Is(err, ErrNotFound) {
			return ErrFull
		}
		return err
	}
	if err != nil {
		return err
	}
	if m.Size <= SmallObject {
		data := bytes.NewBuffer(make([]byte, 0, m.Size))
		err = m.Copy(data, r)
		w.data = data.Bytes()
	} else {
		w.file, err = s.receive(func(pack io.Writer) error {
			_, _ = pack.Write(appendHeader(nil, w.Object, 0)) // a bufio.Writer repeats its first error
			return m.Copy(pack, r)
		})
		defer func() { _ = s.dir.Remove(w.file) }() // already gone if it was kept
	}
	if err == nil {
		err = s.commit(w)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// receive returns the name of a new file that has been filled and synced. The caller removes it.
func (s *Store) receive(fill func(io.Writer) error) (string, error) {
	give := s.writes.Hold()
	name := filepath.Join("incoming", rand.Text())
	f, err := s.dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	give()
	if err != nil {
		return "", err
	}
	defer f.Close()
	out := bufio.NewWriterSize(&flushingFile{file: f, turns: s.writes}, 32<<10) // it gathers small files, and frames pass it uncopied
	if err := fill(out); err != nil {
		return name, err
	}
	if err := out.Flush(); err != nil {
		return name, err
	}
	defer s.writes.Hold()()
	return name, s.cfg.Sync(f)
}

// Sample takes bytes as fast as Put would, and keeps none. It leaves a few off the disk, since an object's one sync is no measure of its bytes.
func (s *Store) Sample(r io.Reader) error {
	if _, err := io.CopyN(io.Discard, r, SmallObject); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := s.receive(func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
	return errors.Join(err, s.dir.Remove(name))
}

// A flushingFile keeps the disk at work while the bytes arrive.
type flushingFile struct {
	file  *os.File
	turns diskturns.Turns
	dirty int
}

func (f *flushingFile) Write(p []byte) (int, error) {
	const every = 8 << 20
	defer f.turns.Hold()()
	f.dirty += len(p)
	if f.dirty >= every {
		f.dirty = 0
		startWriteback(f.file)
	}
	return f.file.Write(p)
}

// commit is a group commit with no timer: the first in the queue commits all
// who gathered during the last fsync, then hands the turn to the next.
func (s *Store) commit(w *write) error {
	s.queueMu.Lock()
	s.queue = append(s.queue, w)
	first := len(s.queue) == 1
	s.queueMu.Unlock()
	if !first && !<-w.turn {
		return w.err
	}

	s.queueMu.Lock()
	n := 0
	for size := 0; n < len(s.queue) && size < groupSize; n++ {
		size += len(s.queue[n].data)
	}
	group := s.queue[:n:n]
	s.queueMu.Unlock()

	err := s.commitGroup(group)

	s.queueMu.Lock()
	s.queue = s.queue[n:]
	if len(s.queue) > 0 {
		s.queue[0].turn <- true
	} else {
		s.queue = nil
	}
	s.queueMu.Unlock()
	for _, member := range group {
		if member.err == nil {
			member.err = err
		}
		member.turn <- false
	}
	return w.err
}

func (s *Store) commitGroup(group []*write) error {
	defer s.health.begin()()
	if err := s.enter(); err != nil {
		return err
	}
	defer s.life.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.keepLifts(); err != nil {
		return err
	}
	if err := s.readyPack(); err != nil {
		return err
	}
	c := s.begin()
	s.buf = s.buf[:0]
	for _, w := range group {
		var wanted bool
		if wanted, w.err = c.wants(w); !wanted {
			continue
		}
		if w.file == "" {
			s.buf = appendHeader(s.buf, w.Object, s.openSize+int64(len(s.buf)))
			w.pack, w.offset = s.state.Settled, s.openSize+int64(len(s.buf))
			s.buf = append(s.buf, w.data...)
		} else {
			w.offset = headerSize(w.Key)
			w.pack, w.err = s.newPack(func(path string) error { return s.dir.Rename(w.file, path) })
		}
		if w.err == nil {
			c.add(w.Object)
		}
	}
	if len(s.buf) > 0 {
		_, err := s.open.Write(s.buf)
		if err == nil {
			err = s.cfg.Sync(s.open)
		}
		if err != nil {
			// A later fsync of this file could report success for pages that this
			// one dropped, so it is never written again, and its tail is cut off.
			_ = s.open.Truncate(s.openSize)
			s.closePack()
			return errors.Join(err, c.Close())
		}
		s.openSize += int64(len(s.buf))
	}
	return errors.Join(s.apply(c), s.dir.InPlace()) // no receipt for what the next start would not find
}

// wants reports whether w is both allowed and new.
func (c *change) wants(w *write) (bool, error) {
	if dead, err := deleted(c, w.Key); err != nil {
		return false, err
	} else if dead {
		return false, ErrDeleted
	}
	held, err := named(c, w.Key)
	if err != nil {
		return false, err
	}
	for _, o := range held {
		if o.Hash == w.Hash {
			return false, nil
		}
	}
	if len(held) > 0 && w.mode == Once {
		return false, ErrExists
	}
	return true, nil
}

// readyPack leaves s.open as a pack with room, whose id is s.state.Settled.
func (s *Store) readyPack() error {
	if s.open != nil && s.openSize < packSize && s.state.NextPack-s.state.Settled < packLifetime {
		return nil
	}
	s.closePack()
	id, err := s.newPack(func(path string) (err error) {
		s.open, err = s.dir.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		return err
	})
	if err != nil {
		s.closePack()
		return err
	}
	s.state.Settled = id
	_, err = s.index.AsyncFlush()
	return err
}

func (s *Store) closePack() {
	if s.open != nil {
		_ = s.open.Close() // everything that was acknowledged is synced
	}
	s.open, s.openSize = nil, 0
}

// newPack has place put a file at the next pack's path, and makes its name durable.
func (s *Store) newPack(place func(path string) error) (uint64, error) {
	id, err := s.unusedPack()
	if err != nil {
		return 0, err
	}
	path := packName(id)
	if err := s.dir.Mkdir(filepath.Dir(path), 0o700); err == nil {
		if err := s.syncFolder("packs"); err != nil {
			return 0, errors.Join(err, s.dir.Remove(filepath.Dir(path)))
		}
	} else if !errors.Is(err, fs.ErrExist) {
		return 0, err
	}
	if err := place(path); err != nil {
		return 0, err
	}
	return id, s.syncFolder(filepath.Dir(path))
}

// unusedPack passes over packs that somebody has put back since the start, and leaves them to Rescan.
func (s *Store) unusedPack() (uint64, error) {
	for {
		id := s.state.NextPack
		s.state.NextPack++
		if _, err := s.dir.Lstat(packName(id)); err != nil {
			return id, ignore(err, fs.ErrNotExist)
		}
		if err := s.index.Set(unscannedKey(id), nil, pebble.NoSync); err != nil {
			return 0, err
		}
	}
}
