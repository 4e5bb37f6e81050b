// Package crossing keeps a server's bulk transfers from crowding a thin link.
//
// TCP shares a link among connections, and cannot make one send less than a few packets in a round trip. So a hundred transfers on a
// thin link overrun it, time out and start again, and leave a region's news a hundredth of it. Here they take turns, as many at once
// as the link's stated rate can feed. A link of a few Gb/s, or one with no stated rate, holds nobody back.
//
// A transfer that hangs or crawls keeps its turn, and leaves the link empty. So transfers belong to parties, such as destinations,
// and each party is sure of an even share of the turns, whatever the others hold.
package crossing

import (
	"context"
	"maps"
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
	parties map[string]*party // those that have a transfer waiting or under way
}

type party struct {
	used    int64 // by those that had to take a turn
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

// change edits a link, and begins the transfers that then fit. One of each party always may, so that a hurried stream starves nobody.
func (t *Turns) change(region string, edit func(*link)) (room int64) {
	room = t.room(region)
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[region]
	if l == nil {
		l = &link{parties: map[string]*party{}}
		t.links[region] = l
	}
	edit(l)
	maps.DeleteFunc(l.parties, func(_ string, p *party) bool { return p.used == 0 && len(p.waiting) == 0 })
	hurried := l.used
	for _, p := range l.parties {
		hurried -= p.used
	}
	for _, name := range slices.Sorted(maps.Keys(l.parties)) {
		for p := l.parties[name]; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			next := p.waiting[0]
			if share := (room - hurried) / int64(len(l.parties)); p.used > 0 && p.used+next.weight > share {
				break
			}
			l.used, p.used = l.used+next.weight, p.used+next.weight
			close(next.begun)
		}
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

// Await is AwaitAs for the server's own transfers within the grid.
func (t *Turns) Await(ctx context.Context, region string, size int64, moved func()) (_ context.Context, done func(), _ error) {
	return t.AwaitAs(ctx, "", region, size, moved)
}

// AwaitAs is Hurry after a wait for the transfer's turn among those of a party, during which it calls moved whenever one of them ends.
// The turn also ends with ctx, since a call to a disk that hangs does not.
func (t *Turns) AwaitAs(ctx context.Context, name, region string, size int64, moved func()) (_ context.Context, done func(), _ error) {
	own := &transfer{weigh(size), make(chan struct{})}
	var p *party
	var ended chan struct{}
	room := t.change(region, func(l *link) {
		if l.parties[name] == nil {
			l.parties[name] = &party{ended: make(chan struct{})}
		}
		p = l.parties[name]
		p.waiting, ended = append(p.waiting, own), p.ended
	})
	leave := func() {
		t.change(region, func(l *link) {
			if i := slices.Index(p.waiting, own); i >= 0 {
				p.waiting = slices.Delete(p.waiting, i, i+1)
				return
			}
			close(p.ended)
			l.used, p.used, p.ended = l.used-own.weight, p.used-own.weight, make(chan struct{})
		})
	}
	for {
		select {
		case <-own.begun:
			unhook := context.AfterFunc(ctx, leave)
			return stripe.Narrow(ctx, room/heaviest), func() {
				if unhook() {
					leave()
				}
			}, nil
		case <-ctx.Done():
			leave()
			return nil, nil, context.Cause(ctx)
		case <-ended:
			moved()
			t.change(region, func(*link) { ended = p.ended })
		}
	}
}
