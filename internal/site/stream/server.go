// Package stream shows a job's inputs as HTTP or root:// URLs on loopback, or as files, and fetches
// only what is read.
//
// Readers of physics data wait out a stall but fail on any error, and some then
// exit 0 all the same. So a request is never answered with a passing error, and
// a Session remembers every read that did not get its bytes. One rule, in run.go, judges all three
// ways: a response that the grid held up must be shown to have been taken.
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
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/trace"
)

// patience is the shortest stall after which a reader that hangs up is taken to
// have timed out, rather than to have lost interest.
const patience = 500 * time.Millisecond

// ErrGaveUp says that the program left a read that the grid had held up.
var ErrGaveUp = errors.New("the program gave up on a read, or may have, while the cache kept it waiting, or it or its pilot was paused")

// LeftError says that the program left a response of the named input which the grid had not held up. That counts with Whole, or beside a process that has timed out.
type LeftError string

func (e LeftError) Error() string {
	return "the program left a read of " + string(e) + " before its end"
}

// A Source copies verified bytes of an input. It waits out passing trouble.
type Source interface {
	Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error
}

// A Meter is a Source whose Copy counts as its program's wait.
type Meter interface {
	Source
	// Fetch is Copy for what nobody waits for yet, and Stall counts a wait for that.
	Fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error
	Stall() (end func())
	// Abandon notes that a reader which had got so many bytes from offset on has left the rest.
	Abandon(in *api.Input, offset, got, left int64)
}

// Server serves the sessions of one pilot. The zero value is ready, and listens from the first Open on.
type Server struct {
	// Slack lengthens the stalls and pauses that count as holding a read up.
	Slack time.Duration
	// FreezeSlack lengthens only the pilot's own pauses, further. It is for tests of stalls, whose process a busy machine may pause.
	FreezeSlack time.Duration
	// Layouts, if set, tells where the columns of ROOT files lie, so that those which are read as files are fetched ahead.
	Layouts *rootfile.Reader

	buffers buffers
	writers sync.Pool

	mu       sync.Mutex
	http     *http.Server
	base     string
	sessions map[string]*Session
}

type connKey struct{}

// Session is one attempt's view of its inputs.
type Session struct {
	// Whole, if set before Begin, demands that the program take every response to its end.
	Whole bool
	// Prompt, if set before Begin, spoils a run that is held up at all. Its program expects a local disk, and may have a deadline that no read shows.
	Prompt bool
	// Events, if set before Begin, counts what has happened to the program's processes.
	Events func() [trace.Kinds]int
	// Touched, if set before Begin, hears of each range that the program asks for, and of none that is only fetched ahead. Calls overlap.
	Touched func(file *api.File, offset, length int64)

	server *Server
	prefix string
	secret string
	inputs []*api.Input
	first  int
	source Meter

	expected []*api.Input // see Expect
	moving
	root *rootServer // nil unless its URLs are root://

	mu     sync.Mutex
	run    *run     // nil between runs
	sights []*sight // the latest first
	// See Replace.
	others   map[int]*api.Input
	replaced map[int]bool
}

// Open gives inputs URLs that only the caller knows, until Close. They are numbered from first.
func (s *Server) Open(inputs []*api.Input, first int, source Meter) (*Session, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.http == nil {
		tcp, err := listen()
		if err != nil {
			return nil, err
		}
		s.base, s.sessions = "http://"+tcp.Addr().String(), map[string]*Session{}
		s.http = &http.Server{Handler: http.HandlerFunc(s.serve), MaxHeaderBytes: 1 << 20}
		s.http.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
		s.http.ConnState = func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				c.(*conn).idle()
			}
		}
		go s.http.Serve(listener{TCPListener: tcp}) //nolint:errcheck // it ends with Close
	}
	session := &Session{server: s, secret: rand.Text(), inputs: inputs, first: first, source: source}
	session.prefix = s.base + "/" + session.secret
	s.sessions[session.secret] = session
	return session, nil
}

func listen() (*net.TCPListener, error) { return listenAt("127.0.0.1:0") }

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
	in, folder := s.shown(i)
	name := url.QueryEscape(path.Base(in.GetFile().GetPath()))
	return fmt.Sprintf("%s/%s/%s", s.prefix, folder, strings.ReplaceAll(name, "+", "%20"))
}

// Begin answers reads until end is called, which cuts those in progress. failed, which must not call the session,
// hears of reads that did not get their bytes as soon as that is known. Only Settle and Doubts tell that there are none.
func (s *Session) Begin(failed func(error)) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	r := newRun(ctx, s, failed)
	s.setRun(r)
	return func() {
		s.setRun(nil)
		cancel()
		r.close()
	}
}

func (s *Session) setRun(r *run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run = r
}

func (s *Session) current() *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run
}

// join counts a response in the current run, and reports whether there is one.
func (s *Session) join(resp *response) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run != nil {
		resp.run = s.run
		s.run.requests.Add(1)
		s.run.add(resp)
		if resp.conn != nil {
			resp.conn.begin(resp)
		}
	}
	return s.run != nil
}

// Close makes the session's URLs unknown.
func (s *Session) Close() {
	if s.root != nil {
		s.root.close()
	}
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if s.server.sessions[s.secret] == s { // another may have taken its address
		delete(s.server.sessions, s.secret)
	}
	if s.listener != nil {
		_ = s.listener.Close()
	}
}

func (s *Server) find(urlPath string) (*Session, *api.Input) {
	parts := strings.SplitN(urlPath, "/", 4)
	if len(parts) != 4 {
		return nil, nil
	}
	s.mu.Lock()
	session := s.sessions[parts[1]]
	s.mu.Unlock()
	if session == nil {
		return nil, nil
	}
	in := session.in(parts[2])
	if in == nil || parts[3] != path.Base(in.GetFile().GetPath()) {
		return nil, nil
	}
	return session, in
}

func (s *Server) serve(w http.ResponseWriter, req *http.Request) {
	session, input := s.find(req.URL.Path)
	c, resp := req.Context().Value(connKey{}).(*conn), newResponse()
	c.begin(nil)
	resp.conn, resp.body, resp.asked.input = c, w, input
	if req.Method == http.MethodGet {
		resp.asked.ranges = req.Header.Get("Range")
	}
	if c.listed != nil {
		w.Header()["Date"] = nil // which would show a program how long it has been away
	}
	switch {
	case session != nil && req.Method != http.MethodGet && req.Method != http.MethodHead:
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "inputs can only be read", http.StatusMethodNotAllowed)
		return
	case session == nil || !session.join(resp):
		http.NotFound(w, req)
		return
	}
	r := resp.run
	defer r.requests.Done()
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	err := s.respond(ctx, w, resp, req, input)
	// A reader that has it all may hang up before the source has returned.
	if err == nil || resp.bytes > 0 && w.Header().Get("Content-Length") == strconv.FormatInt(resp.bytes, 10) {
		resp.stopWaiting()
		if http.NewResponseController(w).Flush() == nil {
			c.finish()
			return
		}
	} else if !resp.gone && ctx.Err() == nil {
		r.failed(err)
	}
	resp.end(false)
	panic(http.ErrAbortHandler) // a short body must not look whole
}
