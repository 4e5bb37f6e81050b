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
	"net"
	"net/url"
	"path"
	"strings"
)

// An error that is neither of these may pass, so the caller tries again later.
var (
	// ErrMissing says that the archive has no such file.
	ErrMissing = errors.New("not in the archive")
	// ErrInvalid says that a path leaves the archive, or names something that cannot be served.
	ErrInvalid = errors.New("cannot be served")
)

// Archive is safe for concurrent use. Its paths are those that Clean returns.
type Archive interface {
	// Read returns length bytes of a file from offset, and the size that the file has now.
	// The reader ends early if the file does.
	Read(ctx context.Context, path string, offset, length int64) (r io.ReadCloser, size int64, err error)
	// List calls found for the file at path, or for each one under it.
	List(ctx context.Context, path string, found func(Entry) error) error
	// Adler32 returns the archive's own checksum of a file, or nil if it gives none.
	Adler32(ctx context.Context, path string) *uint32
}

// Entry is a file in a listing.
type Entry struct {
	Path string
	Size int64
	// Stamp changes when the file is replaced, and is 0 if the archive does not tell.
	// It is the same whether the file is listed alone or in its folder.
	Stamp uint64
}

func stamp(marks ...string) uint64 {
	if strings.Join(marks, "") == "" {
		return 0
	}
	h := fnv.New64a()
	fmt.Fprintf(h, "%q", marks)
	return max(h.Sum64(), 1)
}

// Config says where an archive is.
type Config struct {
	// Location is a directory, or an http, https, s3+http or s3+https URL.
	Location string
	// Credentials names a file, read again for each request so that it can be renewed. It holds a
	// bearer token, or for S3 an access key, a secret key and optionally a session token.
	Credentials string
	// CA names a file of PEM certificates to trust instead of the system's.
	CA string
	// Dial makes the connections; nil dials directly.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Remote reports whether the archive is reached by a URL.
func (c Config) Remote() bool { return strings.Contains(c.Location, "://") }

// Open checks the configuration. It does not need a server to be up.
func Open(cfg Config) (Archive, error) {
	if !cfg.Remote() {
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

type readCloser struct {
	io.Reader
	io.Closer
}
