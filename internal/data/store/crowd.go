package store

import (
	"net"
	"net/http"
	"runtime"
	"time"

	"example.org/tess/internal/data/store/packs"
)

// When thousands of pilots end at once, their handshakes cost a store far more than their small outputs. If it took them all at once,
// each upload would wait behind all the handshakes, be given up as silent, and come again with a new one. So what a store has begun
// goes first, and it makes no handshake of its own for each upload.

// A crowdListener lets all that is ready to run go before each new caller, who waits in the kernel meanwhile.
// While a crowd waits there, it turns away those who have waited so long that they would be gone before their handshake's end.
type crowdListener struct {
	net.Listener
	patience func() time.Duration
	waited   func(net.Conn) time.Duration
	late     int // callers since one last came straight in
}

// aCrowd is more callers than wait for a store that was only held up for a moment.
const aCrowd = 256

func (l *crowdListener) Accept() (net.Conn, error) {
	for runtime.Gosched(); ; {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		waited, longest := l.waited(conn), l.patience()/2
		if l.late++; waited < longest/8 {
			l.late = 0
		}
		if l.late <= aCrowd || waited < longest {
			return conn, nil
		}
		conn.Close()
	}
}

// peerTransport sends small copies in turn over no more connections to each store than it keeps.
// A large one has a connection to itself, since it goes at its sender's pace, and so has a question.
type peerTransport struct{ small, other *http.Transport }

func newPeerTransport(t *http.Transport) peerTransport {
	small := t.Clone()
	small.MaxConnsPerHost = small.MaxIdleConnsPerHost
	return peerTransport{small, t}
}

func (t peerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut && r.ContentLength > 0 && r.ContentLength <= packs.SmallObject {
		return t.small.RoundTrip(r)
	}
	return t.other.RoundTrip(r)
}

func (t peerTransport) CloseIdleConnections() {
	t.small.CloseIdleConnections()
	t.other.CloseIdleConnections()
}
