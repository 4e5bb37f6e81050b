package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A disk that is not mounted, and a manager that has not heard from a server, say "not found" of files that exist.
// So a path is missing only if, on every volume that could hold it, the nearest folder above it has other entries.
// If that is not its own folder, the answer is a NoFolder.

// A volume is one tree of folders: a directory, a bucket, a server, or one data server of a cluster.
type volume interface {
	fmt.Stringer
	// entries returns the names in a folder, even of those that cannot be opened.
	// Its error is ErrMissing if there is no such folder, and errNotFolder if a file has that name.
	entries(ctx context.Context, folder string) (map[string]bool, error)
}

var (
	errNotFolder = errors.New("not a folder")
	errUnlisted  = errors.New("cannot list folders")
)

// A backend is one kind of archive. Its ErrMissing is only what it was told.
type backend interface {
	Archive
	// volumes returns those that could hold a file of that name, or with below any file under it.
	volumes(ctx context.Context, name string, below bool) ([]volume, error)
}

// proofLife is how long a folder's entries serve as proof, so that many missing names cost one listing.
const proofLife = time.Second

// guarded is the Archive that callers get, whatever its kind.
type guarded struct {
	backend
	remote bool
	served witnesses

	mu     sync.Mutex
	recent map[[2]string]seenFolder // by volume and folder
}

type seenFolder struct {
	entries map[string]bool
	at      time.Time
}

func guard(b backend, remote bool) *guarded {
	return &guarded{backend: b, remote: remote, recent: map[[2]string]seenFolder{}}
}

