package destination

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"
)

// A comparison lists leastCompared folders, and more for compareFor.
const (
	leastCompared = 32
	compareFor    = time.Second
)

// CheckCopy fails if the folder lacks a name that the original has, or its file called last has another size.
// It looks only so far, and passes over what the original does not show.
func (f *Folder) CheckCopy(ctx context.Context, original *Folder, last string) error {
	if size, err := original.Size(ctx, last); err == nil {
		if got, err := f.Size(ctx, last); err != nil || got != size {
			return fmt.Errorf("its %s differs", last)
		}
	}
	began, folders := time.Now(), []string{""}
	for i := 0; i < len(folders) && (i < leastCompared || time.Since(began) < compareFor); i++ {
		wanted, err := original.backend.list(ctx, path.Join(original.path, folders[i]))
		if refusesListings(err) || errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil && !errors.Is(err, errLongListing) {
			return fmt.Errorf("the old folder cannot be compared with it: %s", err.Error())
		}
		names, err := f.backend.list(ctx, path.Join(f.path, folders[i]))
		if f.moved(); refusesListings(err) || f.IsSpread() {
			return ctx.Err()
		} else if errors.Is(err, errLongListing) {
			names = wanted // its subfolders are still compared
		} else if unlessGone(err) != nil {
			return err
		}
		has := map[string]bool{}
		for _, name := range names {
			has[name] = true
		}
		for _, name := range wanted {
			switch {
			case name == partsFolder+"/":
			case strings.HasSuffix(name, "/"): // S3 has none that is empty
				folders = append(folders, folders[i]+name)
			case !has[name]:
				return fmt.Errorf("it lacks %s", folders[i]+name)
			}
		}
	}
	return nil
}

// Sample returns some names of a subfolder, evenly spread, and fails if it has fewer than least. It does not count on storage that cannot be listed whole.
func (f *Folder) Sample(ctx context.Context, subfolder string, least int) ([]string, error) {
	names, err := f.backend.list(ctx, path.Join(f.path, subfolder))
	switch {
	case refusesListings(err) || errors.Is(err, errLongListing) || f.IsSpread():
	case unlessGone(err) != nil:
		return nil, err
	case len(names) < least:
		return nil, fmt.Errorf("it has %d of the %d files of %s", len(names), least, subfolder)
	}
	slices.Sort(names)
	some := make([]string, min(len(names), leastCompared))
	for i := range some {
		some[i] = names[len(names)-1-i*len(names)/len(some)] // a copy that was cut short lacks the last
	}
	return some, ctx.Err()
}

// Size fails with fs.ErrNotExist for a file that is not there.
func (f *Folder) Size(ctx context.Context, name string) (int64, error) {
	r, size, err := f.Read(ctx, name, 0)
	if err != nil {
		return 0, err
	}
	return size, r.Close()
}
