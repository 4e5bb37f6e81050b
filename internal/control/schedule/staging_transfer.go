package schedule

import (
	"cmp"
	"slices"
)

// order has r fetch what it lacks of f.
func (p *stager) order(f *file, r *region, from *source) {
	parts := ^f.parts(r)
	t := &transfer{file: f, region: r, cache: p.owner(f, r), from: from, left: f.bytes(parts), moved: p.now}
	st := f.stake(r)
	st.transfer, f.staged = t, true
	st.feed(-st.fed)
	enlist(t, 1)
	t.cache.ordered, r.unblocked = t.cache.ordered+t.left, p.now
	p.promote(f, r, NeededSoon)
	order := Stage{File: f.id, Parts: parts}
	if from.region != nil {
		order.From = from.name
		p.promote(f, from.region, NeededSoon)
	}
	r.orders.Stage = append(r.orders.Stage, order)
	p.relack(f, r, -t.left)
	p.proposeNeighbours(f, r)
}

// enlist puts t in the list of its link that its state calls for, or with a sign of -1 takes it off.
func enlist(t *transfer, sign int) {
	r, list := t.region, &t.region.stalled
	switch {
	case t.delayed != nil:
		t.delayed.delayed += sign
	case t.stuck:
		r.path(t.from).stuck += sign
	default:
		r.ordered, list = r.ordered+int64(sign)*t.left, &r.transfers
	}
	if sign > 0 {
		*list = append(*list, t)
	} else {
		*list = without(*list, t)
	}
}

func (p *stager) setState(t *transfer, stuck bool, delayed *user) {
	if t.stuck != stuck || t.delayed != delayed {
		enlist(t, -1)
		t.stuck, t.delayed = stuck, delayed
		enlist(t, 1)
	}
}

// progress notes that some bytes of a transfer have landed, or, if they are negative, have been lost again.
func (p *stager) progress(t *transfer, bytes int64) {
	r := t.region
	p.meter(r, 0)
	p.setState(t, false, nil)
	t.left, t.moved = t.left-bytes, p.now
	r.ordered, t.cache.ordered = r.ordered-bytes, t.cache.ordered-bytes
	r.path(t.from).sent += float64(max(bytes, 0))
	if bytes < 0 { // the order does not cover them
		p.cancel(t)
	} else if t.left == 0 {
		p.cancel(t)
		p.rerank(t.file)
	}
}

// cancel forgets a transfer. The cache may still complete it.
func (p *stager) cancel(t *transfer) {
	enlist(t, -1)
	t.cache.ordered -= t.left
	t.file.stake(t.region).transfer = nil
	if t.left > 0 {
		p.relack(t.file, t.region, t.left)
	}
}

func (p *stager) withdraw(t *transfer) {
	t.region.orders.Unstage = append(t.region.orders.Unstage, t.file.id)
	p.cancel(t)
}

// watch lets a link go on past orders that do not move, as when their origin is down or still hashing.
// Much later such an order is withdrawn, so that another region or another try may have the file; at once, if a region could send it.
func (p *stager) watch(r *region) {
	patience := func(t *transfer) float64 {
		return 3*p.lookahead(r) + float64(r.backlog()+t.file.size/32)/r.top()
	}
	unwanted := func(t *transfer) bool { return len(t.file.readers) == 0 && t.left == t.file.size }
	var newest float64
	for i := 0; i < len(r.transfers); i++ {
		t := r.transfers[i]
		newest = max(newest, t.moved) // it may simply be waiting behind an earlier one
		if unwanted(t) {
			p.withdraw(t)
			i--
		} else if p.now-newest > patience(t) {
			p.setState(t, true, nil)
			i--
		}
	}
	if p.now < r.watchAt {
		return
	}
	r.watchAt = p.now + p.lookahead(r)/4
	for _, t := range slices.Clone(r.stalled) {
		if unwanted(t) || t.delayed == nil && p.now-t.moved > 10*max(p.cfg.Lease, patience(t)) || t.from.region == nil && p.copyable(t.file, r) {
			p.withdraw(t)
		}
	}
}

// maxDelayed is how many of one user's files may be awaited from a slow archive.
const maxDelayed = 1000

// orderable reports whether f may be asked for, given how many files its first reader's user awaits from slow archives.
func (p *stager) orderable(f *file) bool {
	return len(f.readers) == 0 || f.readers[0].job.task.user.delayed < maxDelayed || f.copied()
}

// setDelayed takes the files that c has asked for, and whose archive has yet to begin sending.
func (p *stager) setDelayed(c *cache, files []uint64) {
	r, delayed := c.region, map[*transfer]bool{}
	for _, id := range files {
		if f := p.files[id]; f != nil && len(f.readers) > 0 && f.find(r) != nil && f.find(r).transfer != nil {
			t := f.find(r).transfer
			delayed[t] = true
			p.setState(t, false, cmp.Or(t.delayed, f.readers[0].job.task.user))
		}
	}
	for _, t := range slices.Clone(r.stalled) {
		if t.cache == c && t.delayed != nil && !delayed[t] {
			t.moved = p.now
			p.setState(t, false, nil)
		}
	}
}

// unavailable takes word that no origin can supply f.
func (p *stager) unavailable(f *file) {
	for _, st := range f.stakes {
		if st.transfer != nil {
			p.cancel(st.transfer)
		}
	}
}

// reset forgets r's orders when its caches have changed, since their owners may have.
func (p *stager) reset(r *region) {
	for _, t := range slices.Concat(r.transfers, r.stalled) {
		p.cancel(t)
	}
}
