// Package archive reads a collaboration's files where they lie: in a directory,
// or on an HTTP, WebDAV or S3 server. It never writes to them.
package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/data/remote"
)

// An error that is not ErrMissing or ErrInvalid may pass, so the caller tries again later.
var (
	// ErrMissing says that the archive has been shown to have no such file.
	ErrMissing = errors.New("not in the archive")
	// ErrUnproven says that a path was not found, or not all of it, where a fault would look the same.
	ErrUnproven = errors.New("may have files that cannot be seen")
	// ErrInvalid says that a path leaves the archive, or names something that cannot be served.
	ErrInvalid = errors.New("cannot be served")
	// errDenied says nothing of a file: a credential may have lapsed, which is the operator's to mend while jobs wait.
	errDenied = errors.New("is closed to the origin")
)

// Closed is an errDenied that says which file or folder is closed.
type Closed struct{ Path string }

func (c Closed) Error() string { return fmt.Sprintf("%q %v", c.Path, errDenied) }
func (Closed) Unwrap() error   { return errDenied }

// NoFolder is an ErrMissing of a path whose folder is not there either, on at least one data server. A disk that leaves with its mount point,
// as under autofs or ZFS, answers just so. Whoever has seen a file there must not take that for proof.
type NoFolder struct {
	Path   string
	Folder string // the topmost that is not there
}

func (e NoFolder) Error() string { return missing(e.Path).Error() }

// Unwrap returns ErrMissing.
func (NoFolder) Unwrap() error { return ErrMissing }

// A Source gives the bytes of files.
type Source interface {
	// Read returns length bytes of a file from offset, and the size that the file has now.
	// The reader ends early if the file does.
	Read(ctx context.Context, path string, offset, length int64) (r io.ReadCloser, size int64, err error)
}

// Archive is safe for concurrent use. Its paths are those that Clean returns.
type Archive interface {
	Source
	// List calls found for the file at path, or for each file and empty folder under it.
	List(ctx context.Context, path string, found func(Entry) error) error
	// Adler32 returns the archive's own checksum of a file, or nil if it keeps none.
	Adler32(ctx context.Context, path string) (*uint32, error)
}

// Entry is a file in a listing. It is the same whether the file is listed alone or in its folder.
type Entry struct {
	Path        string
	EmptyFolder bool   // and no file
	EmptyOn     string // the data server on which it is empty, in a cluster
	Ordinary    bool   // another has entries in it, and it is not the top of what this one exports
	Size        int64
	// Stamp and Mark change when the file is replaced, and each is 0 if the archive does not tell. Stamp is of
	// its times or tag, and Mark of its inode and of its other copies. Catalogues keep both, so neither can be redefined.
	Stamp, Mark uint64
	// Numbers are the inodes' alone, if Mark rests on more than that. They go by data server, or by "" outside a cluster.
	Numbers map[string]uint64
	// Weak says that they rest on the size and the date alone, which another file can be given.
	Weak bool
	// Settle is how long the file could still be written without a change to them, since clocks tick.
	Settle time.Duration
	// Inode is the same for all paths that lead to one file, or 0. Linked says that this one is known to pass a symlink.
	Inode  uint64
	Linked bool
	// Copies are the servers that each hold the file.
	Copies []Source
	// OtherInodes has the Inode of each copy but the first.
	OtherInodes []uint64
}

// Same reports whether two listings of a path show no change.
func (e Entry) Same(other Entry) bool {
	return e.Size == other.Size && e.Stamp == other.Stamp && e.Mark == other.Mark
}

// settle is Entry.Settle for a file that was changed at some time by another machine's clock.
func settle(changed time.Time, tick time.Duration) time.Duration {
	const skew = 5 * time.Minute
	if time.Since(changed) > skew {
		return 0
	}
	return tick + tick/16
}

func stamp(marks ...string) uint64 {
	all := strings.Join(marks, "")
	if all == "" {
		return 0
	}
	h := fnv.New64a()
	if strings.ContainsFunc(all, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		fmt.Fprintf(h, "%q", marks)
	} else { // the same, and much faster
		h.Write([]byte(`["` + strings.Join(marks, `" "`) + `"]`))
	}
	return max(h.Sum64(), 1)
}

// Config says where an archive is.
type Config struct {
	// Location is a directory, or an http, https, s3+http or s3+https URL.
	Location string
	// Roster names the file in which an XRootD cluster's data servers are remembered.
	Roster string
	remote.Access
}

// Remote reports whether the archive is reached by a URL.
func (c Config) Remote() bool { return strings.Contains(c.Location, "://") }

// Open checks the configuration. It does not need a server to be up.
func Open(cfg Config) (Archive, error) {
	b, err := openBackend(cfg)
	if err != nil {
		return nil, err
	}
	return guard(b, cfg.Remote()), nil
}

func openBackend(cfg Config) (backend, error) {
	if !cfg.Remote() && cfg.Cert+cfg.OAuth != "" {
		return nil, errors.New("an archive that is a folder takes no certificate or OAuth client")
	} else if !cfg.Remote() {
		return openDirectory(cfg.Location)
	}
	base, err := url.Parse(cfg.Location)
	if err != nil || base.Host == "" || base.User != nil {
		return nil, errors.New("the archive's URL must be of the form SCHEME://HOST/PATH, with no password in it")
	}
	switch base.Scheme {
	case "http", "https":
		return openWebDAV(base, cfg)
	case "s3+http", "s3+https":
		return openS3(base, cfg)
	default:
		return nil, fmt.Errorf("an archive cannot be reached by %s://; use a directory, http(s)://HOST/PATH (XRootD speaks it too) or s3+https://HOST/BUCKET/PREFIX", base.Scheme)
	}
}

// Clean turns a path as a user types it into the archive's name for it. The root is ".".
func Clean(name string) (string, error) {
	cleaned := path.Clean(name)
	switch {
	case path.IsAbs(cleaned):
		return "", fmt.Errorf("%q %w: it leaves the archive, whose paths are relative to its root", name, ErrInvalid)
	case cleaned == ".." || strings.HasPrefix(cleaned, "../"):
		return "", fmt.Errorf("%q %w: it leaves the archive", name, ErrInvalid)
	case name == "" || !fs.ValidPath(cleaned) || strings.ContainsRune(cleaned, 0):
		return "", fmt.Errorf("%q %w: it is not a path in UTF-8", name, ErrInvalid)
	}
	return cleaned, nil
}

func missing(name string) error { return fmt.Errorf("%q is %w", name, ErrMissing) }

// vanished is not ErrMissing, which would pass for an archive that has none of what was asked for.
func vanished(name string) error {
	return fmt.Errorf("%q %w: it is a broken symlink, or changed while its folder was listed", name, ErrInvalid)
}

// each asks some servers at once, and returns the first error.
func each[T any](servers []T, ask func(int, T) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for i, s := range servers {
		group.Go(func() error { return ask(i, s) })
	}
	return group.Wait()
}

type readCloser struct {
	io.Reader
	io.Closer
}
