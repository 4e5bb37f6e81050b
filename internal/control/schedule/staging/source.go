package staging

import (
	"slices"
	"strings"

	"example.org/tess/internal/control/schedule/state"
)

func (p *Stager) newSource(name string, r *state.Region) *state.Source {
	o := &state.Source{Name: name, Region: r, Mirrored: r == nil && strings.Contains(name, " "), Index: len(p.sources)}
	p.sources = append(p.sources, o)
	return o
}

func (p *Stager) originOf(f *state.File) *state.Source {
	if f.Stored != nil {
		return p.wayOut(f.Stored)
	} else if f.Origin != nil {
		return f.Origin
	}
	name := p.Queue.Origin(f.ID)
	if at := slices.IndexFunc(p.sources, func(o *state.Source) bool { return o.Region == nil && o.Name == name }); at >= 0 {
		f.Origin = p.sources[at]
	} else {
		f.Origin = p.newSource(name, nil)
	}
	return f.Origin
}

func (p *Stager) wayOut(r *state.Region) *state.Source {
	if r.Out == nil {
		r.Out = p.newSource(r.Name, r)
	}
	return r.Out
}

// listing returns the source under which f is listed, so that a busy one hides no file that another could send.
func (p *Stager) listing(f *state.File, want state.Want) *state.Source {
	for _, h := range f.Held {
		if h.Meets(want) {
			return p.wayOut(h.Cache.Region)
		}
	}
	return p.originOf(f)
}

// UploadMemory is for how many leases outputs are remembered. They come in waves, which should not each stop the copying.
const UploadMemory = 5

// Uploaded counts the bytes of an output that has left r.
func (p *Stager) Uploaded(r *state.Region, bytes int64) {
	r.Uploads += float64(bytes) / (UploadMemory * p.Config.Lease)
}

// egress is the rate at which o can send; 0 is no known limit. A region sends only what its outputs leave.
func (p *Stager) egress(o *state.Source) float64 {
	if r := o.Region; r != nil && p.Leaving(r) > r.Top()*p.Length/2 {
		return r.Top() / 100
	} else if r != nil {
		return max(o.Region.Top()-o.Region.Uploads, o.Region.Top()/100)
	}
	var sum float64
	for name := range strings.SplitSeq(o.Name, " ") { // caches spread files over mirrors
		if p.Config.Egress[name] == 0 {
			return 0
		}
		sum += p.Config.Egress[name]
	}
	return sum
}

// secondHand reports whether r should wait for another region's copy of f, so that origins send little twice:
// it has evicted f, or f only follows jobs that were interrupted.
func secondHand(f *state.File, r *state.Region) bool {
	return f.Evicted(r) != 0 || !slices.ContainsFunc(f.Readers, func(rd state.Reader) bool { return !rd.Job.Interrupted() })
}

// MaxStuck is how many of a link's orders with one source may be stuck before that gets no more.
const MaxStuck = 8

func givesUpOn(r *state.Region, o *state.Source) bool { return r.Path(o).Stuck >= MaxStuck }

// leastSpare is the part of a region's way out that its outputs must leave for it to send files too.
const leastSpare = 0.4

// supplier returns the source that should send f to r fastest now, or nil if none has room for a file of that value.
// An origin with a cap comes last, since only it has the first copies. So does one that has lately sent nothing of an order.
// Any other is preferred, since a region's way out also carries its outputs.
// A region that has lately failed to send comes after either, since its way out may be full of what the leader does not know.
func (p *Stager) supplier(f *state.File, want state.Want, r *state.Region, value float64) (best *state.Source) {
	var most float64
	consider := func(o *state.Source, preference float64) {
		pace := p.pace(o, r)
		if givesUpOn(r, o) || pace < goodPace && orderedFrom(r, o) >= pace*r.Top()*p.lookahead(r) {
			return
		}
		if share, ok := p.egressFor(o, r, value); ok && min(pace, share)*preference > most {
			best, most = o, min(pace, share)*preference
		}
	}
	origin, others := p.originOf(f), false
	for _, h := range f.Held {
		if h.Meets(want) && h.Cache.Region != r {
			o := p.wayOut(h.Cache.Region)
			if p.egress(o) > leastSpare*o.Region.Top() || givesUpOn(r, origin) || f.Evicted(r) != 0 && !p.thrifty(r) {
				shunned := p.Now < r.Path(o).ShunUntil
				others = others || !givesUpOn(r, o) && (f.Evicted(r) != 0 || p.egress(o) > r.Top()/3 && !shunned)
				if shunned {
					consider(o, 1e-4)
				} else {
					consider(o, 1)
				}
			}
		}
	}
	if !others || !secondHand(f, r) {
		preference := 1 / goodPace
		if p.egress(origin) > 0 || p.Now < r.Path(origin).ShunUntil {
			preference = 0.01
		}
		consider(origin, preference)
	}
	return best
}

// egressFor returns the part of r's link that o could fill beside the links that draw on it now, and whether r may join them.
// Links that shared it would all be slow, so r may only if those whose files are worth more leave it room. The others then
// turn elsewhere at their next file.
func (p *Stager) egressFor(o *state.Source, r *state.Region, value float64) (share float64, ok bool) {
	limit := p.egress(o)
	if limit == 0 {
		return 1, true
	}
	var drawn, ahead float64
	for _, other := range p.Regions {
		if other != r && orderedFrom(other, o) > 0 {
			drawn += other.Top()
			if other.Drawing*p.Weights.Turns >= value {
				ahead += other.Top()
			}
		}
	}
	return limit / (drawn + r.Top()), ahead == 0 || ahead < limit-r.Top()/10
}

// orderedFrom is the bytes that r awaits from o, of orders that are moving.
func orderedFrom(r *state.Region, o *state.Source) float64 {
	if o.Index >= len(r.Paths) {
		return 0
	}
	return float64(r.Paths[o.Index].Ordered)
}

// replaceable reports whether another source would now send what t is for.
func (p *Stager) replaceable(t *state.Transfer) bool {
	if !t.File.Copied(t.Want) {
		return false
	}
	o := p.supplier(t.File, t.Want, t.Region, t.Region.Marginal)
	return o != nil && o != t.From
}

const (
	// paceMemory is for how many lookaheads a path's pace is remembered, and goodPace is one that fills a link well enough.
	paceMemory = 200
	goodPace   = 0.7
)

// pace is the part of what r has lately asked of o that it has sent. That shows a limit which no cap states: an origin's, or that
// of the network between two regions. It never leaves a link idle, since a slow link makes a good source look slow too.
func (p *Stager) pace(o *state.Source, r *state.Region) float64 {
	path, trust := r.Path(o), 2*r.Top()*p.lookahead(r)
	return min((path.Sent+trust)/(path.Asked+trust), 1)
}

// meterPaths counts what each link has asked of its sources since the last call. Old counts fade, so a slow source is tried again.
func (p *Stager) meterPaths() {
	dt := p.Now - p.metered
	if dt == 0 {
		return
	}
	p.metered = p.Now
	for _, r := range p.Regions {
		fade := 1 / (1 + dt/(paceMemory*p.lookahead(r)))
		for i := range r.Paths {
			r.Paths[i].Sent *= fade
			r.Paths[i].Asked *= fade
		}
		r.Uploads /= 1 + dt/(UploadMemory*p.Config.Lease)
		if r.Backlog() > 0 { // readers go first, so a slow order says nothing of its source
			continue
		}
		for _, t := range r.Transfers {
			r.Path(t.From).Asked += r.Top() * dt / float64(len(r.Transfers))
		}
	}
}
