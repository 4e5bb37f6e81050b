package packs

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/pebbleio"
)

var errHung = errors.New("its disk has hung")

// health is what is known of the disk as a whole. The index cannot tell, since it answers from memory.
type health struct {
	probing sync.Mutex

	mu     sync.Mutex
	calls  map[*time.Time]bool // when those under way began
	failed error               // the last probe's
	short  error               // why that could not have begun a pack
}

// begin notes a call to the disk that should be short.
func (h *health) begin() (end func()) {
	began := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls == nil {
		h.calls = map[*time.Time]bool{}
	}
	h.calls[&began] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.calls, &began)
	}
}

// Sick returns an error if the last Probe failed, or if a call to the disk has been waiting for longer than limit.
func (s *Store) Sick(limit time.Duration) error {
	s.health.mu.Lock()
	defer s.health.mu.Unlock()
	for began := range s.health.calls {
		if waited := time.Since(*began); waited > limit {
			return fmt.Errorf("%w for %v", errHung, waited.Round(time.Second))
		}
	}
	return s.health.failed
}

// Probe writes a small file, syncs it and reads it back. A disk that is only full passes.
func (s *Store) Probe() error {
	s.health.probing.Lock()
	defer s.health.probing.Unlock()
	defer s.health.begin()()
	err := s.writeAndRead("packs/probe", []byte(rand.Text())) // that folder may be a disk of its own
	if errors.Is(err, fs.ErrNotExist) {                       // only the packs are gone, unless this fails too
		err = s.writeAndRead("probe", []byte(rand.Text()))
	}
	if pebbleio.Shortage(err) {
		err = nil
	} else if err != nil {
		err = fmt.Errorf("its disk fails: %w", err)
	}
	err = cmp.Or(err, s.dir.InPlace())
	short := s.tryNewFile()
	s.health.mu.Lock()
	defer s.health.mu.Unlock()
	s.health.failed, s.health.short = err, short
	return err
}

// tryNewFile finds the shortages that free bytes do not show: of inodes or descriptors, by a quota, or by a limit on a file's size.
func (s *Store) tryNewFile() error {
	f, err := s.dir.OpenFile("packs", os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err == nil {
		_, err = f.WriteAt([]byte{0}, packSize)
		f.Close()
	}
	if !pebbleio.Shortage(err) {
		return nil
	}
	if usage, _ := s.Usage(); usage.Free == 0 { // the store says so by its room
		return nil
	}
	return err
}

// Problems says so if the last Probe found that the disk takes no new objects, though it has room.
func (s *Store) Problems() []string {
	s.health.mu.Lock()
	defer s.health.mu.Unlock()
	if s.health.short == nil {
		return nil
	}
	return []string{fmt.Sprintf("cannot write new files, though its disk has bytes free: %v", s.health.short)}
}

func (s *Store) writeAndRead(path string, data []byte) error {
	f, err := s.dir.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		return err
	}
	if err := s.cfg.Sync(f); err != nil {
		return err
	}
	pebbleio.Uncache(f, 0, 0)
	back := make([]byte, len(data))
	if _, err := f.ReadAt(back, 0); err != nil {
		return err
	}
	if !bytes.Equal(back, data) {
		return errors.New("it gives back other bytes than it was given")
	}
	return nil
}

// A watchedFile lets Sick see a read that hangs.
type watchedFile struct {
	file   io.ReaderAt
	health *health
}

func (w watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer w.health.begin()()
	return w.file.ReadAt(p, offset)
}
