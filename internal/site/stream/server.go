// Package stream shows a job's inputs as HTTP URLs on loopback, and fetches
// only what is read.
//
// Readers of physics data wait out a stall but fail on any error, and some then
// exit 0 all the same. So a request is never answered with a passing error, and
// a Session remembers every read that did not get its bytes.
package stream

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
)

// patience is the shortest stall after which a reader that hangs up is taken to
// have timed out, rather than to have lost interest.
const patience = 500 * time.Millisecond

// ErrGaveUp says that the program hung up on a read that had stalled.
var ErrGaveUp = errors.New("the program gave up on a read while the cache kept it waiting")

// A Source copies verified bytes of an input. It waits out passing trouble.
type Source interface {
	Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error
}

// Server serves the sessions of one pilot. The zero value is ready, and listens from the first Open on.
type Server struct {
	buffers sync.Pool // of groups

	mu       sync.Mutex
	http     *http.Server
	base     string
	sessions map[string]*Session
}

// Session is one attempt's view of its inputs.
type Session struct {
	server *Server
	prefix string
	secret string
	inputs []*api.Input
	first  int
	source Source

	mu  sync.Mutex
	run *run // nil between runs
}

// run is the reading done by one run of the program.
type run struct {
	ctx      context.Context
	requests sync.WaitGroup
	failed   func(error)
}

// Open gives inputs URLs that only the caller knows, until Close. They are numbered from first.
func (s *Server) Open(inputs []*api.Input, first int, source Source) (*Session, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.http == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, fmt.Errorf("listen for streamed reads: %w", err)
		}
		s.base, s.sessions = "http://"+listener.Addr().String(), map[string]*Session{}
		s.http = &http.Server{Handler: http.HandlerFunc(s.serve), MaxHeaderBytes: 1 << 20}
		go s.http.Serve(listener) //nolint:errcheck // it ends with Close
	}
	session := &Session{server: s, secret: rand.Text(), inputs: inputs, first: first, source: source}
	session.prefix = s.base + "/" + session.secret
	s.sessions[session.secret] = session
	return session, nil
}

// Close stops listening.
func (s *Server) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.http != nil {
		_ = s.http.Close()
	}
}

// URL is the address of the i-th input. It ends in the file's name, by which
// readers choose a format, and holds nothing that a shell or uproot would interpret.
func (s *Session) URL(i int) string {
	name := url.QueryEscape(path.Base(s.inputs[i].GetFile().GetPath()))
	return fmt.Sprintf("%s/%d/%s", s.prefix, s.first+i, strings.ReplaceAll(name, "+", "%20"))
}

// Begin answers reads until end is called, which waits for those in progress.
// failed is called, before end returns, for each read that did not get its bytes.
func (s *Session) Begin(failed func(error)) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	r := &run{ctx: ctx, failed: failed}
	s.setRun(r)
	return func() {
		s.setRun(nil)
		cancel()
		r.requests.Wait()
	}
}

func (s *Session) setRun(r *run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run = r
}

// join counts a request in the current run, if there is one.
func (s *Session) join() *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run != nil {
		s.run.requests.Add(1)
	}
	return s.run
}

// Close makes the session's URLs unknown.
func (s *Session) Close() {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	delete(s.server.sessions, s.secret)
}

func (s *Server) find(urlPath string) (*Session, *api.Input) {
	parts := strings.SplitN(urlPath, "/", 4)
	if len(parts) != 4 {
		return nil, nil
	}
	s.mu.Lock()
	session := s.sessions[parts[1]]
	s.mu.Unlock()
	i, err := strconv.Atoi(parts[2])
	if session == nil || err != nil {
		return nil, nil
	}
	i -= session.first
	if i < 0 || i >= len(session.inputs) || parts[3] != path.Base(session.inputs[i].GetFile().GetPath()) {
		return nil, nil
	}
	return session, session.inputs[i]
}

func (s *Server) serve(w http.ResponseWriter, req *http.Request) {
	session, input := s.find(req.URL.Path)
	var r *run
	if session != nil {
		r = session.join()
	}
	if r == nil {
		http.NotFound(w, req)
		return
	}
	defer r.requests.Done()
	if req.Method != http.MethodGet && req.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "inputs can only be read", http.StatusMethodNotAllowed)
		return
	}
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	out := &reader{w: w, since: time.Now()}
	err := s.respond(ctx, w, out, req, input, session.source)
	if err == nil {
		return
	}
	switch {
	case !out.gone && ctx.Err() == nil:
		r.failed(err)
	case out.stall() >= patience:
		r.failed(ErrGaveUp)
	}
	panic(http.ErrAbortHandler) // a short body must not look whole
}

// reader is the program's end of a response. It notes how long it was last kept waiting.
type reader struct {
	w      io.Writer
	since  time.Time
	waited time.Duration
	gone   bool
}

func (r *reader) Write(p []byte) (int, error) {
	r.waited = time.Since(r.since)
	n, err := r.w.Write(p)
	r.gone = r.gone || err != nil
	r.since = time.Now()
	return n, err
}

func (r *reader) stall() time.Duration { return max(r.waited, time.Since(r.since)) }
