package staging

import (
	"cmp"
	"maps"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// order has r fetch what it lacks of what is wanted of f.
func (p *Stager) order(f *state.File, want state.Want, r *state.Region, from *state.Source) {
	held := f.In(r)
	t := &state.Transfer{File: f, Region: r, Cache: p.owner(f, r), From: from, Goal: held.With(f, want), Moved: p.Now}
	if !t.Goal.Covers(nil) {
		t.Want = want
	}
	t.Bytes = max(held.Lack(f, nil)-t.Goal.Lack(f, nil), 1)
	t.Left = t.Bytes
	f.Scan.On = f.Scan.On || !f.Staged && len(f.Held) == 0 && f.Stored == nil
	st := f.Stake(r)
	st.Transfer, f.Staged = t, true
	st.Feed(-st.Fed)
	enlist(t, 1)
	t.Cache.Ordered, r.Unblocked = t.Cache.Ordered+t.Left, p.Now
	p.promote(f, r, spec.NeededSoon)
	order := spec.Stage{File: f.ID, Parts: ^held.Parts}
	for _, s := range t.Want {
		order.Selections = append(order.Selections, s.Columns)
	}
	if from.Region != nil {
		order.From = from.Name
		p.promote(f, from.Region, spec.NeededSoon)
	}
	r.Orders.Stage = append(r.Orders.Stage, order)
	p.relack(f, r, held)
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
		r.Path(t.From).Ordered += int64(sign) * t.Left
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

// progress notes that some bytes of a transfer have landed, or have been lost again.
func (p *Stager) progress(t *state.Transfer, before, now state.Blocks) {
	f, r, left := t.File, t.Region, int64(0)
	landed, filled, lost := before.Lack(f, nil)-now.Lack(f, nil), now.Meets(t.Want), !now.Keeps(before)
	if landed == 0 && !filled && !lost {
		return
	}
	if !filled { // columns may be larger than was thought
		left = max(now.Lack(f, nil)-t.Goal.Lack(f, nil), t.Bytes/128, 1)
	}
	p.Meter(r, 0)
	p.setState(t, false, nil)
	r.Ordered, t.Cache.Ordered = r.Ordered+left-t.Left, t.Cache.Ordered+left-t.Left
	r.Path(t.From).Ordered += left - t.Left
	t.Left, t.Moved = left, p.Now
	r.Path(t.From).ShunUntil = 0
	r.Path(t.From).Sent += float64(max(landed, 0))
	switch {
	case filled:
		p.cancel(t)
		p.rerank(f)
		if !now.Covers(nil) { // other readers may want more of it
			p.propose(f, p.only(r))
		}
	case lost || landed < 0: // the order does not cover them
		p.cancel(t)
	}
}

// cancel forgets a transfer. The cache may still complete it.
func (p *Stager) cancel(t *state.Transfer) {
	enlist(t, -1)
	t.Cache.Ordered -= t.Left
	t.File.Stake(t.Region).Transfer = nil
	p.relack(t.File, t.Region, t.Goal)
}

func (p *Stager) withdraw(t *state.Transfer) {
	t.Region.Orders.Unstage = append(t.Region.Orders.Unstage, t.File.ID)
	p.cancel(t)
}

// watch lets a link go on past orders that do not move, as when their origin is down or still hashing.
// Much later such an order is withdrawn, so that another region or another try may have the file; at once, if another source could send it.
func (p *Stager) watch(r *state.Region) {
	patience := func(t *state.Transfer) float64 {
		return 3*p.lookahead(r) + float64(r.Backlog()+t.File.Size/32)/r.Top()
	}
	unwanted := func(t *state.Transfer) bool {
		return len(t.File.Readers) == 0 && t.File.In(r).Empty()
	}
	var newest float64
	for i := 0; i < len(r.Transfers); i++ {
		t := r.Transfers[i]
		newest = max(newest, t.Moved) // it may simply be waiting behind an earlier one
		if unwanted(t) {
			p.withdraw(t)
			i--
		} else if p.Now-newest > patience(t) {
			p.setState(t, true, nil)
			r.Path(t.From).ShunUntil = p.Now + 10*max(p.Config.Lease, patience(t))
			i--
		}
	}
	if p.Now < r.WatchAt {
		return
	}
	r.WatchAt = p.Now + p.lookahead(r)/4
	maps.DeleteFunc(p.resting, func(_ uint64, until float64) bool { return until <= p.Now })
	for _, t := range slices.Clone(r.Stalled) {
		if unwanted(t) || t.Delayed == nil && p.Now-t.Moved > 10*max(p.Config.Lease, patience(t)) || p.replaceable(t) {
			p.withdraw(t)
		}
	}
}

// maxDelayed is how many of one user's files may be awaited from a slow archive.
const maxDelayed = 1000

// orderable reports whether f may be asked for, given how many files its first reader's user awaits from slow archives.
func (p *Stager) orderable(f *state.File, want state.Want) bool {
	until, rests := p.resting[f.ID]
	return (!rests || until <= p.Now) && (len(f.Readers) == 0 || f.Readers[0].Job.Task.Owner.Delayed < maxDelayed) || f.Copied(want)
}

// PutOff takes orders that their origin cannot fill for now off the link. A few stay with the caches, which keep trying them and say why they fail.
// The rest give back their room, and are ordered again later.
func (p *Stager) PutOff(r *state.Region, files []uint64) {
	for _, id := range files {
		at := slices.IndexFunc(r.Transfers, func(t *state.Transfer) bool { return t.File.ID == id })
		if at < 0 {
			continue
		}
		t := r.Transfers[at]
		r.Path(t.From).Candidates.Floor = 0
		if r.Path(t.From).Stuck < MaxStuck/4 {
			p.setState(t, true, nil)
			continue
		}
		p.resting[id], t.File.Staged = p.Now+p.Config.Lease/4, len(t.File.Held) > 0
		p.withdraw(t)
	}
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
	clear(p.owners)
	for _, t := range slices.Concat(r.Transfers, r.Stalled) {
		p.cancel(t)
	}
}
