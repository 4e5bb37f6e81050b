// Package destination writes files to storage outside the grid: a directory, a WebDAV or XRootD server, or an S3 bucket.
//
// A file gets its name only once it is whole and verified, and never takes that of a different file.
// So any write may be killed, repeated, or made by two stores at once.
package destination

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/blake3"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/diskturns"
)

// Any other error may pass by itself.
var (
	// ErrTaken says that something else has a file's name, or that of a folder above it.
	ErrTaken = errors.New("is never overwritten")
	// ErrName says that the destination cannot have a file of that name.
	ErrName = errors.New("the destination cannot take that name")
)

const (
	// partsFolder is where files lie until they are whole.
	partsFolder = ".tess-parts"
	// trashFolder is what it is called while a server deletes it.
	trashFolder = ".tess-trash"
)

// A backend is one kind of storage. Its paths are clean, and relative to the destination's top.
type backend interface {
	// checkName refuses, with ErrName, what only this kind of storage would misread.
	checkName(name string) error
	// read returns a file's bytes from an offset on, and how many those are. With fresh, it passes over this machine's caches.
	read(ctx context.Context, name string, offset int64, fresh bool) (io.ReadCloser, int64, error)
	// write fails with fs.ErrExist if the name is taken.
	write(ctx context.Context, w write) error
	// list names a folder's entries, with a slash after each that is a folder.
	list(ctx context.Context, folder string) ([]string, error)
	// flush makes the entries of some folders last.
	flush(folders []string) error
	// tidy removes what unfinished writes have left in a folder. Any that is under way then fails.
	tidy(ctx context.Context, folder string) error
}

type write struct {
	File
	in         *Folder
	name, part string
}

// A Destination is safe for concurrent use.
type Destination struct {
	backend  backend
	silences sync.Map // by name, how often storage has taken longer over a file than it was given
}

// Open checks the configuration. It does not need the storage to be up.
func Open(cfg *api.Destination, dial remote.Dial) (*Destination, error) {
	u, err := cfg.Location()
	if err != nil {
		return nil, err
	}
	if u.Host == "" {
		return &Destination{backend: directory{u.Path, diskturns.NewShares(readsAtOnce, readsOfAFile)}}, nil
	}
	access, err := remote.Access{Credentials: cfg.GetCredentials(), OAuth: cfg.GetOauth(), Cert: cfg.GetCert(), CA: cfg.GetCa(), Dial: dial, Tune: forUploads}.Open(u)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(u.Scheme, "s3+") {
		return &Destination{backend: newWebDAV(access, *u)}, nil
	}
	bucket, err := remote.ParseBucket(*u)
	return &Destination{backend: newS3(newClient(access), bucket, cfg.GetCredentials())}, err
}

// A Folder is one at a destination, which need not exist yet.
type Folder struct {
	*Destination
	path  string
	moved func()
	made  bool
}

// Made returns the folder as one that exists. No write on this machine makes it again, as it would under a mount point that has lost its disk.
func (f *Folder) Made() *Folder { return &Folder{f.Destination, f.path, f.moved, true} }

// In returns a folder, given its path from the top. moved is called as bytes pass.
func (d *Destination) In(folder string, moved func()) *Folder {
	return &Folder{d, folder, moved, false}
}

// A File is one to be written. Its Name is relative to the folder.
type File struct {
	parcel.File
	Open func() (io.ReadCloser, error) // may be called again; what it gives is checked against Hash
}

// Small is a file that is in memory.
func Small(name string, content []byte) File {
	return File{
		parcel.File{Name: name, Size: int64(len(content)), Hash: blake3.Sum256(content)},
		func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
	}
}

// Read returns a file's bytes from an offset on, unverified, and how many those are. One that is not there is fs.ErrNotExist.
func (f *Folder) Read(ctx context.Context, name string, offset int64) (io.ReadCloser, int64, error) {
	name, err := f.locate(name)
	if err != nil {
		return nil, 0, err
	}
	return f.backend.read(ctx, name, offset, false)
}

// Size fails with fs.ErrNotExist for a file that is not there.
func (f *Folder) Size(ctx context.Context, name string) (int64, error) {
	r, size, err := f.Read(ctx, name, 0)
	if err != nil {
		return 0, err
	}
	return size, r.Close()
}

// Check reads a file back. One that differs is ErrTaken, and one that is not there fs.ErrNotExist.
func (f *Folder) Check(ctx context.Context, file parcel.File) error {
	name, err := f.locate(file.Name)
	if err != nil {
		return err
	}
	if err = f.compare(ctx, name, file); errors.Is(err, parcel.ErrCorrupt) {
		return fmt.Errorf("a different file is at %q, and %w", name, ErrTaken)
	}
	return err
}

func (f *Folder) compare(ctx context.Context, name string, file parcel.File) error {
	r, size, err := f.backend.read(ctx, name, 0, true)
	if err != nil {
		return err
	}
	defer r.Close()
	if size != file.Size {
		return parcel.ErrCorrupt
	}
	return pour(io.Discard, f.verified(ctx, file, r), size)
}

