package stripe

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

// earlyLane is how long a lane waits for its request.
const earlyLane = 30 * time.Second

// mostStriped is how many transfers may be under way for an upload to be offered lanes.
// So many fill any link by their own connections, and each lane costs a handshake, a descriptor and its buffers.
const mostStriped = 128

// A Server joins lanes to their requests. The zero value is ready. It serves LanePath.
type Server struct {
	mu        sync.Mutex
	transfers map[string]*transfer
	buffers   buffers
}

// Transfers is how many are under way.
func (s *Server) Transfers() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.transfers)
}

type transfer struct {
	users int
	taken bool          // by a request, which then closes begun
	begun chan struct{} // closed once in or out is set, or neither will be
	in    *joiner
	out   *splitter
}

// meet finds the transfer of a request or lane. Only the same credential finds the same one.
func (s *Server) meet(r *http.Request, main bool) (t *transfer, first bool, leave func()) {
	key := r.Header.Get(idHeader) + " " + r.Header.Get("Authorization")
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.transfers == nil {
		s.transfers = map[string]*transfer{}
	}
	t = s.transfers[key]
	if t == nil {
		t = &transfer{begun: make(chan struct{})}
		s.transfers[key] = t
	}
	t.users++
	first, t.taken = !t.taken, t.taken || main
	return t, first, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		t.users--
		if t.users == 0 {
			delete(s.transfers, key)
		}
	}
}

// Wrap lets h's requests have lanes: those of a GET for its answer, and others for their body.
func (s *Server) Wrap(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if crowded := r.Method != http.MethodGet && s.Transfers() >= mostStriped; crowded || r.Header.Get(idHeader) == "" {
			h.ServeHTTP(w, r)
			return
		}
		t, first, leave := s.meet(r, true)
		defer leave()
		switch {
		case !first: // the transport has repeated it
			h.ServeHTTP(w, r)
		case r.Method == http.MethodGet:
			out := &stripedAnswer{ResponseWriter: w, transfer: t}
			defer out.finish()
			h.ServeHTTP(out, r)
		default:
			s.receive(w, r, h, t)
		}
	})
}

// receive tells the client that it may use lanes. The request's own body is the part sent before it did, and the lanes always end it.
func (s *Server) receive(w http.ResponseWriter, r *http.Request, h http.Handler, t *transfer) {
	t.in = newJoiner(r.Context(), &s.buffers)
	defer t.in.fail(nil)
	close(t.begun)
	w.WriteHeader(http.StatusEarlyHints)
	whole := r.WithContext(r.Context())
	whole.Body = readCloser{io.MultiReader(r.Body, rest{r, t.in}), r.Body}
	h.ServeHTTP(w, whole)
}

// rest is what follows a request's own body: nothing, unless its trailer says so.
type rest struct {
	r     *http.Request
	lanes *joiner
}

func (r rest) Read(p []byte) (int, error) {
	if r.r.Trailer.Get(moreTrailer) == "" {
		return 0, io.EOF
	}
	return r.lanes.Read(p)
}

type readCloser struct {
	io.Reader
	io.Closer
}

// stripedAnswer deals a successful answer of known length to the lanes, of which the request itself is one.
type stripedAnswer struct {
	http.ResponseWriter
	*transfer
	decided bool
	pipe    *io.PipeWriter
	sending sync.WaitGroup
}

func (a *stripedAnswer) WriteHeader(status int) {
	if a.decided || status < http.StatusOK {
		a.ResponseWriter.WriteHeader(status)
		return
	}
	a.decided = true
	defer close(a.begun)
	size := a.Header().Get("Content-Length")
	if size == "" || status >= http.StatusMultipleChoices {
		a.ResponseWriter.WriteHeader(status)
		return
	}
	a.Header().Del("Content-Length")
	a.Header().Set(sizeHeader, size)
	a.ResponseWriter.WriteHeader(status)
	_ = http.NewResponseController(a.ResponseWriter).Flush() // the body may be long in coming
	source, pipe := io.Pipe()
	a.out, a.pipe = &splitter{source: source}, pipe
	a.sending.Go(func() { source.CloseWithError(send(a.ResponseWriter, a.out)) })
}

func (a *stripedAnswer) Write(p []byte) (int, error) {
	if !a.decided {
		a.WriteHeader(http.StatusOK)
	}
	if a.pipe == nil {
		return a.ResponseWriter.Write(p)
	}
	return a.pipe.Write(p)
}

func (a *stripedAnswer) finish() {
	if !a.decided {
		close(a.begun)
	} else if a.pipe != nil {
		_ = a.pipe.Close() // cannot fail
		a.sending.Wait()
	}
}

func send(w http.ResponseWriter, from *splitter) error {
	for buf := make([]byte, frameHeader+frameData); ; {
		frame, err := from.deal(buf)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = w.Write(frame)
		}
		if err == nil {
			err = http.NewResponseController(w).Flush() // the other end may need this frame before this lane gets another
		}
		if err != nil {
			return err
		}
	}
}

// ServeHTTP serves a lane.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A lane that brings frames sends nothing until its request has begun, and may turn out not to be needed.
	body := bufio.NewReader(r.Body)
	if _, err := body.Peek(1); err != nil && r.Method != http.MethodGet {
		return
	}
	t, _, leave := s.meet(r, false)
	defer leave()
	wait := earlyLane
	if r.Method != http.MethodGet {
		wait = time.Second // only for a request that is over
	}
	control := http.NewResponseController(w)
	stopReading := func() { _ = control.SetReadDeadline(time.Now()) } // without deadlines, the read ends with its connection
	select {
	case <-t.begun:
	case <-r.Context().Done():
		return
	case <-time.After(wait):
		stopReading()
		w.Header().Set("Connection", "close") // its context may have ended with the read
		http.Error(w, "the lane has no request", http.StatusNotFound)
		return
	}
	switch {
	case t.out != nil:
		if send(w, t.out) != nil {
			panic(http.ErrAbortHandler)
		}
	case t.in != nil:
		stopped := make(chan struct{})
		unhook := context.AfterFunc(t.in.ctx, func() { stopReading(); close(stopped) })
		err := t.in.feed(body)
		if !unhook() {
			<-stopped // w must not be touched after we return
			w.Header().Set("Connection", "close")
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusGone)
		}
	}
}