// confine refuses a name that leaves the archive on a server that takes "\" for "/", as SeaweedFS does.
func (g *guarded) confine(name string) error {
	if g.remote && strings.Contains("/"+strings.ReplaceAll(name, `\`, "/")+"/", "/../") {
		return fmt.Errorf("%q %w: it leaves the archive, on a server that takes a backslash for a slash", name, ErrInvalid)
	}
	return nil
}

func (g *guarded) List(ctx context.Context, name string, found func(Entry) error) error {
	if err := g.confine(name); err != nil {
		return err
	}
	var begun atomic.Bool
	err := g.backend.List(ctx, name, func(e Entry) error {
		if begun.Store(true); !e.EmptyFolder {
			g.served.add(e.Path)
		}
		return found(e)
	})
	if errors.Is(err, ErrMissing) {
		return g.prove(ctx, name, true)
	}
	if denied := errors.Is(err, errDenied) || errors.Is(err, errForbidden); denied && !begun.Load() && !errors.As(err, new(Closed)) {
		return fmt.Errorf("%w: %w", Closed{name}, err) // a server does not say which folder on the way is closed
	}
	return err
}

func (g *guarded) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, int64, error) {
	if err := g.confine(name); err != nil {
		return nil, 0, err
	}
	r, size, err := g.backend.Read(ctx, name, offset, length)
	if err == nil {
		g.served.add(name)
	}
	if !errors.Is(err, ErrMissing) {
		return r, size, err
	}
	err = g.prove(ctx, name, false)
	if errors.Is(err, errUnlisted) {
		if child, neighbours := g.served.nearest(name); g.servesAny(ctx, neighbours) {
			err = missingFrom(name, child)
		}
	}
	return nil, 0, err
}

func (g *guarded) Adler32(ctx context.Context, name string) (*uint32, error) {
	if errors.Is(g.confine(name), ErrInvalid) { // as a read will say
		return nil, nil
	}
	return g.backend.Adler32(ctx, name)
}

// servesAny is the proof that a server without listings can give: it still serves a file that lies nearby.
func (g *guarded) servesAny(ctx context.Context, neighbours []string) bool {
	for _, neighbour := range neighbours {
		if r, _, err := g.backend.Read(ctx, neighbour, 0, 0); err == nil {
			return r.Close() == nil
		}
	}
	return false
}

// missingFrom is the error for a name of which child is the topmost part that is not there.
func missingFrom(name, child string) error {
	if child != name {
		return NoFolder{name, child}
	}
	return missing(name)
}

// prove returns ErrMissing for a name that the backend did not find, or says why that is not certain.
func (g *guarded) prove(ctx context.Context, name string, below bool) error {
	volumes, err := g.volumes(ctx, name, below)
	if err != nil {
		return err
	}
	lacked := make([]string, len(volumes))
	err = each(volumes, func(i int, v volume) (err error) {
		lacked[i], err = g.lacks(ctx, v, name)
		return err
	})
	if err != nil {
		return err
	} else if bucket, ok := g.backend.(s3); ok { // which has neither folders nor mount points
		return cmp.Or(bucket.checkUnlisted(ctx, name), missing(name))
	}
	return missingFrom(name, slices.Min(append(lacked, name)))
}

// lacks is absent, but takes a folder's word from a moment ago. It returns the topmost part of the name that is not there.
func (g *guarded) lacks(ctx context.Context, v volume, name string) (lacked string, _ error) {
	err := absent(v, name, func(folder, child string) (map[string]bool, error) {
		lacked = path.Join(folder, child)
		key := [2]string{v.String(), folder}
		g.mu.Lock()
		maps.DeleteFunc(g.recent, func(_ [2]string, f seenFolder) bool { return time.Since(f.at) > proofLife })
		seen := g.recent[key].entries
		g.mu.Unlock()
		if len(seen) > 0 && !seen[child] {
			return seen, nil
		}
		entries, err := v.entries(ctx, folder)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.recent[key] = seenFolder{entries, time.Now()}
		return entries, err
	})
	return lacked, err
}

// absent returns nil only if the volume's folders show that it has nothing of that name.
func absent(v volume, name string, entriesOf func(folder, child string) (map[string]bool, error)) error {
	for child := name; ; child = path.Dir(child) {
		folder := path.Dir(child)
		entries, err := entriesOf(folder, path.Base(child))
		switch {
		case errors.Is(err, ErrMissing) && folder != ".":
			continue
		case errors.Is(err, errNotFolder):
			return nil
		case errors.Is(err, ErrMissing):
			return unproven(name, "%s lacks the archive's root, or %w; is it mounted?", v, errUnlisted)
		case errors.Is(err, errUnlisted):
			return unproven(name, "%s %w", v, errUnlisted)
		case errors.Is(err, ErrInvalid), errors.Is(err, errDenied):
			return unproven(name, "%s", err.Error())
		case err != nil:
			return err
		case len(entries) == 0 && folder == ".":
			return unproven(name, "the archive is empty on %s; is it mounted? If it is meant to be empty, make a folder in it", v)
		case len(entries) == 0:
			return unproven(name, "the folder %q is empty on %s; is it mounted?", folder, v)
		case entries[path.Base(child)] || child == ".":
			return unproven(name, "%s has an entry %q, which is a broken link, or is out of reach for now", v, child)
		}
		return nil
	}
}

func unproven(name, format string, args ...any) error {
	return fmt.Errorf("%q %w: %w", name, ErrUnproven, fmt.Errorf(format, args...))
}

// witnesses are the files that were served last.
type witnesses struct {
	mu    sync.Mutex
	names [256]string
	next  int
}

func (w *witnesses) add(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, known := range w.names {
		if known == name {
			return
		}
	}
	w.names[w.next], w.next = name, (w.next+1)%len(w.names)
}

// nearest returns a few others, from the nearest folder above name that has any, and the entry of that folder that leads to name.
func (w *witnesses) nearest(name string) (child string, near []string) {
	for child = name; child != "."; child = path.Dir(child) {
		if near = w.beside(child); len(near) > 0 {
			break
		}
	}
	return child, near
}

// beside returns a few that are under the folder of a name, and not under the name.
func (w *witnesses) beside(name string) (near []string) {
	const most = 8
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, other := range w.names {
		if other != "" && !within(other, name) && within(other, path.Dir(name)) && len(near) < most {
			near = append(near, other)
		}
	}
	return near
}

// within reports whether a name is a folder's own, or lies under it.
func within(name, folder string) bool {
	return folder == "." || strings.HasPrefix(name+"/", strings.TrimSuffix(folder, "/")+"/")
}
