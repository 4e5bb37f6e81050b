package frontend

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// A body is one request's room at admission control. It is charged for what has arrived, never for what is announced.
type body struct {
	user  *applicant
	size  int64
	began time.Time
	cut   func() // ends its read
	gone  bool   // its room has been given back
}

// enter registers a body that is about to be read.
func (g *admission) enter(user string, w http.ResponseWriter) *body {
	g.mu.Lock()
	defer g.mu.Unlock()
	v := g.users[user]
	if v == nil {
		v = newApplicant(user)
		g.users[user] = v
	}
	v.requests++
	b := &body{user: v, began: time.Now()}
	b.cut = func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) } // or else its next bytes end it
	g.reading[b] = true
	return b
}

func (g *admission) leave(b *body) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.free(b)
	b.user.requests--
	if b.user.requests == 0 {
		delete(g.users, b.user.name)
	}
}

func (g *admission) free(b *body) {
	g.bodies, b.user.bodies = g.bodies-b.size, b.user.bodies-b.size
	b.size, b.gone = 0, true
	delete(g.reading, b)
}

// grow gives a body room for size bytes in all, without waiting. If need be it takes the room of slow callers, largest first.
func (g *admission) grow(b *body, size int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	more := size - b.size
	if b.gone || b.user.bodies+more > bodyBudgetPerUser {
		return false
	}
	for g.bodies+more > bodyBudget {
		var slow *body
		for other := range g.reading {
			if other != b && time.Since(other.began) > slowBody && (slow == nil || other.size > slow.size) {
				slow = other
			}
		}
		if slow == nil {
			return false
		}
		g.free(slow)
		slow.cut()
	}
	g.bodies, b.user.bodies, b.size = g.bodies+more, b.user.bodies+more, size
	return true
}

// arrived ends a body's reading, and reports whether it has kept its room.
func (g *admission) arrived(b *body) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.reading, b)
	return !b.gone
}

// read takes in a body. Its length is negative if it is not known.
func (g *admission) read(b *body, from io.Reader, length int64) (data []byte, err error) {
	for err == nil {
		if len(data) == cap(data) {
			size := min(max(2*int64(len(data)), leastBody), api.MaxRequest)
			if length > int64(len(data)) {
				size = min(size, length)
			}
			if !g.grow(b, max(size, leastBody)) {
				return nil, busy()
			}
			data = append(make([]byte, 0, size), data...)
		}
		// The byte after a full buffer is read apart, so that the end of a body takes no more room.
		var n int
		n, err = from.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		if len(data) == cap(data) && err == nil {
			from, err = peek(from)
		}
		if len(data) == api.MaxRequest && err == nil {
			return nil, tooLarge()
		}
	}
	if !g.arrived(b) {
		return nil, busy()
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}

// peek returns io.EOF if r has ended, and otherwise a reader of all that it has left.
func peek(r io.Reader) (io.Reader, error) {
	next := make([]byte, 1)
	_, err := io.ReadFull(r, next)
	return io.MultiReader(bytes.NewReader(next), r), err
}

func tooLarge() error {
	return invalid("the request has more than the limit of %s", units.Size(api.MaxRequest).Human())
}

// What the parts of a request take in memory, with the slack of the slices that hold them.
const (
	messageCost = 64
	fieldCost   = 16
	mapCost     = 256
	textCost    = 32
)

// decodedSize estimates the memory that a request's message would take. Two bytes on the wire can be a hundred.
func decodedSize(r *http.Request, data []byte) int64 {
	kind := r.Header.Get("Content-Type")
	if strings.Contains(kind, "json") {
		return int64(len(data) + mapCost*bytes.Count(data, []byte("{")) + textCost*bytes.Count(data, []byte(",")))
	}
	const envelope = 5
	if strings.HasPrefix(kind, "application/grpc") && len(data) >= envelope {
		data = data[envelope:]
	}
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(r.URL.Path, "/"), "/", ".")))
	if method, ok := found.(protoreflect.MethodDescriptor); ok {
		return messageSize(method.Input(), data)
	}
	return int64(len(data))
}

// messageSize stops at anything malformed, as decoding will.
func messageSize(message protoreflect.MessageDescriptor, data []byte) int64 {
	fields := message.Fields()
	size, lastMap := int64(messageCost+fieldCost*fields.Len()), protowire.Number(0)
	for len(data) > 0 {
		number, wire, n := protowire.ConsumeField(data)
		if n < 0 {
			break
		}
		_, _, tag := protowire.ConsumeTag(data)
		field, text := fields.ByNumber(number), data[tag:n]
		data = data[n:]
		switch {
		case field == nil:
			size += int64(n)
		case wire != protowire.BytesType:
			size += int64(n) + fieldCost
		case field.Message() != nil:
			inner, _ := protowire.ConsumeBytes(text)
			size += messageSize(field.Message(), inner)
			if field.IsMap() && number != lastMap {
				size, lastMap = size+mapCost, number
			}
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
			size += int64(n) + textCost
		default: // packed numbers
			size += int64(8 * n)
		}
	}
	return size
}
