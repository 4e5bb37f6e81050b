package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/results"
)

var errUnclaimed = errors.New("the folder's " + results.MarkName + " is not seen from here, as if it had been removed, its disk were not mounted or its server were away")

// checkMark keeps a task out of another's folder. The mark is made once, so it also shows that this store sees the same storage as the others.
func (t *trip) checkMark(ctx context.Context) (err error) {
	mark := destination.Small(results.MarkName, []byte(t.order.GetOwner()))
	if err = t.folder.Check(ctx, mark.File); errors.Is(err, fs.ErrNotExist) && t.order.GetClaim() {
		if err = t.checkFree(ctx); err == nil {
			err = t.folder.Put(ctx, mark, false)
		}
	}
	if err == nil && t.order.GetClaim() {
		t.storage.MarkTop(ctx)
		err = t.folder.Flush(mark.Name)
	}
	switch {
	case err == nil:
		t.rememberServer(t.order.GetDestination())
	case errors.Is(err, destination.ErrTaken) && t.isAnothers(ctx):
		return fmt.Errorf("the folder is not this task's: %w", err)
	case errors.Is(err, destination.ErrTaken):
		return fmt.Errorf("something else is given for the folder's %s, such as a login page", mark.Name)
	case errors.Is(err, fs.ErrNotExist) && !t.order.GetClaim():
		return errUnclaimed
	}
	return err
}

// checkFree refuses to begin a folder under an empty mount point or within or around a task's folder, or one with files that would pass for the task's.
func (t *trip) checkFree(ctx context.Context) error {
	if top := t.order.GetDestination().GetUrl(); t.order.GetTopMarked() && path.IsAbs(top) {
		if err := t.checkTop(t.order.GetDestination()); err != nil {
			return err
		} else if err := t.checkMounts(top); err != nil {
			return err
		}
	} else if t.order.GetDoubts() {
		if err := t.doubtServer(ctx); err != nil {
			return err
		}
	}
	if err := t.checkAbove(ctx); err != nil && (!errors.Is(err, errNested) || !t.hadFolder(ctx)) {
		return err
	}
	empty := true
	found, err := t.folder.Find(ctx, func(entry string) bool { empty = false; return isShown(entry) })
	if found == "" && err == nil && !empty {
		if err = t.checkBelow(ctx); errors.Is(err, errNested) && t.hadFolder(ctx) {
			return nil
		}
	}
	if found == "" {
		return err
	}
	mark, _, err := t.folder.Read(ctx, results.MarkName, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the folder already holds %q, which is never overwritten and %w", found, errForeign)
	} else if err != nil {
		return err
	}
	return mark.Close() // it has been claimed meanwhile
}

// checkAbove looks for a task's mark in each folder above this one. An XRootD cluster takes seconds to miss a file, so it asks for all at once.
func (t *trip) checkAbove(ctx context.Context) error {
	var looks errgroup.Group
	for above := path.Dir(t.order.GetFolder()); above != "."; above = path.Dir(above) {
		looks.Go(func() error {
			switch mark, err := readMark(ctx, t.storage.In(above, t.moved)); {
			case results.IsMark(mark):
				return fmt.Errorf("the folder lies within /%s, which holds a task already: %w", above, errNested)
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission): // where the stores may not read, they have not delivered
				return nil
			default:
				return err
			}
		})
	}
	return looks.Wait()
}

// checkBelow looks for a task's mark in each folder below this one, a level at a time.
func (t *trip) checkBelow(ctx context.Context) error {
	const mostFolders, atOnce = 1000, 32
	for level, seen := []string{t.order.GetFolder()}, 0; len(level) > 0; {
		if seen += len(level); seen > mostFolders {
			return fmt.Errorf("the folder has more than %d others within it, which are too many to search for another task's: %w", mostFolders, errNested)
		}
		below := make([][]string, len(level))
		var looks errgroup.Group
		looks.SetLimit(atOnce)
		for i, folder := range level {
			looks.Go(func() (err error) {
				below[i], err = t.lookBelow(ctx, t.storage.In(folder, t.moved), folder)
				return err
			})
		}
		if err := looks.Wait(); err != nil {
			return err
		}
		level = slices.Concat(below...)
	}
	return nil
}

// lookBelow returns the folders within one, unless that is another task's.
func (t *trip) lookBelow(ctx context.Context, f *destination.Folder, folder string) (within []string, _ error) {
	entries, err := f.List(ctx)
	if t.moved(); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // where the stores may not read, they have not delivered
		return nil, nil
	}
	for _, entry := range entries {
		if entry == results.MarkName && folder != t.order.GetFolder() {
			return nil, fmt.Errorf("the folder has /%s within it, which holds a task already: %w", folder, errNested)
		} else if name, isFolder := strings.CutSuffix(entry, "/"); isFolder && !strings.HasPrefix(name, ".tess-") {
			within = append(within, folder+"/"+name)
		}
	}
	return within, err
}

// hadFolder reports whether the folder was the task's at a former url. It then stays so, or its only copies could not follow a move.
func (t *trip) hadFolder(ctx context.Context) bool {
	return slices.ContainsFunc(t.node.Directory().Addresses(t.order.GetDestination().GetName(), t.node.Name), func(cfg *api.Destination) bool {
		d, err := t.destination(cfg)
		if err != nil {
			return false
		}
		mark, err := readMark(ctx, d.In(t.order.GetFolder(), t.moved))
		return err == nil && mark == t.order.GetOwner()
	})
}

var errNested = errors.New("choose a folder beside that one")

func readMark(ctx context.Context, f *destination.Folder) (string, error) {
	text, err := readFrom(ctx, f, results.MarkName, func(r io.Reader) ([]byte, error) { return io.ReadAll(io.LimitReader(r, 1<<10)) })
	return string(text), err
}

// isShown reports whether an entry of a task's folder is a job's folder or the manifest.
func isShown(entry string) bool { return results.Owns(entry) && !strings.HasPrefix(entry, ".") }

// isAnothers reports whether the folder has some task's mark, or is no folder.
func (t *trip) isAnothers(ctx context.Context) bool {
	mark, err := readMark(ctx, t.folder)
	return errors.Is(err, destination.ErrTaken) || err == nil && results.IsMark(mark) && mark != t.order.GetOwner()
}
