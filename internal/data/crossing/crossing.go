// Package crossing keeps a server's bulk transfers from crowding a thin link.
//
// TCP shares a link among connections, and cannot make one send less than a few packets in a round trip. So a hundred transfers on a
// thin link overrun it, time out and start again, and leave a region's news a hundredth of it. Here they take turns, as many at once
// as the link's stated rate can feed. A link of a few Gb/s, or one with no stated rate, holds nobody back.
package crossing

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/stripe"
)

const (
	// What is under way would take the link this long.
	depth = 500 * time.Millisecond
	// A transfer counts for its size, within these bounds. The rest of a large one has yet to reach the network.
	lightest, heaviest = 16 << 10, 256 << 10
)

// Turns has one server's transfers over regions' links. It is safe for concurrent use.
type Turns struct {
	self      *api.Node
	directory func() *api.Directory

	mu    sync.Mutex
	links map[string]*link // by region
}

type link struct {
	used    int64
	patient int // of those under way, how many had to take a turn
	waiting []*transfer
	ended   chan struct{} // closed when one next does
}

type transfer struct {
	weight int64
	begun  chan struct{}
}

// New returns the turns of a server. It shares each link evenly with those of its role and region.
func New(role api.Role, region string, directory func() *api.Directory) *Turns {
	return &Turns{self: &api.Node{Role: role, Region: region}, directory: directory, links: map[string]*link{}}
}

// room is this server's part of what may be under way on a region's link.
func (t *Turns) room(region string) int64 {
	d := t.directory()
	rate := d.Region(region).GetLinkBytesPerS()
	if rate == 0 {
		return math.MaxInt64
	}
	sharers := slices.DeleteFunc(d.Servers(t.self.GetRole(), t.self.GetRegion()), func(n *api.Node) bool { return n.GetRegion() != t.self.GetRegion() })
	return int64(rate*depth.Seconds()) / int64(max(len(sharers), 1))
}

// change edits a link, and begins the transfers that then fit. One always may, so that a hurried stream starves nobody.
func (t *Turns) change(region string, edit func(*link)) (room int64) {
	room = t.room(region)
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[region]
	if l == nil {
		l = &link{ended: make(chan struct{})}
		t.links[region] = l
	}
	for edit(l); len(l.waiting) > 0 && (l.patient == 0 || l.used+l.waiting[0].weight <= room); l.waiting = l.waiting[1:] {
		l.used, l.patient = l.used+l.waiting[0].weight, l.patient+1
		close(l.waiting[0].begun)
	}
	return room
}

func weigh(size int64) int64 { return min(max(size, lightest), heaviest) }

// Clear reports whether the whole of a transfer would fit beside those that are under way.
func (t *Turns) Clear(region string, size int64) bool {
	room := t.change(region, func(l *link) { size += l.used })
	return size <= room
}

// Hurry counts a transfer that must not wait, until done is called. It is to be made with the context returned.
func (t *Turns) Hurry(ctx context.Context, region string, size int64) (_ context.Context, done func()) {
	room := t.change(region, func(l *link) { l.used += weigh(size) })
	return stripe.Narrow(ctx, room/heaviest), func() { t.change(region, func(l *link) { l.used -= weigh(size) }) }
}

// Await is Hurry after a wait for the transfer's turn, during which it calls moved whenever another ends.
func (t *Turns) Await(ctx context.Context, region string, size int64, moved func()) (_ context.Context, done func(), _ error) {
	own := &transfer{weigh(size), make(chan struct{})}
	var ended chan struct{}
	room := t.change(region, func(l *link) { l.waiting, ended = append(l.waiting, own), l.ended })
	done = func() {
		t.change(region, func(l *link) {
			if i := slices.Index(l.waiting, own); i >= 0 {
				l.waiting = slices.Delete(l.waiting, i, i+1)
				return
			}
			close(l.ended)
			l.used, l.patient, l.ended = l.used-own.weight, l.patient-1, make(chan struct{})
		})
	}
	for {
		select {
		case <-own.begun:
			return stripe.Narrow(ctx, room/heaviest), done, nil
		case <-ctx.Done():
			done()
			return nil, nil, context.Cause(ctx)
		case <-ended:
			moved()
			t.change(region, func(l *link) { ended = l.ended })
		}
	}
}
