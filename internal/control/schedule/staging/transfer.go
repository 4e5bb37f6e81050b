package staging

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// order has r fetch what it lacks of f.
func (p *Stager) order(f *state.File, r *state.Region, from *state.Source) {
	parts := ^f.Parts(r)
	t := &state.Transfer{File: f, Region: r, Cache: p.owner(f, r), From: from, Left: f.Bytes(parts), Moved: p.Now}
	st := f.Stake(r)
	st.Transfer, f.Staged = t, true
	st.Feed(-st.Fed)
	enlist(t, 1)
	t.Cache.Ordered, r.Unblocked = t.Cache.Ordered+t.Left, p.Now
	p.promote(f, r, spec.NeededSoon)
	order := spec.Stage{File: f.ID, Parts: parts}
	if from.Region != nil {
		order.From = from.Name
		p.promote(f, from.Region, spec.NeededSoon)
	}
	r.Orders.Stage = append(r.Orders.Stage, order)
	p.relack(f, r, -t.Left)
	p.proposeNeighbours(f, r)
}

// enlist puts t in the list of its link that its state calls for, or with a sign of -1 takes it off.
func enlist(t *state.Transfer, sign int) {
	r, list := t.Region, &t.Region.Stalled
	switch {
	case t.Delayed != nil:
		t.Delayed.Delayed += sign
	case t.Stuck:
		r.Path(t.From).Stuck += sign
	default:
		r.Ordered, list = r.Ordered+int64(sign)*t.Left, &r.Transfers
	}
	if sign > 0 {
		*list = append(*list, t)
	} else {
		*list = state.Without(*list, t)
	}
}

func (p *Stager) setState(t *state.Transfer, stuck bool, delayed *state.User) {
	if t.Stuck != stuck || t.Delayed != delayed {
		enlist(t, -1)
		t.Stuck, t.Delayed = stuck, delayed
		enlist(t, 1)
	}
}

// progress notes that some bytes of a transfer have landed, or, if they are negative, have been lost again.
func (p *Stager) progress(t *state.Transfer, bytes int64) {
	r := t.Region
	p.Meter(r, 0)
	p.setState(t, false, nil)
	t.Left, t.Moved = t.Left-bytes, p.Now
	r.Ordered, t.Cache.Ordered = r.Ordered-bytes, t.Cache.Ordered-bytes
	r.Path(t.From).Sent += float64(max(bytes, 0))
	if bytes < 0 { // the order does not cover them
		p.cancel(t)
	} else if t.Left == 0 {
		p.cancel(t)
		p.rerank(t.File)
	}
}

// cancel forgets a transfer. The cache may still complete it.
func (p *Stager) cancel(t *state.Transfer) {
	enlist(t, -1)
	t.Cache.Ordered -= t.Left
	t.File.Stake(t.Region).Transfer = nil
	if t.Left > 0 {
		p.relack(t.File, t.Region, t.Left)
	}
}

func (p *Stager) withdraw(t *state.Transfer) {
	t.Region.Orders.Unstage = append(t.Region.Orders.Unstage, t.File.ID)
	p.cancel(t)
}

// watch lets a link go on past orders that do not move, as when their origin is down or still hashing.
// Much later such an order is withdrawn, so that another region or another try may have the file; at once, if a region could send it.
func (p *Stager) watch(r *state.Region) {
	patience := func(t *state.Transfer) float64 {
		return 3*p.lookahead(r) + float64(r.Backlog()+t.File.Size/32)/r.Top()
	}
	unwanted := func(t *state.Transfer) bool { return len(t.File.Readers) == 0 && t.Left == t.File.Size }
	var newest float64
	for i := 0; i < len(r.Transfers); i++ {
		t := r.Transfers[i]
		newest = max(newest, t.Moved) // it may simply be waiting behind an earlier one
		if unwanted(t) {
			p.withdraw(t)
			i--
		} else if p.Now-newest > patience(t) {
			p.setState(t, true, nil)
			i--
		}
	}
	if p.Now < r.WatchAt {
		return
	}
	r.WatchAt = p.Now + p.lookahead(r)/4
	for _, t := range slices.Clone(r.Stalled) {
		if unwanted(t) || t.Delayed == nil && p.Now-t.Moved > 10*max(p.Config.Lease, patience(t)) || t.From.Region == nil && p.copyable(t.File, r) {
			p.withdraw(t)
		}
	}
}

// maxDelayed is how many of one user's files may be awaited from a slow archive.
const maxDelayed = 1000

// orderable reports whether f may be asked for, given how many files its first reader's user awaits from slow archives.
func (p *Stager) orderable(f *state.File) bool {
	return len(f.Readers) == 0 || f.Readers[0].Job.Task.Owner.Delayed < maxDelayed || f.Copied()
}

// SetDelayed takes the files that c has asked for, and whose archive has yet to begin sending.
func (p *Stager) SetDelayed(c *state.Cache, files []uint64) {
	r, delayed := c.Region, map[*state.Transfer]bool{}
	for _, id := range files {
		if f := p.Files[id]; f != nil && len(f.Readers) > 0 && f.Find(r) != nil && f.Find(r).Transfer != nil {
			t := f.Find(r).Transfer
			delayed[t] = true
			if t.Delayed == nil { // the files that kept others off the list may be worth nothing now
				r.Path(p.originOf(f)).Candidates.Floor = 0
			}
			p.setState(t, false, cmp.Or(t.Delayed, f.Readers[0].Job.Task.Owner))
		}
	}
	for _, t := range slices.Clone(r.Stalled) {
		if t.Cache == c && t.Delayed != nil && !delayed[t] {
			t.Moved = p.Now
			p.setState(t, false, nil)
		}
	}
}

// Unavailable takes word that no origin can supply f.
func (p *Stager) Unavailable(f *state.File) {
	for _, st := range f.Stakes {
		if st.Transfer != nil {
			p.cancel(st.Transfer)
		}
	}
}

// Reset forgets r's orders when its caches have changed, since their owners may have.
func (p *Stager) Reset(r *state.Region) {
	for _, t := range slices.Concat(r.Transfers, r.Stalled) {
		p.cancel(t)
	}
}
