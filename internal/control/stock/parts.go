package stock

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A ledger goes to the leader in parts, each of which is logged as it arrives. A job's sightings travel together, oldest first.

// errands are the jobs of which the leader is to be told.
type errands struct {
	news   []jobID // that have had a report since. It goes first, since it may commit.
	owed   []jobID // of which this leader may never have heard
	again  []jobID // of which it has, but whose verdict may have changed
	debt   int     // counts the calls of Owe
	unpaid int     // jobs that were taken from owed, and have had no answer
}

// A Part is what one call returns.
type Part struct {
	Sightings []*api.Sighting
	Bytes     int
	Repeats   int // the sightings that the leader has had before

	news, owed []jobID
	debt       int
}

// Owe is for a leader that may have heard of no sighting.
func (l *Ledger) Owe() {
	l.errands = errands{owed: slices.SortedFunc(maps.Keys(l.seen), jobID.compare), debt: l.errands.debt + 1}
}

// Owes reports whether a leader has yet to answer for some job that had a sighting at the last Owe.
func (l *Ledger) Owes() bool { return len(l.errands.owed)+l.errands.unpaid > 0 }

// AskAgain has all that is not settled returned once more, when nothing else waits.
func (l *Ledger) AskAgain() { l.errands.again = slices.SortedFunc(maps.Keys(l.seen), jobID.compare) }

// Asking reports whether that has yet to end.
func (l *Ledger) Asking() bool { return len(l.errands.again) > 0 }

// NextPart ends with the job that passes either bound. It is empty if nothing waits. Returned must follow.
func (l *Ledger) NextPart(sightings, bytes int) *Part {
	e := &l.errands
	p, taken := &Part{debt: e.debt}, map[jobID]bool{}
	take := func(from *[]jobID, share int) []jobID {
		all, n := *from, 0
		for ; n < len(all) && share*len(p.Sightings) < sightings && share*p.Bytes < bytes; n++ {
			if taken[all[n]] {
				continue
			}
			taken[all[n]] = true
			for _, s := range l.seen[all[n]] {
				p.Sightings, p.Bytes = append(p.Sightings, s.Sighting), p.Bytes+proto.Size(s.Sighting)
			}
		}
		*from = all[n:]
		return all[:n:n]
	}
	p.news = take(&e.news, 2) // or a stream of commits would keep the region from coming back
	p.owed = take(&e.owed, 1)
	p.news = append(p.news, take(&e.news, 1)...)
	first := len(p.Sightings)
	take(&e.again, 1)
	p.Repeats, e.unpaid = len(p.Sightings)-first, e.unpaid+len(p.owed)
	return p
}

// Returned says whether a leader has answered for a part. If none has, its jobs wait again.
func (l *Ledger) Returned(p *Part, answered bool) {
	e := &l.errands
	if p.debt != e.debt { // they are all owed anyway
		return
	}
	if e.unpaid -= len(p.owed); !answered {
		e.news, e.owed = append(p.news, e.news...), append(p.owed, e.owed...)
	}
}
