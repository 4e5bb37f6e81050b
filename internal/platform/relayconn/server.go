package relayconn

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protodelim"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

const (
	// MaxRequest bounds a pilot's request, in bytes.
	MaxRequest = 2 << 20
	// maxCalls bounds those that wait on one connection.
	maxCalls = 10_000
)

// A Done takes the result of a call. It is called at most once, from any goroutine, and must not block.
type Done func(*api.SyncResponse, error)

// A Handler starts a call without blocking, and checks its session. If the caller goes before done has been called,
// hangUp is, unless it is nil. A Handler serves connections over HTTP.
type Handler func(session string, req *api.SyncRequest, done Done) (hangUp func())

// ServeHTTP takes over the connection until it or the request's context ends.
func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := dial.Upgraded(w, r, protocol)
	if conn == nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	s := &served{handle: h, out: newOutbox(), waiting: map[uint64]func(){}}
	defer s.end()
	go func() {
		_ = s.out.writeTo(conn) // the pilot sees the connection close
		conn.Close()
	}()
	for in := bufio.NewReader(conn); s.out.failure() == nil; {
		call := new(api.LineCall)
		if (protodelim.UnmarshalOptions{MaxSize: MaxRequest}).UnmarshalFrom(in, call) != nil {
			return
		}
		switch {
		case call.Id == 0:
			s.out.send(new(api.LineReply))
		case call.Request == nil:
			s.hangUp(call.Id)
		default:
			s.start(call.Id, call.Session, call.Request)
		}
	}
}

// served is the relay's end of a connection.
type served struct {
	handle Handler
	out    *outbox

	mu      sync.Mutex        // never held while the handler runs
	waiting map[uint64]func() // how to hang up on each call, by id
}

func (s *served) start(id uint64, session string, req *api.SyncRequest) {
	done := func(resp *api.SyncResponse, err error) {
		s.take(id)
		reply := &api.LineReply{Id: id, Response: resp}
		if err != nil {
			reply.Code, reply.Error = uint32(connect.CodeOf(err)), err.Error()
			if known, ok := errors.AsType[*connect.Error](err); ok {
				reply.Error = known.Message()
			}
		}
		s.out.send(reply)
	}
	s.hangUp(id)
	s.mu.Lock()
	s.waiting[id] = nil
	full := len(s.waiting) > maxCalls
	s.mu.Unlock()
	if full {
		done(nil, connect.NewError(connect.CodeResourceExhausted, errors.New("too many calls wait on this connection")))
		return
	}
	hangUp := s.handle(session, req, done)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, waits := s.waiting[id]; waits {
		s.waiting[id] = hangUp
	}
}

func (s *served) take(id uint64) (hangUp func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hangUp = s.waiting[id]
	delete(s.waiting, id)
	return hangUp
}

func (s *served) hangUp(id uint64) {
	if hangUp := s.take(id); hangUp != nil {
		hangUp()
	}
}

func (s *served) end() {
	s.out.close()
	s.mu.Lock()
	left := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	for _, hangUp := range left {
		if hangUp != nil {
			hangUp()
		}
	}
}
