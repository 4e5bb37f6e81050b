package destination

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/adler32"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/dial"
)

const (
	// A file of up to this size is cheaper to send twice, or to read back, than to ask a question about.
	smallFile        = 64 << 10
	continuePatience = 10 * time.Second
	checksumPatience = time.Minute
)

// webDAV puts a file under a part's name, verifies it, and moves it.
type webDAV struct {
	server
	// What it has been seen to be or do. A folder's mark is read before anything goes there.
	xrootd, redirects, takesFiles atomic.Bool
}

func newWebDAV(access *remote.Client, base url.URL) *webDAV {
	d := &webDAV{}
	d.server = server{newClient(access), base, access.SetToken, func(resp *http.Response) {
		if resp.Request.Response != nil {
			d.redirects.Store(true)
		} else if resp.Request.Method == http.MethodPut && resp.StatusCode/100 == 2 {
			d.takesFiles.Store(true)
		}
		if remote.IsXRootD(resp) {
			d.xrootd.Store(true)
		}
	}}
	return d
}

func (d *webDAV) checkName(name string) error {
	if strings.Contains(name, `\`) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%q: %w, which has a backslash or a control character", name, ErrName)
	}
	if d.xrootd.Load() && (strings.ContainsAny(name, "?%") || name[len(name)-1] <= ' ' || name[len(name)-1] > '~') {
		return fmt.Errorf("%q: %w, since XRootD misreads ? and %%, and a last character that is a space or not ASCII", name, ErrName)
	}
	if d.xrootd.Load() && d.redirects.Load() && strings.Contains(name, " ") {
		return fmt.Errorf("%q: %w, since an XRootD manager loses track of a file that is renamed to one with a space", name, ErrName)
	}
	return nil
}

// IsSpread reports whether the folder has been seen to be on an XRootD cluster, which gives the files of a data server that is down as missing.
func (f *Folder) IsSpread() bool {
	d, ok := f.backend.(*webDAV)
	return ok && d.xrootd.Load() && d.redirects.Load()
}

func (d *webDAV) write(ctx context.Context, w write) (err error) {
	if err = d.stage(ctx, w); err == nil {
		err = w.in.settleNow(ctx, w.name, w.Size, func() error { return d.move(ctx, w) })
	}
	if err != nil {
		cleanUp(ctx, func(ctx context.Context) error { return d.remove(ctx, w.part) })
	}
	return err
}

func (d *webDAV) put(name string, size int64, body func() (io.ReadCloser, error)) request {
	put := request{method: http.MethodPut, url: d.url(name), size: size, body: body}
	// To keep a connection, Go sends the body after a redirect too, and an XRootD manager reads that as the next request.
	if size > 0 && (d.redirects.Load() || !d.takesFiles.Load()) {
		put.header, put.close = http.Header{"Expect": {"100-continue"}}, true
	}
	return put
}

func (d *webDAV) stage(ctx context.Context, w write) error {
	var sum atomic.Uint32
	if err := w.in.settle(ctx, w.name, w.Size, func(sent func()) error {
		return d.within(ctx, path.Dir(w.part), d.put(w.part, w.Size, func() (io.ReadCloser, error) {
			source, err := w.source(ctx)
			left := w.Size
			return readCloser{io.TeeReader(source, io.MultiWriter(summer{adler32.New(), &sum}, countdown{&left, sent})), source}, err
		}))
	}); err != nil {
		return err
	}
	return d.verify(ctx, w, sum.Load())
}

// A countdown tells when the last of so many bytes has been written to it.
type countdown struct {
	left *int64
	tell func()
}

func (c countdown) Write(p []byte) (int, error) {
	if *c.left -= int64(len(p)); *c.left == 0 {
		c.tell()
	}
	return len(p), nil
}

// A summer publishes the checksum of what has been written to it. The transport writes from a goroutine of its own.
type summer struct {
	hash.Hash32
	sum *atomic.Uint32
}

func (s summer) Write(p []byte) (int, error) {
	defer func() { s.sum.Store(s.Sum32()) }()
	return s.Hash32.Write(p)
}

// within makes a request that needs a folder, and makes the folder if it is refused. Servers do not agree on the status for a missing one.
func (d *webDAV) within(ctx context.Context, folder string, r request) error {
	_, err := d.call(ctx, r)
	if code := status(err); code == 0 || code == http.StatusMethodNotAllowed || code == http.StatusLocked || errors.Is(err, fs.ErrExist) || folder == "." {
		return err
	}
	d.makeFolder(ctx, folder)
	_, err = d.call(ctx, r)
	return err
}

// makeFolder leaves it to the next request to fail, since the folder may be there already.
func (d *webDAV) makeFolder(ctx context.Context, folder string) {
	for try := 1; try < 10; try++ { // it is locked while another store makes it
		err := d.within(ctx, path.Dir(folder), request{method: "MKCOL", url: d.url(folder + "/")})
		if status(err) != http.StatusLocked || dial.Pause(ctx, try, time.Second) != nil {
			return
		}
	}
}

// verify takes the server's own checksum, so that the bytes cross the link once. If it has none, it reads them back.
func (d *webDAV) verify(ctx context.Context, w write, sent uint32) error {
	if w.Size > smallFile {
		ask, cancel := context.WithTimeout(ctx, checksumPatience)
		defer cancel()
		defer w.in.expect(ctx, checksumPatience)()
		if found, err := d.call(ask, request{method: http.MethodHead, url: d.url(w.part), header: http.Header{"Want-Digest": {"adler32"}}}); err == nil {
			if kept := remote.Adler32(found.Response); kept != nil && *kept == sent && found.ContentLength == w.Size {
				return nil
			} else if kept != nil {
				return w.spoilt()
			}
		}
	}
	return w.readBack(ctx)
}

func (d *webDAV) moveRequest(from, to string) request {
	target := d.url(to)
	move := request{method: "MOVE", url: d.url(from), header: http.Header{"Destination": {target.String()}, "Overwrite": {"F"}}}
	if d.xrootd.Load() { // it does not decode the header
		move.header.Set("Destination", target.Scheme+"://"+target.Host+target.Path)
	}
	return move
}

// canMove is false for a cluster, which spreads a folder's files over its servers.
func (d *webDAV) canMove(ctx context.Context, folder string, names []string) bool {
	if d.redirects.Load() || slices.ContainsFunc(names, func(name string) bool { return d.checkName(name) != nil }) {
		return false
	}
	_, err := d.call(ctx, request{method: http.MethodHead, url: d.url(folder)})
	return errors.Is(err, fs.ErrNotExist)
}

func (d *webDAV) moveFolder(ctx context.Context, from, to string) error {
	if !d.xrootd.Load() { // nginx wants that of a folder, and XRootD would make the target first
		from, to = from+"/", to+"/"
	}
	_, err := d.call(ctx, d.moveRequest(from, to))
	return err
}

func (d *webDAV) move(ctx context.Context, w write) error {
	move := d.moveRequest(w.part, w.name)
	if !d.xrootd.Load() {
		if err := d.within(ctx, path.Dir(w.name), move); err != nil {
			return err
		}
		return d.confirm(ctx, w) // a maintenance page may have answered
	}
	d.makeFolder(ctx, path.Dir(w.name)) // XRootD would make one that others cannot read
	// And it ignores Overwrite.
	if _, err := d.call(ctx, request{method: http.MethodHead, url: d.url(w.name)}); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := d.call(ctx, move); err != nil {
		return err
	}
	for pause := 10 * time.Millisecond; ; pause *= 4 { // a cluster's manager hears of it a moment later
		if err := d.confirm(ctx, w); !errors.Is(err, fs.ErrNotExist) || pause > 5*time.Second {
			return err
		}
		time.Sleep(pause)
	}
}

func (d *webDAV) remove(ctx context.Context, name string) error {
	_, err := d.call(ctx, request{method: http.MethodDelete, url: d.url(name)})
	return unlessGone(err)
}

// tidy first moves the parts to where no writer looks. A server may delete a folder's files through a handle, and so follow one that is moved into place.
// XRootD deletes only file by file, and each by its path.
func (d *webDAV) tidy(ctx context.Context, folder string) error {
	parts, trash := path.Join(folder, partsFolder), path.Join(folder, trashFolder)
	if d.xrootd.Load() || d.redirects.Load() {
		return d.removeAll(ctx, parts)
	}
	if err := d.removeAll(ctx, trash); err != nil {
		return err
	}
	err := d.moveFolder(ctx, parts, trash)
	if code := status(err); err == nil {
		return d.removeAll(ctx, trash)
	} else if code == 0 || code == http.StatusLocked || errors.Is(err, fs.ErrExist) {
		return unlessGone(err)
	}
	return d.removeAll(ctx, parts) // there are none, or it moves no folder, and so none into place
}

func (d *webDAV) removeAll(ctx context.Context, name string) error {
	folder := name
	if !d.xrootd.Load() {
		folder += "/"
	}
	if err := d.remove(ctx, folder); status(err) == 0 { // XRootD and SeaweedFS delete only an empty folder
		return err
	}
	entries, err := d.list(ctx, name)
	if err != nil {
		return unlessGone(err)
	}
	for _, entry := range entries {
		switch child, isFolder := strings.CutSuffix(entry, "/"); {
		case d.checkName(child) != nil:
		case isFolder || d.xrootd.Load():
			err = d.removeAll(ctx, name+"/"+child)
		default:
			err = d.remove(ctx, name+"/"+child)
		}
		if err != nil {
			return err
		}
	}
	return d.remove(ctx, folder)
}