// Put makes sure that the folder has a file, and with readBack that all of it has been read from there. Its name lasts after Flush.
// It fails with parcel.ErrCorrupt only if the bytes that it was given are wrong.
func (f *Folder) Put(ctx context.Context, file File, readBack bool) error {
	err := f.put(ctx, file, readBack)
	if status(err) == http.StatusInternalServerError { // as a server may answer one of two who write a name at once
		return f.put(ctx, file, readBack)
	}
	for try := 1; try < 10 && status(err) == http.StatusLocked && dial.Pause(ctx, try, time.Second) == nil; try++ { // or so, until the other is done
		err = f.put(ctx, file, readBack)
	}
	return err
}

func (f *Folder) put(ctx context.Context, file File, readBack bool) error {
	if err := f.Check(ctx, file.File); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := f.write(ctx, file)
	if errors.Is(err, fs.ErrExist) || err == nil && readBack {
		return f.Check(ctx, file.File)
	}
	return err
}

func (f *Folder) write(ctx context.Context, file File) error {
	name, err := f.locate(file.Name)
	if err != nil {
		return err
	}
	return f.backend.write(ctx, write{file, f, name, path.Join(f.path, partsFolder, rand.Text())})
}

// Flush makes the names of some files that have been put outlast a power cut.
func (f *Folder) Flush(names ...string) error {
	var folders []string
	seen := map[string]bool{}
	for _, name := range names {
		f.silences.Delete(path.Join(f.path, name))
		for dir := path.Dir(path.Join(f.path, name)); !seen[dir]; dir = path.Dir(dir) {
			f.silences.Delete(dir)
			folders, seen[dir] = append(folders, dir), true
		}
	}
	return f.backend.flush(folders)
}

// Tidy removes what killed writes have left.
func (f *Folder) Tidy(ctx context.Context) error {
	if err := f.checkPath(f.path + "/" + partsFolder); err != nil {
		return err
	}
	return f.backend.tidy(ctx, f.path)
}

// expect counts a wait that may rightly be long as progress, for so long at most.
func (f *Folder) expect(ctx context.Context, limit time.Duration) (done func()) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second / 4):
				f.moved()
			}
		}
	}()
	return cancel
}

// settle waits while storage syncs, joins, copies or moves so many bytes that it has been sent under a name. The time that this may
// take doubles whenever the caller has given up on it, so that slow storage is not sent the same file for ever.
func (f *Folder) settle(ctx context.Context, name string, size int64, wait func(begin func()) error) error {
	const bytesPerS, mostDoublings = 4 << 20, 4
	before, _ := f.silences.Load(name)
	doublings, _ := before.(int)
	limit := time.Duration(size/bytesPerS+10*int64(doublings)) * time.Second << doublings
	waiting, over := context.WithCancel(ctx)
	defer over()
	var begun atomic.Bool
	err := wait(func() {
		begun.Store(true)
		f.expect(waiting, limit)
	})
	if err != nil && ctx.Err() != nil && begun.Load() {
		f.silences.Store(name, min(doublings+1, mostDoublings))
	}
	return err
}

// settleNow is settle for a call that sends none of the bytes.
func (f *Folder) settleNow(ctx context.Context, name string, size int64, call func() error) error {
	return f.settle(ctx, name, size, func(begin func()) error { begin(); return call() })
}

// source gives the bytes to write. It fails before the last if any was wrong.
func (w write) source(ctx context.Context) (io.ReadCloser, error) {
	r, err := w.Open()
	if err != nil {
		return nil, err
	}
	return readCloser{w.in.verified(ctx, w.File.File, r), r}, nil
}

// readBack checks the file while it is a part.
func (w write) readBack(ctx context.Context) error {
	if err := w.in.compare(ctx, w.part, w.File.File); !errors.Is(err, parcel.ErrCorrupt) {
		return err
	}
	return w.spoilt()
}

func (w write) spoilt() error {
	return fmt.Errorf("the destination did not keep the bytes that were sent for %q", w.name)
}

type readCloser struct {
	io.Reader
	io.Closer
}

type verifier struct {
	ctx    context.Context
	r      io.Reader
	file   parcel.File
	left   int64
	hasher *blake3.Hasher
	moved  func()
}

func (f *Folder) verified(ctx context.Context, file parcel.File, r io.Reader) io.Reader {
	return &verifier{ctx, r, file, file.Size, blake3.New(), f.moved}
}

func (v *verifier) Read(p []byte) (int, error) {
	if v.left == 0 {
		return 0, io.EOF
	}
	if err := v.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := io.ReadFull(v.r, p[:min(int64(len(p)), v.left)])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, err
	}
	v.moved()
	_, _ = v.hasher.Write(p[:n]) // cannot fail
	if int64(n) == v.left && parcel.Hash(v.hasher.Sum(nil)) != v.file.Hash {
		return 0, fmt.Errorf("%q does not match its hash: %w", v.file.Name, parcel.ErrCorrupt)
	}
	v.left -= int64(n)
	return n, nil
}

// pour copies in pieces that are large enough to hash at full speed.
func pour(w io.Writer, r io.Reader, size int64) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{w}, r, make([]byte, min(size+1, 256<<10)))
	return err
}
