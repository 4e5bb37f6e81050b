package store

import (
	"cmp"
	"sync"
	"time"

	"example.org/tess/internal/data/store/packs"
)

const backlogLimit = 100_000

// A backlog holds the objects that may lack a copy. Those that do not fit are left to the next survey.
type backlog struct {
	mu      sync.Mutex
	entries map[packs.ID]*entry
	lacking [lacks]int        // entries, by what they lack
	taken   map[packs.ID]bool // by a repair that has yet to settle them
	// Of what did not fit: since the last survey began, and during the one before, whose count stands until this one ends.
	missed, missedBefore int
}

// A lack is what an object is not known to have. Later ones are worse.
type lack int

const (
	nothingYet  lack = iota // it has two copies or is new, and is to be counted again
	unknown                 // its copies have yet to be counted
	furtherCopy             // beyond the second, where the grid keeps more
	secondSite
	secondCopy
	lacks
)

// An entry is replaced, never changed, so that the result of one repair cannot undo a later finding.
type entry struct {
	id    packs.ID
	lack  lack
	due   time.Time // zero for one that has not been tried
	tries int
	owner string // of an upload that no other store took: it has no receipt, so its repair is rationed as it was
}

func (b *backlog) add(e entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.entries[e.id]
	if old == nil && len(b.entries) >= backlogLimit && (!e.due.IsZero() || len(b.entries) >= 2*backlogLimit) { // new objects have room of their own
		b.missed++
		return
	}
	if old != nil {
		e.lack, e.tries, e.owner = max(e.lack, old.lack), old.tries, cmp.Or(e.owner, old.owner)
	}
	b.put(e.id, &e)
}

// disown is for an upload that has got its receipts. A repair of it now makes up for a loss, and is not rationed.
func (b *backlog) disown(id packs.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.entries[id]; old != nil && old.owner != "" {
		b.put(id, &entry{id: id, lack: old.lack})
	}
}

// settle replaces an entry that was taken with what its repair found, which is nil if it needs no more.
func (b *backlog) settle(tried, found *entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.taken, tried.id)
	if b.entries[tried.id] == tried {
		b.put(tried.id, found)
	}
}

func (b *backlog) put(id packs.ID, e *entry) {
	if old := b.entries[id]; old != nil {
		b.lacking[old.lack]--
	}
	if e == nil {
		delete(b.entries, id)
		return
	}
	if b.entries == nil {
		b.entries, b.taken = map[packs.ID]*entry{}, map[packs.ID]bool{}
	}
	b.entries[id] = e
	b.lacking[e.lack]++
}

// take returns up to limit entries: those that have not been tried or, if there are none, those to be tried again.
// The caller must settle each.
func (b *backlog) take(limit int) []*entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	var fresh, again []*entry
	now := time.Now()
	for _, e := range b.entries {
		switch {
		case b.taken[e.id]:
		case e.due.IsZero():
			fresh = append(fresh, e)
		case len(again) < limit && e.due.Before(now):
			again = append(again, e)
		}
		if len(fresh) == limit {
			break
		}
	}
	due := fresh
	if len(due) == 0 {
		due = again
	}
	for _, e := range due {
		b.taken[e.id] = true
	}
	return due
}

func (b *backlog) surveyBegins() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missed, b.missedBefore = 0, max(b.missed, b.missedBefore)
}

func (b *backlog) surveyEnds() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missedBefore = 0
}

// needsSurvey reports whether objects were left out, and there is room for them now.
func (b *backlog) needsSurvey() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.missed > 0 && len(b.entries) < backlogLimit/2
}

// counts returns how many objects lack what. Those that did not fit are taken to lack the most.
func (b *backlog) counts() [lacks]int {
	b.mu.Lock()
	defer b.mu.Unlock()
	counts := b.lacking
	counts[secondCopy] += max(b.missed, b.missedBefore)
	return counts
}

// entry returns an object's entry, or the zero one.
func (b *backlog) entry(id packs.ID) entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.entries[id]; e != nil {
		return *e
	}
	return entry{}
}
