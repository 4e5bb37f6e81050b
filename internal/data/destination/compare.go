package destination

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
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
		wanted, _ := original.backend.list(ctx, path.Join(original.path, folders[i]))
		names, err := f.backend.list(ctx, path.Join(f.path, folders[i]))
		if f.moved(); err != nil && !errors.Is(err, fs.ErrNotExist) || f.IsSpread() { // not all storage can be listed
			return ctx.Err()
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

// CheckCount fails if a subfolder has fewer entries than some. It passes over storage that cannot be listed whole.
func (f *Folder) CheckCount(ctx context.Context, subfolder string, least int) error {
	names, err := f.backend.list(ctx, path.Join(f.path, subfolder))
	if unlessGone(err) == nil && !f.IsSpread() && len(names) < least {
		return fmt.Errorf("it has %d of the %d files of %s", len(names), least, subfolder)
	}
	return ctx.Err()
}

// Size fails with fs.ErrNotExist for a file that is not there.
func (f *Folder) Size(ctx context.Context, name string) (int64, error) {
	r, size, err := f.Read(ctx, name, 0)
	if err != nil {
		return 0, err
	}
	return size, r.Close()
}
