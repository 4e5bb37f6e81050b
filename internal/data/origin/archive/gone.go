package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// A folder whose files were deleted lists like the mount point of a disk that is away. But it is still the inode, on the device,
// that held them, and a mount point is not. So the origin remembers the folders that it has seen files in.

// A holder is a folder of one volume, when it had a file under it.
type holder struct{ volume, folder, id string }

// topOfDisk ends the id of a folder that is on another device than the one above it.
const topOfDisk = " top"

// An identifier is a volume that may know its folders' devices and inodes.
type identifier interface {
	// identify returns "" if it does not.
	identify(ctx context.Context, folder string) string
}

// holders is where they are remembered, or "". Nothing is synced, since one that is lost only makes a read wait.
type holders string

func (hs holders) file(h holder) string {
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", h.volume, h.folder))
	return filepath.Join(string(hs), fmt.Sprintf("%x/%x", name[:1], name[1:16]))
}

// id returns the one that a folder had, or "".
func (hs holders) id(h holder) string {
	if hs == "" {
		return ""
	}
	id, _ := os.ReadFile(hs.file(h))
	return string(id)
}

func (hs holders) has(h holder) bool { return h.id != "" && hs.id(h) == h.id }

// diskBetween returns the mount point of a disk that a name has been on, below a folder, or "".
// Automounters and ZFS take a mount point away with its disk, so that the folder above says nothing of its files.
func (hs holders) diskBetween(v volume, folder, name string) string {
	for ; name != folder; name = path.Dir(name) {
		if strings.HasSuffix(hs.id(holder{volume: v.String(), folder: name}), topOfDisk) {
			return name
		}
	}
	return ""
}

func (hs holders) add(h holder) {
	if hs != "" && h.id != "" && !hs.has(h) && os.MkdirAll(filepath.Dir(hs.file(h)), 0o700) == nil {
		_ = os.WriteFile(hs.file(h), []byte(h.id), 0o600)
	}
}

// Gone reports whether a file that the archive has had, and whose absence is ErrUnproven, was deleted all the same.
// That is proof enough to do without this copy, though not to fail a job or to shorten a dataset.
func Gone(ctx context.Context, a Archive, name string) bool {
	g, ok := a.(*guarded)
	if !ok {
		return false
	}
	volumes, err := g.volumes(ctx, name, false)
	if err == nil {
		err = each(volumes, func(_ int, v volume) error {
			err := g.lacks(ctx, v, name)
			if empty, ok := errors.AsType[emptyFolder](err); ok && g.emptied(ctx, v, empty.name) {
				return nil
			}
			return err
		})
	}
	d, plain := g.backend.(webDAV)
	return err == nil || plain && errors.Is(err, errUnlisted) && g.purged(ctx, d, name)
}

// emptied reports whether a folder is empty, and the very one that had files. It looks twice, since a disk may come or go meanwhile.
func (g *guarded) emptied(ctx context.Context, v volume, folder string) bool {
	same := func() bool {
		ids, ok := v.(identifier)
		return ok && g.holders.has(holder{v.String(), folder, ids.identify(ctx, folder)})
	}
	if !same() {
		return false
	}
	entries, err := v.entries(ctx, folder)
	return err == nil && len(entries) == 0 && same()
}

// purged is absent for a server without listings: it denies the file, and each folder above it up to one from which it still serves another.
// A mount point is a folder, which it would admit to.
func (g *guarded) purged(ctx context.Context, d webDAV, name string) bool {
	for child := name; child != "."; child = path.Dir(child) {
		if !d.denies(ctx, child) {
			return false
		}
		if g.servesAny(ctx, g.served.beside(child)) {
			return true
		}
	}
	return false
}

// denies does not take the "not found" that follows a redirect to a folder's own URL.
func (d webDAV) denies(ctx context.Context, name string) bool {
	resp, err := d.do(ctx, http.MethodHead, d.url(name), nil, nil)
	return err == nil && resp.Body.Close() == nil && !strings.HasSuffix(resp.Request.URL.Path, "/") && (resp.StatusCode == http.StatusNotFound || resp.StatusCode == http.StatusGone)
}
