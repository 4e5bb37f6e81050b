package storeclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// An object up to this size is verified in memory.
const inMemory = 16 << 20

// Manifest lists an object's files.
func (c *Client) Manifest(ctx context.Context, capability string, stored *api.Stored) (*parcel.Manifest, error) {
	return c.fetch(ctx, capability, stored, 0, func(*parcel.Manifest, *stream) error { return nil })
}

// Extract writes an object's files under dir, which it creates: all of them, or just the named ones.
// A file gets its name only once it is whole and verified. Calling it again resumes, within a file too.
// A name that the object lacks is fs.ErrNotExist, and trouble with dir is parcel.ErrLocal.
func (c *Client) Extract(ctx context.Context, capability string, stored *api.Stored, dir string, names ...string) (*parcel.Manifest, error) {
	return c.extract(ctx, capability, stored, dir, names, (*parcel.Manifest).Unpack)
}

// ExtractDurably is Extract with [parcel.Manifest.UnpackDurably].
func (c *Client) ExtractDurably(ctx context.Context, capability string, stored *api.Stored, dir string, names ...string) (*parcel.Manifest, error) {
	return c.extract(ctx, capability, stored, dir, names, (*parcel.Manifest).UnpackDurably)
}

type unpacker func(*parcel.Manifest, *os.Root, []parcel.File, func(int64) io.Reader) error

func (c *Client) extract(ctx context.Context, capability string, stored *api.Stored, dir string, names []string, unpack unpacker) (*parcel.Manifest, error) {
	made := os.Mkdir(dir, 0o777) == nil
	if !made {
		if err := os.MkdirAll(dir, 0o777); err != nil {
			return nil, err
		}
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	first := int64(0)
	if len(names) == 0 && (made || isEmpty(root)) {
		first = stored.GetSize()
	}
	m, err := c.fetch(ctx, capability, stored, first, func(m *parcel.Manifest, s *stream) error {
		files := m.Files
		if len(names) > 0 {
			files = slices.DeleteFunc(slices.Clone(files), func(f parcel.File) bool { return !slices.Contains(names, f.Name) })
		}
		return unpack(m, root, files, s.reader(files...))
	})
	for _, name := range names {
		if err == nil {
			err = mustHave(m, stored, name)
		}
	}
	return m, err
}

// Read writes one of an object's files to w, after it has verified all of it.
// A large file waits in a temporary folder meanwhile.
func (c *Client) Read(ctx context.Context, capability string, stored *api.Stored, name string, w io.Writer) error {
	if stored.GetSize() > inMemory {
		return c.spool(ctx, capability, stored, name, w)
	}
	var data bytes.Buffer
	m, err := c.fetch(ctx, capability, stored, 0, func(m *parcel.Manifest, s *stream) error {
		data.Reset()
		if f, ok := m.File(name); ok {
			return f.Copy(&data, s.reader(f)(f.Offset))
		}
		return nil
	})
	if err == nil {
		err = mustHave(m, stored, name)
	}
	if err == nil {
		_, err = data.WriteTo(w)
	}
	return err
}

// Peek returns the last bytes of one of an object's files, at most so many. They are not verified, which would take all of it.
func (c *Client) Peek(ctx context.Context, capability string, stored *api.Stored, f parcel.File, most int64) ([]byte, error) {
	end := make([]byte, min(most, f.Size))
	_, err := c.fetch(ctx, capability, stored, 0, func(_ *parcel.Manifest, s *stream) error {
		_, err := io.ReadFull(s.From(f.Offset+f.Size-int64(len(end))), end)
		return err
	})
	return end, err
}

// Stream is Read without the temporary folder. Most of a large file is written before it is verified, but
// never its last byte, so a reader that knows the length cannot take a bad file for a whole one.
func (c *Client) Stream(ctx context.Context, capability string, stored *api.Stored, name string, w io.Writer) error {
	if stored.GetSize() <= inMemory {
		return c.Read(ctx, capability, stored, name, w)
	}
	out := &holdback{w: w}
	m, err := c.fetch(ctx, capability, stored, 0, func(m *parcel.Manifest, s *stream) error {
		if out.last != nil {
			return fmt.Errorf("%w the rest of a file whose transfer failed", parcel.ErrLocal)
		}
		s.bound.Store(true)
		if f, ok := m.File(name); ok {
			return f.Copy(out, s.reader(f)(f.Offset))
		}
		return nil
	})
	if err == nil {
		err = mustHave(m, stored, name)
	}
	if err == nil {
		_, err = w.Write(out.last)
	}
	return err
}

// holdback passes on all but the last byte.
type holdback struct {
	w    io.Writer
	last []byte
}

func (h *holdback) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	_, err := h.w.Write(h.last)
	h.last = append(h.last[:0], p[len(p)-1])
	if err == nil {
		_, err = h.w.Write(p[:len(p)-1])
	}
	return len(p), err
}

