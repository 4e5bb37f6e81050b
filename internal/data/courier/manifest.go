package courier

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/zeebo/blake3"
	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/results"
)

// putManifest ends a delivery. The manifest is the one file that may be replaced, by that of the same task after a retry.
//
// A store that was paused with an older one cannot put that back: it looks at the present manifest only once its own is a whole part,
// and Tidy removes the part of any that looked before this one was there.
func (t *trip) putManifest(ctx context.Context, text io.Reader) error {
	spool, err := os.CreateTemp(t.node.Dir, "manifest-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	hasher, task := blake3.New(), t.order.GetManifestOf()
	jobs, err := results.CountCommitted(io.TeeReader(text, io.MultiWriter(spool, hasher)), task)
	if err != nil {
		return err
	}
	size, err := spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	file := destination.File{
		File: parcel.File{Name: results.ManifestName, Size: size, Hash: parcel.Hash(hasher.Sum(nil))},
		Open: func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(spool, 0, size)), nil },
	}
	removed := map[uint32]bool{}
	if err := results.EachJob(io.NewSectionReader(spool, 0, size), func(job results.Job) error {
		if t.moved(); job.Removed() {
			removed[job.Job] = true
		}
		return ctx.Err()
	}); err != nil {
		return err
	}
	t.removed = new(uint32(len(removed)))
	if t.order.GetRetried() {
		if err := t.checkListed(ctx, io.NewSectionReader(spool, 0, size)); err != nil {
			return err
		}
	}
	if err = t.folder.Put(ctx, file, false); errors.Is(err, destination.ErrTaken) {
		if stands, lacks, err := t.stillStands(ctx, jobs, removed); err != nil {
			return err
		} else if stands {
			*t.removed = uint32(lacks)
			return t.folder.Tidy(ctx)
		}
		err = t.folder.Replace(ctx, file, func() error { return t.checkOlder(ctx, jobs) })
	}
	if err != nil {
		return err
	}
	if err := errors.Join(t.folder.Tidy(ctx), t.folder.Flush(file.Name)); err != nil {
		return err
	}
	if err := t.folder.Check(ctx, file.File); err != nil {
		return fmt.Errorf("the manifest did not stay as it was written: %s", err.Error()) // which the next try mends
	}
	return nil
}

var errLost = errors.New("since it was delivered: export the task there again")

// checkListed fails if the folder lacks a file of a manifest. A retry may come long after the other jobs, and after a purge.
func (t *trip) checkListed(ctx context.Context, manifest io.Reader) error {
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(objectsAtOnce)
	err := results.EachJob(manifest, func(job results.Job) error {
		for _, f := range job.Files {
			looks.Go(func() error {
				name := results.JobFolder(job.Job) + "/" + f.Name
				_, err := t.folder.Size(ctx, name)
				if t.moved(); errors.Is(err, fs.ErrNotExist) && !t.folder.IsSpread() {
					return fmt.Errorf("the folder has lost %s %w", name, errLost)
				}
				return err
			})
		}
		return ctx.Err()
	})
	return cmp.Or(looks.Wait(), err)
}

// checkOlder refuses unless the manifest in the folder is the task's own, from before it had so many committed jobs.
func (t *trip) checkOlder(ctx context.Context, jobs int) error {
	had, err := t.countCommitted(ctx, t.order.GetManifestOf())
	if err == nil && (had < 0 || had > jobs || had == jobs && !t.order.GetRetried() && *t.removed == 0) {
		return fmt.Errorf("a different %s is there, and %w", results.ManifestName, destination.ErrTaken)
	}
	return err
}

// stillStands reports whether the folder's manifest is the task's own from before some jobs' outputs were removed from the grid, and their
// files are still as it lists them. It then says more than a new one could. lacks counts the removed jobs that it does not list either.
func (t *trip) stillStands(ctx context.Context, jobs int, removed map[uint32]bool) (stands bool, lacks int, err error) {
	if had, err := t.countCommitted(ctx, t.order.GetManifestOf()); had != jobs || err != nil {
		return false, 0, err
	}
	text, _, err := t.folder.Read(ctx, results.ManifestName, 0)
	if err != nil {
		return false, 0, err
	}
	defer text.Close()
	lacks = len(removed)
	var files []parcel.File
	err = results.EachJob(text, func(job results.Job) error {
		if removed[job.Job] && !job.Removed() {
			lacks--
			for _, f := range job.Files {
				hash, _ := hex.DecodeString(f.BLAKE3) // a bad one fits no file
				files = append(files, parcel.File{Name: results.JobFolder(job.Job) + "/" + f.Name, Size: f.Size, Hash: parcel.HashFrom(hash)})
			}
		}
		return nil
	})
	for i := 0; i < len(files) && err == nil; i++ {
		err = t.folder.Check(ctx, files[i])
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, destination.ErrTaken) {
		return false, 0, nil
	}
	return err == nil && 0 <= lacks && lacks < len(removed), lacks, err
}

// checkFinished fails for a copy of the folder that was made before its delivery was completed. One that its owner has emptied passes.
func (t *trip) checkFinished(ctx context.Context) error {
	want := t.order.GetFinished()
	had, err := t.countCommitted(ctx, want.GetTask())
	if errors.Is(err, fs.ErrNotExist) {
		var found string
		if found, err = t.folder.Find(ctx, isShown); found != "" {
			return fmt.Errorf("it has %s, and no %s", found, results.ManifestName)
		}
	} else if err == nil && had < int(want.GetCommitted()) {
		return fmt.Errorf("its %s is not the last", results.ManifestName)
	}
	return err
}

func (t *trip) countCommitted(ctx context.Context, task uint64) (int, error) {
	text, _, err := t.folder.Read(ctx, results.ManifestName, 0)
	if err != nil {
		return 0, err
	}
	defer text.Close()
	return results.CountCommitted(text, task)
}
