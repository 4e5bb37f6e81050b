// Package relayconn carries pilots' calls to a relay as length-prefixed messages on one TLS connection.
//
// A call waits for up to a third of a lease. Over HTTP/2 each would hold goroutines at both ends, and
// pass through several more. Here a waiting call is an entry in a map.
package relayconn

import (
	"errors"
	"io"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// Path is where a relay turns an HTTP/1.1 connection into a connection.
	Path = "/line"
	// protocol is the value of the Upgrade header, and the format's version.
	protocol = "tess-line/1"

	// maxUnsent is how many bytes may wait for a peer that does not read.
	maxUnsent = 64 << 20
	// keptBuffer is the largest buffer that an idle connection keeps.
	keptBuffer = 16 << 10
)

var errNotReading = errors.New("the other end of the connection does not read")

// An outbox holds messages for one connection, so that sending never waits. Those that
// arrive during a write go together in the next.
type outbox struct {
	mu     sync.Mutex
	ready  sync.Cond
	unsent []byte
	err    error
}

func newOutbox() *outbox {
	o := new(outbox)
	o.ready.L = &o.mu
	return o
}

func (o *outbox) send(m proto.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.ready.Signal()
	if o.err == nil && len(o.unsent) > maxUnsent {
		o.err = errNotReading
	}
	if o.err == nil {
		o.unsent = protowire.AppendVarint(o.unsent, uint64(proto.Size(m)))
		o.unsent, o.err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(o.unsent, m)
	}
}

// failure returns what has stopped the outbox, if anything has.
func (o *outbox) failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.err = io.ErrClosedPipe
	o.ready.Signal()
}

// writeTo writes until w or the outbox fails.
func (o *outbox) writeTo(w io.Writer) error {
	for buf := []byte(nil); ; {
		o.mu.Lock()
		for len(o.unsent) == 0 && o.err == nil {
			o.ready.Wait()
		}
		err := o.err
		buf, o.unsent = o.unsent, buf[:0]
		o.mu.Unlock()
		if err == nil {
			_, err = w.Write(buf)
		}
		if err != nil {
			return err
		}
		if cap(buf) > keptBuffer {
			buf = nil
		}
	}
}
