// Package dirlock keeps two processes from working in one folder, also where machines share it.
//
// The kernel's lock may reach no further than one machine: NFS and Lustre have mount options that make it local, or refuse it.
// So a holder also leaves a mark, an empty file whose name says who it is. A free kernel lock proves that holder dead only if
// both locks were taken in the same place. From anywhere else a holder is judged by its silence. It renames its mark at each
// beat, and whoever takes over removes the mark by its last name. The file system lets only one of those succeed,
// so a holder that was merely paused finds out.
package dirlock

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/durable"
)

var (
	// ErrHeld says that another process holds a folder, or may.
	ErrHeld = errors.New("another tess process is using")
	// ErrLost says that another process has taken this one for dead.
	ErrLost = errors.New("another tess process has taken over")
)

// Terms say how the holders of a folder treat each other from afar.
type Terms struct {
	// Beat is how often a holder renews its mark.
	Beat time.Duration
	// Gone reports whether to take a holder's place, unless it has renewed its mark by the time that Gone returns.
	Gone func(Holder) bool
}

// Silence is a Terms.Gone that waits for some beats.
func Silence(beat time.Duration) func(Holder) bool {
	return func(Holder) bool { time.Sleep(5 * beat); return true }
}

// A Lock is held until it is closed.
type Lock struct {
	// File has the kernel's lock. Its content is the caller's.
	File *os.File

	marks   string // the folder that holds the mark
	local   bool
	lost    context.Context //nolint:containedctx // it is only an event
	lose    context.CancelCauseFunc
	beating sync.WaitGroup

	mu   sync.Mutex
	self Holder
}

const (
	fileName    = "lock"
	marksSuffix = ".holder"
)

// Own reports whether an entry of a folder belongs to the lock that Dir takes.
func Own(entry fs.DirEntry) bool {
	return entry.Name() == fileName || entry.Name() == fileName+marksSuffix
}

// Dir creates a server's folder and locks it. A server cannot ask before each write whether it is still the holder,
// so no silence lets another host take its place.
func Dir(dir string) (*Lock, error) { return dirOn(machineID(), dir) }

func dirOn(machine, dir string) (*Lock, error) {
	const beat = 3 * time.Second
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return Take(filepath.Join(dir, fileName), Terms{beat, func(h Holder) bool { return h.wasHere(machine) && Silence(beat)(h) }})
}

// Take locks a folder by way of a file in it, which it creates if need be.
func Take(path string, terms Terms) (*Lock, error) { return take(path, terms, placeOf) }

func take(path string, terms Terms, placeOf func(string) string) (*Lock, error) {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o666)
	if err != nil {
		return nil, err
	}
	l := &Lock{File: f, marks: path + marksSuffix, self: Holder{Host: hostname(), PID: os.Getpid(), place: rand.Text(), machine: machineID()}}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		f.Close()
		return nil, fmt.Errorf("%w %s", ErrHeld, filepath.Dir(path))
	} else if err == nil { // without that lock, its place is like no other
		l.self.place = placeOf(path)
	}
	l.local = l.self.place == localDisk
	// On a local disk the mark only warns those to whom the disk is exported, and a server must start though its disk is full.
	if err := l.mark(terms.Gone); errors.Is(err, ErrHeld) || err != nil && !l.local {
		return nil, errors.Join(err, l.unlock())
	}
	l.lost, l.lose = context.WithCancelCause(context.Background())
	if !l.local {
		l.beating.Go(func() { l.beat(terms.Beat) })
	}
	return l, nil
}

// mark leaves this holder's mark, in place of a dead one's.
func (l *Lock) mark(gone func(Holder) bool) error {
	names, err := l.list()
	if err != nil {
		return err
	}
	for _, name := range names {
		h, ok := parseHolder(name)
		if !ok || h.place != l.self.place && (h.place == localDisk || !gone(h)) {
			return l.heldBy(names)
		}
		if err := os.Remove(filepath.Join(l.marks, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// These two are decided by the file server, whatever the listing said.
	if err = os.Remove(l.marks); err == nil || errors.Is(err, fs.ErrNotExist) {
		err = os.Mkdir(l.marks, 0o777)
	}
	if l.self = l.self.renewed(); err == nil {
		err = os.WriteFile(l.path(l.self), nil, 0o666)
	}
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) { // the first includes ENOTEMPTY
		return l.heldBy(names)
	} else if err != nil {
		return err
	}
	// Another may have found the new folder empty, and made it anew.
	if names, err = l.list(); err == nil && !slices.Equal(names, []string{l.self.name()}) {
		err = l.heldBy(nil)
	}
	if err != nil {
		_ = os.Remove(l.path(l.self)) // if it stays, it is a dead holder's
	}
	return err
}

func (l *Lock) list() (names []string, _ error) {
	entries, err := os.ReadDir(l.marks)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (l *Lock) heldBy(names []string) error {
	who := ""
	for _, name := range names {
		if h, ok := parseHolder(name); ok {
			who = fmt.Sprintf(" (process %d on %s)", h.PID, h.Host)
		}
	}
	return fmt.Errorf("%w %s%s; if you are sure that it has ended, remove %s", ErrHeld, filepath.Dir(l.marks), who, l.marks)
}

func (l *Lock) path(h Holder) string { return filepath.Join(l.marks, h.name()) }

func (l *Lock) beat(every time.Duration) {
	for tick := time.Tick(every); ; {
		select {
		case <-tick:
			_ = l.Check() // a loss ends the loop, and any other failure may pass
		case <-l.lost.Done():
			return
		}
	}
}

// Check returns nil only if the lock has been held without a break until now. On a shared file system that costs a rename.
func (l *Lock) Check() error {
	if l.local {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.self.renewed()
	if err := unix.Rename(l.path(l.self), l.path(next)); err != nil {
		// NFS reports a failure for a rename that it had to send twice.
		if _, missing := os.Lstat(l.path(next)); missing != nil {
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) {
				l.lose(fmt.Errorf("%w %s", ErrLost, filepath.Dir(l.marks)))
				return context.Cause(l.lost)
			}
			return fmt.Errorf("renew the mark in %s: %w", l.marks, err)
		}
	}
	l.self = next
	return nil
}

// Guard returns a context that also ends when the lock is lost, with ErrLost as its cause.
func (l *Lock) Guard(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.lost, func() { cancel(context.Cause(l.lost)) })
	return ctx, func() { stop(); cancel(nil) }
}

// Close frees the folder at once.
func (l *Lock) Close() error {
	l.lose(nil)
	l.beating.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	if os.Remove(l.path(l.self)) == nil { // or it is lost, or a dead holder's from now on
		_ = os.Remove(l.marks) // the next holder may have been quicker
	}
	return l.unlock()
}

// unlock does more than close the file, since a child that is being started has a copy of that.
func (l *Lock) unlock() error {
	_ = unix.Flock(int(l.File.Fd()), unix.LOCK_UN) // it fails where there are no locks
	return l.File.Close()
}
