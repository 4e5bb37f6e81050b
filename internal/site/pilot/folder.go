package pilot

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/site/job"
	"example.org/tess/internal/site/sandbox"
)

// A folder is where one pilot works. Its name is never used again, so pilots that share a --dir meet only to clear away the dead.
type folder struct {
	dir  string
	lock *dirlock.Lock
}

var folderName = regexp.MustCompile(`^tess-pilot-[A-Z2-7]{12}$`)

// abandonedAfter is how long a pilot of another machine may be silent and keep its folder. Its jobs have long run elsewhere by then.
const abandonedAfter = time.Hour

// newFolder makes a pilot's folder in parent, and first removes those that this account's killed pilots left there.
func newFolder(parent string) (*folder, error) {
	parent, err := localpath.Abs(parent)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	sweep(parent)
	dir := filepath.Join(parent, "tess-pilot-"+rand.Text()[:12])
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := takeFolder(dir)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	if err := os.Mkdir(f.work(), 0o700); err != nil {
		f.remove()
		return nil, err
	}
	return f, nil
}

func takeFolder(dir string) (*folder, error) {
	lock, err := dirlock.Take(filepath.Join(dir, "lock"), dirlock.Terms{
		Beat: 5 * time.Minute, Gone: func(h dirlock.Holder) bool { return time.Since(h.Seen) > abandonedAfter },
	})
	return &folder{dir, lock}, err
}

func (f *folder) work() string  { return filepath.Join(f.dir, "work") }
func (f *folder) cells() string { return filepath.Join(f.work(), "cells") }

// remove leaves the lock for last, so that the next pilot finishes what a killed one began.
func (f *folder) remove() {
	if err := errors.Join(sandbox.RemoveAll(f.work()), f.lock.Close(), sandbox.RemoveAll(f.dir)); err != nil {
		slog.Warn("could not remove a pilot's files", "error", err)
	}
}

// sweep looks at a sample, since thousands of pilots may start in one folder at once. Each start adds at most one for later sweeps.
func sweep(parent string) {
	const sample = 100
	entries, _ := os.ReadDir(parent) // what cannot be listed stays
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !e.IsDir() || !folderName.MatchString(e.Name()) })
	for _, i := range mathrand.Perm(len(entries))[:min(len(entries), sample)] {
		f := &folder{dir: filepath.Join(parent, entries[i].Name())}
		var stat unix.Stat_t
		if unix.Lstat(f.dir, &stat) != nil || int(stat.Uid) != os.Geteuid() {
			continue
		}
		// A pilot takes the lock before it makes its work folder, so a new one that has none may be starting.
		if _, err := os.Lstat(f.work()); err != nil && time.Since(time.Unix(stat.Mtim.Unix())) < abandonedAfter {
			continue
		}
		if f, err := takeFolder(f.dir); err == nil {
			sandbox.EndStrays(f.cells())
			f.remove()
		}
	}
}

// fencedSaves stores a save only if the folder was still the pilot's own after the save was made.
// A program whose files were being cleared away may have saved anything.
type fencedSaves struct {
	job.Checkpoints
	lock *dirlock.Lock
}

func (s fencedSaves) Save(ctx context.Context, capability string, id *api.AttemptID, serial uint64, p *parcel.Parcel) error {
	if err := s.lock.Check(); err != nil {
		return err
	}
	return s.Checkpoints.Save(ctx, capability, id, serial, p)
}