func (c *Client) spool(ctx context.Context, capability string, stored *api.Stored, name string, w io.Writer) error {
	dir, err := os.MkdirTemp("", "tess-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if _, err := c.Extract(ctx, capability, stored, dir, name); err != nil {
		return err
	}
	f, err := os.OpenInRoot(dir, name)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(w, f)
	return err
}

func mustHave(m *parcel.Manifest, stored *api.Stored, name string) error {
	if _, ok := m.File(name); !ok {
		return fmt.Errorf("%s in %s: %w", name, stored.GetObject(), fs.ErrNotExist)
	}
	return nil
}

func isEmpty(root *os.Root) bool {
	entries, err := fs.ReadDir(root.FS(), ".")
	return err == nil && len(entries) == 0
}

// A stream is one store's copy of a parcel. A request that is known to be long is striped.
type stream struct {
	parcel.Stream
	asked, ahead int64       // the bytes that were expected of the present request, and are of the next
	bound        atomic.Bool // its reader could not go on at another store
}

// reader returns what reads some files, from any offset on. It gives up a request made for little, such as the manifest, if much is left.
func (s *stream) reader(files ...parcel.File) func(offset int64) io.Reader {
	var total int64
	for _, f := range files {
		total += f.Size
	}
	return func(offset int64) io.Reader {
		last := files[len(files)-1]
		s.ahead = min(total, last.Offset+last.Size-offset)
		if s.asked < stripe.Least && s.ahead >= stripe.Least {
			_ = s.Close() // the next read asks again
		}
		return s.From(offset)
	}
}

// fetch calls use with each store's copy until it succeeds. first is how many bytes it will read straight after the manifest, if known.
func (c *Client) fetch(ctx context.Context, capability string, stored *api.Stored, first int64, use func(*parcel.Manifest, *stream) error) (*parcel.Manifest, error) {
	hash := parcel.HashFrom(stored.GetManifestHash())
	query := Query(stored.GetObject(), hash)
	var m *parcel.Manifest
	var furthest int64
	holds := func(_, store *api.Node) bool { return placement.Likely(store, stored.GetRegions()) }
	order := func(d *api.Directory) []*api.Node { // a doubt is settled by reading from another store
		return c.racer.Paces.Prefer(placement.Sources(d, c.Region, stored.GetRegions(), stored.GetObject()), outlier.Doubted, holds)
	}
	var moved bool // only once, since the slow store may have the only copy
	err := c.try(ctx, order, func(t *try) (err error) {
		req := liveness.Request{Method: http.MethodGet, Address: t.store.GetAddress(), Name: t.store.GetName(), Path: ObjectPath + query, Token: capability}
		stream := &stream{ahead: first}
		stream.bound.Store(moved)
		timed, timing := c.racer.Paces.Time(ctx, t.store.GetName(), int(placement.To(t.store, c.Region)), func(outlier.Verdict) bool {
			return !stream.bound.Load() && slices.ContainsFunc(t.later, func(n *api.Node) bool {
				return holds(nil, n) && c.racer.Paces.Verdict(n.GetName()) == outlier.Sound && !c.calls.Avoided(n.GetAddress())
			})
		})
		defer func() {
			err = timing.End(err)
			moved = moved || errors.Is(err, liveness.ErrSlow)
			if last, ok := c.arrivals.Load(t.store.GetName()); ok && starved(err) && last.(arrival).query != query {
				t.outrun = last.(arrival).at
			}
		}()
		stream.Open = func(offset int64) (io.ReadCloser, error) {
			req.From, stream.asked = offset, stream.ahead
			timing.Resume()
			defer timing.Pause(0)
			body, err := c.calls.Call(stripe.Expect(timed, stream.asked), req, t.patience)
			return timedBody{body, timing, func() { c.arrivals.Store(t.store.GetName(), arrival{time.Now(), query}) }}, err
		}
		defer stream.Close()
		if m == nil {
			m, err = parcel.ReadManifest(stream, hash)
		}
		if err == nil {
			err = use(m, stream)
		}
		t.progressed.Store(stream.Offset() > furthest)
		furthest = max(furthest, stream.Offset())
		if errors.Is(err, parcel.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) {
			req.Method, req.Path, req.From = http.MethodPost, SuspectPath+query, 0
			_, _ = c.calls.Fetch(ctx, req, t.patience) // a courtesy: the store's scrub would find it too
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fetch %s: %w", stored.GetObject(), err)
	}
	return m, nil
}

// An arrival is the last that a store has sent.
type arrival struct {
	at    time.Time
	query string
}

// starved reports whether a full link can have caused a failure.
func starved(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout() || errors.Is(err, liveness.ErrSilent) || errors.Is(err, stripe.ErrBroken) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

type timedBody struct {
	io.ReadCloser
	timing  *liveness.Timing
	arrived func()
}

func (b timedBody) Read(p []byte) (int, error) {
	b.timing.Resume()
	n, err := b.ReadCloser.Read(p)
	if b.timing.Pause(int64(n)); n > 0 {
		b.arrived()
	}
	return n, err
}
