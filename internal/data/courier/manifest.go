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

// putManifest ends a delivery. A manifest is never replaced, so a late or repeated order can only add one that was once true.
// The first of a task that is done gets the plain name. Any other is named by its committed jobs, which only grow in number.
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
	text = io.NewSectionReader(spool, 0, size)
	listed, removed := map[uint32]parcel.Hash{}, map[uint32]bool{}
	if err := results.EachJob(text, func(job results.Job) error {
		if t.moved(); job.Removed() {
			removed[job.Job] = true
		} else if job.Files != nil {
			listed[job.Job] = digest(job)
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
	if !t.order.GetInterim() {
		err = t.addManifest(ctx, file, jobs, listed, removed)
	}
	if file.Name = results.NumberedManifest(jobs); t.order.GetInterim() || errors.Is(err, errOlder) {
		err = t.addManifest(ctx, file, jobs, listed, removed)
	}
	if err != nil {
		return err
	}
	return t.folder.Tidy(ctx)
}

var errOlder = fmt.Errorf("an earlier manifest has that name, and %w", destination.ErrTaken)

// addManifest accepts another manifest under the name, if that lists the same files for every job that still has any. One from before some
// jobs were removed from the grid says more than this one can, and those jobs are not lacking if their files are still as it lists them.
func (t *trip) addManifest(ctx context.Context, file destination.File, jobs int, listed map[uint32]parcel.Hash, removed map[uint32]bool) error {
	taken := t.folder.Put(ctx, file, true)
	if taken == nil {
		return t.folder.Flush(file.Name)
	} else if !errors.Is(taken, destination.ErrTaken) {
		return taken
	}
	had, err := readFrom(ctx, t.folder, file.Name, func(text io.Reader) (int, error) { return results.CountCommitted(text, t.order.GetManifestOf()) })
	if err != nil {
		return err
	} else if had < 0 {
		return taken
	} else if had < jobs {
		return errOlder
	}
	var kept []results.Job
	same, err := readFrom(ctx, t.folder, file.Name, func(text io.Reader) (same int, _ error) {
		err := results.EachJob(text, func(job results.Job) error {
			if t.moved(); removed[job.Job] && !job.Removed() {
				kept = append(kept, job)
			} else if listed[job.Job] == digest(job) {
				same++
			}
			return ctx.Err()
		})
		return same, err
	})
	if err != nil || same < len(listed) {
		return cmp.Or(err, taken)
	}
	for _, job := range kept {
		if err := t.checkFiles(ctx, job); err == nil {
			*t.removed--
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, destination.ErrTaken) {
			return err
		}
	}
	return t.folder.Flush(file.Name)
}

func digest(job results.Job) parcel.Hash { return blake3.Sum256(fmt.Appendf(nil, "%#v", job.Files)) }

func (t *trip) checkFiles(ctx context.Context, job results.Job) error {
	for _, f := range job.Files {
		hash, _ := hex.DecodeString(f.BLAKE3) // a bad one fits no file
		if err := t.folder.Check(ctx, parcel.File{Name: results.JobFolder(job.Job) + "/" + f.Name, Size: f.Size, Hash: parcel.HashFrom(hash)}); err != nil {
			return err
		}
	}
	return nil
}

func readFrom[T any](ctx context.Context, f *destination.Folder, name string, read func(io.Reader) (T, error)) (none T, _ error) {
	r, _, err := f.Read(ctx, name, 0)
	if err != nil {
		return none, err
	}
	defer r.Close()
	return read(r)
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
