package local

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const watchedSize = 1 << 20

// watchedFile is a guarded file that has been checked once. Its sums are then made wrong, so any later read of it fails.
func watchedFile(t *testing.T, s *Store) (f *guarded, isRead func() bool) {
	t.Helper()
	if s.witnesses.pagemap == nil {
		t.Skip("this file system has no witnesses")
	}
	name := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(name, []byte(strings.Repeat("x", watchedSize)), 0o644))
	g, err := s.guardTree(name, nil)
	must(t, err)
	must(t, g.checkAll(now(), true))
	t.Cleanup(g.forget)
	f = g.files[0]
	f.sums[0].CRC++
	return f, func() bool { return errors.Is(g.checkAll(now(), true), ErrDamaged) }
}

func TestAFileIsReadAgainOnlyOnceAPageHasLeftMemory(t *testing.T) {
	s := emptyStore(t, 0)
	s.Spare(memoryShare * watchedSize)
	f, isRead := watchedFile(t, s)
	if isRead() {
		t.Fatal("it was read with all its pages in place")
	}
	file, err := os.Open(f.path)
	must(t, err)
	defer file.Close()
	w := f.witness.Load()
	must(t, cmp.Or(file.Sync(), unix.Madvise(w.pages[watchedSize-os.Getpagesize():], unix.MADV_DONTNEED))) // as the kernel does before it drops a page
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	if _, err := os.ReadFile(f.path); err != nil || !isRead() {
		t.Errorf("a page that has come back was trusted (%v)", err)
	}
}

func TestAGuardPassesANewLinkAndFindsWhatOnlyTheBytesShow(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, "file")
	must(t, cmp.Or(os.WriteFile(name, []byte("bytes"), 0o644), os.Symlink("file", dir+"/link")))
	g, err := emptyStore(t, 0).guardTree(dir, nil)
	must(t, err)
	must(t, cmp.Or(os.Link(name, t.TempDir()+"/shared"), g.checkAll(now(), true), rot(name)))
	info, err := os.Stat(name)
	must(t, err)
	g.byPath[name].changed.Store(ctime(info))
	if err := g.checkAll(now(), true); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAWitnessDoesNotHideAWrite(t *testing.T) {
	s := emptyStore(t, 0)
	s.Spare(memoryShare * watchedSize)
	f, isRead := watchedFile(t, s)
	for info, _ := os.Stat(f.path); ctime(info) == f.changed.Load(); info, _ = os.Stat(f.path) { // until the file system's clock goes on
		must(t, rot(f.path))
	}
	if !isRead() {
		t.Error("the write was missed")
	}
}

func TestWitnessesStayWithinSpareMemory(t *testing.T) {
	s := emptyStore(t, 0)
	s.Spare(memoryShare * (2*watchedSize + 1))
	_, first := watchedFile(t, s)
	_, second := watchedFile(t, s)
	_, third := watchedFile(t, s)
	if s.Spare(-memoryShare * watchedSize); !first() || second() || !third() {
		t.Errorf("read again: %v, %v and %v, and only the second has room", first(), second(), third())
	}
}
