package destination

import (
	"context"
	"crypto/rand"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A folderMover is a backend that can give a whole folder its name at once. That takes half the requests of a move for each file,
// and no file system lets it replace a folder that has anything in it, even behind a server that would replace a file.
type folderMover interface {
	// canMove reports whether nothing has a folder's name yet, and the files of these names can get theirs with it.
	canMove(ctx context.Context, folder string, names []string) bool
	// stage writes and verifies a file as its part.
	stage(ctx context.Context, w write) error
	moveFolder(ctx context.Context, from, to string) error
	// confirm makes sure that a file is found under its name.
	confirm(ctx context.Context, w write) error
	removeAll(ctx context.Context, folder string) error
}

// PutAll is Put for all the files of one subfolder, so many at a time. Their names start with the subfolder's.
func (f *Folder) PutAll(ctx context.Context, subfolder string, files []File, readBack bool, atOnce int) error {
	each := func(do func(File) error) error {
		var group errgroup.Group
		group.SetLimit(atOnce)
		for _, file := range files {
			group.Go(func() error { defer f.moved(); return do(file) })
		}
		return group.Wait()
	}
	moved, err := f.putTogether(ctx, subfolder, files, each)
	switch {
	case err != nil || moved && !readBack:
		return err
	case moved:
		return each(func(file File) error { return f.Check(ctx, file.File) })
	}
	return each(func(file File) error { return f.Put(ctx, file, readBack) })
}

func (f *Folder) putTogether(ctx context.Context, subfolder string, files []File, each func(func(File) error) error) (moved bool, err error) {
	target, parts := path.Join(f.path, subfolder), path.Join(f.path, partsFolder, rand.Text())
	names, size := make([]string, len(files)), int64(0)
	for i, file := range files {
		size += file.Size
		if names[i], err = f.locate(file.Name); err != nil {
			return false, err
		}
	}
	mover, able := f.backend.(folderMover)
	if !able || len(files) == 0 || !mover.canMove(ctx, target, names) {
		return false, nil
	}
	writeOf := func(file File) write {
		return write{File: file, in: f, name: f.path + "/" + file.Name, part: parts + strings.TrimPrefix(file.Name, subfolder)}
	}
	err = each(func(file File) error { return mover.stage(ctx, writeOf(file)) })
	if err == nil {
		if f.settleNow(ctx, target, size, func() error { return mover.moveFolder(ctx, parts, target) }) == nil { // Tidy may have taken some before that
			return each(func(file File) error { return mover.confirm(ctx, writeOf(file)) }) == nil, nil
		}
		if aside := parts + "-"; mover.moveFolder(ctx, parts, aside) == nil { // or the first move may yet come, and take the deleting with it
			parts = aside
		}
	}
	cleanUp(ctx, func(ctx context.Context) error { return mover.removeAll(ctx, parts) })
	return false, err
}

// cleanUp removes what a failed write has left, even if ctx has ended. If it cannot, Tidy does.
func cleanUp(ctx context.Context, remove func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	_ = remove(ctx)
}
