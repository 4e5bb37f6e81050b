package virtual

import (
	"container/heap"
	"math"
	"slices"
)

// A pipe is a rate that its flows share equally, as TCP connections do: a site's link one way, a
// region's way out, a cache's serving or a store's intake. One without a limit is nil.
type pipe struct {
	rate    float64
	each    float64 // the most that one flow gets in a second, if there is such a limit
	level   float64 // the bytes that a flow would have had by now, had it always been here
	live    int
	shares  shares
	debt    float64 // bytes that were sent beside the flows
	carried float64
}

// A flow is bytes on their way through some pipes. It has arrived when each has carried them all.
type flow struct {
	left   int
	done   func()
	reader *attempt
	shares [4]share
}

type share struct {
	pipe *pipe // nil once it has carried the bytes, or they are not wanted
	flow *flow
}

func (w *world) newPipe(rate float64) *pipe {
	if rate == 0 {
		return nil
	}
	w.pipes = append(w.pipes, &pipe{rate: rate})
	return w.pipes[len(w.pipes)-1]
}

// pour starts a flow. If nothing holds the bytes back it returns nil, and does not call done.
func pour(bytes float64, done func(), through ...*pipe) (f *flow) {
	for _, p := range through {
		if p == nil || bytes == 0 {
			continue
		} else if f == nil {
			f = &flow{done: done}
		}
		f.shares[f.left] = share{p, f}
		p.shares = append(p.shares, queued{&f.shares[f.left], p.level + bytes})
		heap.Fix(&p.shares, len(p.shares)-1)
		f.left++
		p.live++
	}
	return f
}

// pourOrDo is pour that calls done at once if nothing holds the bytes back.
func pourOrDo(bytes float64, done func(), through ...*pipe) *flow {
	f := pour(bytes, done, through...)
	if f == nil {
		done()
	}
	return f
}

// underWay reports whether a flow, which may be nil, has neither arrived nor been cancelled.
func (f *flow) underWay() bool {
	return f != nil && slices.ContainsFunc(f.shares[:], func(s share) bool { return s.pipe != nil })
}

// most is what its flows could take in one step, whatever its rate.
func (p *pipe) most(step float64) float64 {
	if p.each == 0 {
		return math.Inf(1)
	}
	return p.each * step * float64(p.live)
}

// turns let so many transfers be under way, in the order in which they ask.
type turns struct {
	free    int
	waiting []func(endTurn func())
}

func (t *turns) take(begin func(endTurn func())) {
	if t.free == 0 {
		t.waiting = append(t.waiting, begin)
		return
	}
	t.free--
	begin(func() {
		if t.free++; len(t.waiting) > 0 {
			next := t.waiting[0]
			t.waiting = t.waiting[1:]
			t.take(next)
		}
	})
}

// cancel stops a flow, which may be nil.
func (f *flow) cancel() {
	for i := 0; f != nil && i < len(f.shares); i++ {
		if s := &f.shares[i]; s.pipe != nil {
			s.pipe.live--
			s.pipe = nil
		}
	}
}

// run carries up to so many bytes, and returns what is left of them.
func (p *pipe) run(budget float64) float64 {
	paid := min(p.debt, budget)
	p.debt, budget, p.carried = p.debt-paid, budget-paid, p.carried+paid
	for len(p.shares) > 0 {
		s := p.shares[0]
		if s.pipe == nil {
			heap.Pop(&p.shares)
			continue
		}
		need := max(s.end-p.level, 0) * float64(p.live)
		if need > budget {
			p.level, p.carried = p.level+budget/float64(p.live), p.carried+budget
			return 0
		}
		heap.Pop(&p.shares)
		p.level, budget, p.carried = max(p.level, s.end), budget-need, p.carried+need
		s.pipe = nil
		p.live--
		if s.flow.left--; s.flow.left == 0 {
			s.flow.done()
		}
	}
	return budget
}

// aside is what a transfer that is no flow may take of a pipe in one step: as much as one more flow would get.
func (p *pipe) aside(step float64) float64 {
	if p == nil {
		return math.Inf(1)
	}
	return (p.rate*step - p.debt) / float64(p.live+1)
}

// throttle multiplies the rate of a pipe, which may have none.
func (p *pipe) throttle(factor float64) {
	if p != nil {
		p.rate *= factor
	}
}

type queued struct {
	*share
	end float64 // the pipe's level once it has carried the bytes
}

type shares []queued

func (s shares) Len() int           { return len(s) }
func (s shares) Less(i, j int) bool { return s[i].end < s[j].end }
func (s shares) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *shares) Push(x any)        { *s = append(*s, x.(queued)) }
func (s *shares) Pop() any {
	last := len(*s) - 1
	(*s)[last], *s = queued{}, (*s)[:last]
	return nil
}
