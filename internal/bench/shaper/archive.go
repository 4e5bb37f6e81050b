package shaper

import (
	"context"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/scenario"
)

// An Archive serves an origin's folder by WebDAV, at the scenario's rates. Any build of tess is thus held to them alike.
type Archive struct {
	Address string
	origin  scenario.Origin
	server  *http.Server
	all     *pacer
	files   sync.Map // a *pacer by path

	limited  atomic.Bool
	sent     atomic.Int64
	lastRead atomic.Pointer[time.Time]
}

// ServeArchive starts one on a free loopback port. It has no rate limit until Limit.
func ServeArchive(ctx context.Context, o scenario.Origin, files webdav.FileSystem) (*Archive, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	a := &Archive{Address: listener.Addr().String(), origin: o, all: pacerOf(o.ArchiveBytesPerS)}
	a.lastRead.Store(new(time.Now()))
	folder := &webdav.Handler{FileSystem: files, LockSystem: webdav.NewMemLS()}
	a.server = &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", octets) // or the file would be read to guess it
		switch r.Method {
		case http.MethodGet:
			file, _ := a.files.LoadOrStore(r.URL.Path, pacerOf(o.FileBytesPerS))
			folder.ServeHTTP(pacedBody{w, r, a, file.(*pacer)}, r)
		case http.MethodHead, "PROPFIND":
			folder.ServeHTTP(w, r)
		default:
			http.Error(w, "this archive can only be read", http.StatusMethodNotAllowed)
		}
	})}
	go func() { _ = a.server.Serve(listener) }()
	return a, nil
}

// pacerOf takes a rate of 0 for no limit.
func pacerOf(rate float64) *pacer {
	if rate == 0 {
		rate = math.MaxInt64
	}
	return &pacer{rate: rate}
}

// Limit puts the rates in force, or lifts them. Only meanwhile are bytes counted.
func (a *Archive) Limit(on bool) { a.limited.Store(on) }

// Sent is the bytes of files that have been read while the rates were in force.
func (a *Archive) Sent() int64 { return a.sent.Load() }

// AwaitRest returns once no file has been read for so long.
func (a *Archive) AwaitRest(ctx context.Context, rest time.Duration) error {
	for time.Since(*a.lastRead.Load()) < rest {
		if err := flow.Sleep(ctx, rest/10); err != nil {
			return err
		}
	}
	return nil
}

// Close ends every connection.
func (a *Archive) Close() error { return a.server.Close() }

type pacedBody struct {
	http.ResponseWriter
	request *http.Request
	archive *Archive
	file    *pacer
}

// Write takes short turns, so that hundreds of readers each hear something often. An origin takes a silent archive to be recalling from tape.
func (b pacedBody) Write(p []byte) (written int, err error) {
	a := b.archive
	a.lastRead.Store(new(time.Now()))
	if !a.limited.Load() {
		return b.ResponseWriter.Write(p)
	}
	for due := time.Now(); written < len(p) && err == nil; {
		n, owed := min(len(p)-written, max(1024, a.all.turnBytes()/4)), time.Since(due)
		due = time.Now().Add(max(time.Until(a.all.book(n, owed)), time.Until(b.file.book(n, owed))))
		if err = flow.Sleep(b.request.Context(), time.Until(due)); err != nil {
			break
		}
		a.sent.Add(int64(n))
		if n, err = b.ResponseWriter.Write(p[written : written+n]); err == nil {
			err = http.NewResponseController(b.ResponseWriter).Flush()
		}
		written += n
	}
	return written, err
}
