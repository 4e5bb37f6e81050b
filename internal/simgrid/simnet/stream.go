package simnet

import (
	"slices"
	"syscall"
	"time"
)

// These are Linux's, and a window changes as CUBIC's does while losses are frequent.
const (
	packet, header         = 1448, 52
	firstWindow            = 10 * packet
	backOff, growth        = 0.7, 0.53
	leastBuffer, mostAhead = 128 << 10, 6 << 20
	leastTimeout           = 200 * time.Millisecond
	mostTimeout            = 2 * time.Minute
	mostTries              = 15
)

// A segment is some packets that travel together, so that a fast stream costs few events. A loss costs it one of them.
type segment struct {
	data    []byte    // nil is the end of the stream
	arrives time.Time // zero while it is lost
}

type ack struct {
	at   time.Time
	size int
}

// A stream carries the bytes of one direction. They are unsent, in flight, or there and unread.
type stream struct {
	from *conn
	path []*Link

	unsent          []byte
	finished, ended bool // the end has been written, and sent
	segments        []*segment
	unread          int   // in those
	acks            []ack // in the order of time. They are taken only when something waits to be sent.
	flight          int

	window, threshold float64
	recovered         time.Time // losses before then are part of the last
	next              timer
}

func newStream(from *conn) stream {
	return stream{from: from, path: from.host.net.route(from.host.name, from.peer.host.name), window: firstWindow, threshold: mostAhead}
}

// room is what the send buffer would still take.
func (s *stream) room() int { return max(max(int(s.window), leastBuffer)-len(s.unsent), 0) }

func (s *stream) put(p []byte) {
	s.unsent = append(s.unsent, p...)
	s.send()
}

func (s *stream) finish() {
	s.finished = true
	s.send()
}

func (s *stream) send() {
	if h := s.from.host; h.frozen() {
		s.next.setBy(h.net, h.thaws, s.send)
		return
	}
	for now, limited := time.Now(), float64(s.flight) > s.window/2; len(s.acks) > 0 && !s.acks[0].at.After(now); s.acks = s.acks[1:] {
		size := float64(s.acks[0].size)
		if s.flight -= s.acks[0].size; !limited {
			continue
		} else if s.window >= s.threshold {
			size *= growth * packet / s.window
		}
		s.window = min(s.window+size, mostAhead)
	}
	if s.from.peer.err != nil { // nobody will read them
		s.segments, s.unread = nil, 0
	}
	for len(s.unsent) > 0 && s.flight < int(s.window) && s.unread < mostAhead {
		size := min(len(s.unsent), max(int(s.window)/8/packet, 1)*packet)
		s.begin(s.unsent[:size:size])
		s.unsent = s.unsent[size:]
		s.from.changed.Broadcast()
	}
	if len(s.unsent) == 0 && s.finished && !s.ended {
		s.ended = true
		s.begin(nil)
	} else if len(s.unsent) > 0 && len(s.acks) > 0 {
		s.next.setBy(s.from.host.net, s.acks[0].at, s.send)
	}
}

func (s *stream) begin(data []byte) {
	g := &segment{data: data}
	s.segments, s.unread, s.flight = append(s.segments, g), s.unread+len(data), s.flight+len(data)
	s.transmit(g, len(data), 0)
}

// transmit sends size bytes of a segment: all of them at first, and after a loss one packet.
func (s *stream) transmit(g *segment, size, timeouts int) {
	n, to, now := s.from.host.net, s.from.peer, time.Now()
	later := func(wait time.Duration, do func()) { time.AfterFunc(wait, func() { n.Change(do) }) }
	back, _ := latency(to.out.path)
	if !n.passes(s.from.host, to.host) || size >= packet && slices.ContainsFunc(s.path, func(l *Link) bool { return l.Narrow }) {
		if s.window = packet; timeouts == mostTries || s.from.host.off {
			s.from.fail(syscall.ETIMEDOUT)
		} else {
			later(min((leastTimeout+2*back)<<timeouts, mostTimeout), func() { s.transmit(g, size, timeouts+1) })
		}
		return
	}
	took, lost := n.carry(s.path, size+header)
	switch {
	case lost:
		if !now.Before(s.recovered) {
			s.window = max(s.window*backOff, 2*packet)
			s.threshold, s.recovered = s.window, now.Add(took+back)
		}
		if s.flight <= 3*packet { // too few follow it to show the loss
			took += leastTimeout
		}
		later(took+back, func() { s.transmit(g, min(size, packet), 0) })
	case to.err != nil && g.data != nil:
		later(took+back, func() { s.from.fail(syscall.ECONNRESET) })
	default:
		g.arrives = now.Add(took)
		acked := ack{g.arrives.Add(back), len(g.data)}
		i, _ := slices.BinarySearchFunc(s.acks, acked, func(a, b ack) int { return a.at.Compare(b.at) })
		s.acks = slices.Insert(s.acks, i, acked)
		if to.changed.Broadcast(); len(s.unsent) > 0 {
			s.next.setBy(n, acked.at, s.send)
		}
	}
}

// take copies what has arrived in order. If nothing has, next is when something will, or zero if that is not known yet.
func (s *stream) take(p []byte) (n int, next time.Time, ended bool) {
	for now := time.Now(); len(s.segments) > 0 && n < len(p); {
		g := s.segments[0]
		if g.arrives.IsZero() || g.arrives.After(now) {
			next = g.arrives
			break
		} else if ended = g.data == nil; ended {
			break
		}
		copied := copy(p[n:], g.data)
		if n, g.data = n+copied, g.data[copied:]; len(g.data) == 0 {
			s.segments = s.segments[1:]
		}
	}
	full := s.unread >= mostAhead
	if s.unread -= n; full {
		s.send()
	}
	return n, next, ended
}
