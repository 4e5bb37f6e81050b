package dirlock

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

func TestAClosedLockIsFreeThoughAChildHasACopy(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		lock, err := Dir(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Dir(dir); err == nil {
			t.Error("the folder was locked twice")
		}
		inherited, err := unix.Dup(int(lock.File.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(inherited)
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

// on takes the lock as a machine would whose kernel's lock no other sees.
func on(t *testing.T, machine, path string, gone func(Holder) bool) (*Lock, error) {
	l, err := take(path, Terms{time.Hour, gone}, func(string) string { return machine })
	if err == nil {
		t.Cleanup(func() { l.Close() })
		err = unix.Flock(int(l.File.Fd()), unix.LOCK_UN)
	}
	return l, err
}

func always(Holder) bool { return true }
func never(Holder) bool  { return false }

func TestWhoMayTakeAHoldersPlace(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		gone          func(Holder) bool
		takes         bool
	}{
		"the same machine, whose lock is free": {"a", "a", never, true},
		"a local disk's next owner":            {localDisk, localDisk, never, true},
		"another machine":                      {"a", "b", never, false},
		"another machine, after silence":       {"a", "b", always, true},
		"the machine that exports the disk":    {"a", localDisk, never, false},
		"one to which the disk is exported":    {localDisk, "b", always, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir() + "/lock"
			first, err := on(t, c.first, path, never)
			if err != nil {
				t.Fatal(err)
			}
			held, release := first.Guard(t.Context())
			defer release()
			second, err := on(t, c.second, path, c.gone)
			if !c.takes {
				if !errors.Is(err, ErrHeld) || !strings.Contains(err.Error(), "on "+hostname()) || first.Check() != nil {
					t.Errorf("the second got %v, and the first %v", err, first.Check())
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			if c.first != localDisk {
				if err := first.Check(); !errors.Is(err, ErrLost) {
					t.Fatalf("the first got %v", err)
				}
				<-held.Done()
			}
			if first.Close(); second.Check() != nil {
				t.Errorf("the first took the second's mark with it")
			}
		})
	}
}

func TestAHolderThatBeatsKeepsItsPlace(t *testing.T) {
	path := t.TempDir() + "/lock"
	first, err := take(path, Terms{time.Millisecond, never}, func(string) string { return "a" })
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_ = unix.Flock(int(first.File.Fd()), unix.LOCK_UN)
	_, err = on(t, "b", path, func(h Holder) bool {
		waittest.Until(t, "a beat", func() bool { _, err := os.Lstat(first.path(h)); return err != nil })
		return true
	})
	if !errors.Is(err, ErrHeld) || first.Check() != nil {
		t.Errorf("the second got %v, and the first %v", err, first.Check())
	}
}

func TestAServerOnAnotherHostIsNeverTakenForDead(t *testing.T) {
	dir := t.TempDir()
	marks := filepath.Join(dir, fileName+marksSuffix)
	dead := Holder{Host: "far, away/1", PID: 7, place: "a", nonce: "x"}
	if err := errors.Join(os.Mkdir(marks, 0o700), os.WriteFile(filepath.Join(marks, dead.name()), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := Dir(dir); !errors.Is(err, ErrHeld) || !strings.Contains(err.Error(), "7 on far, away/1") || !strings.HasSuffix(err.Error(), "remove "+marks) {
		t.Fatalf("got %v", err)
	}
	_ = os.RemoveAll(marks)
	l, err := Dir(dir)
	if err != nil {
		t.Fatal(err)
	}
	l.Close()
}

// Only the marks are shared. Every holder is taken for dead at once.
func TestNoTwoMachinesHoldAtOnce(t *testing.T) {
	marks := t.TempDir() + "/marks"
	var last atomic.Pointer[Lock]
	var wins atomic.Int64
	var machines sync.WaitGroup
	for i := range 4 {
		machines.Go(func() {
			for range 300 {
				l := &Lock{marks: marks, self: Holder{Host: "h", place: strconv.Itoa(i)}}
				l.lost, l.lose = context.WithCancelCause(t.Context())
				if l.mark(always) != nil {
					continue
				}
				wins.Add(1)
				// Both have been taken by now, so whichever came first must know that it has lost.
				if before := last.Swap(l); before != nil && before.Check() == nil && l.Check() == nil && before.Check() == nil {
					t.Error("two hold the folder")
				}
			}
		})
	}
	if machines.Wait(); wins.Load() < 2 {
		t.Errorf("it was taken %d times", wins.Load())
	}
}
