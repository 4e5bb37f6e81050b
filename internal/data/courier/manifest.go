package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/blake3"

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
	if err = t.folder.Put(ctx, file, false); errors.Is(err, destination.ErrTaken) {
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

// checkOlder refuses unless the manifest in the folder is the task's own, from before it had so many committed jobs.
func (t *trip) checkOlder(ctx context.Context, jobs int) error {
	text, _, err := t.folder.Read(ctx, results.ManifestName, 0)
	if err != nil {
		return err
	}
	defer text.Close()
	had, err := results.CountCommitted(text, t.order.GetManifestOf())
	if err == nil && (had < 0 || had > jobs || had == jobs && !t.order.GetRetried()) {
		return fmt.Errorf("a different %s is there, and %w", results.ManifestName, destination.ErrTaken)
	}
	return err
}
