package virtual

import "container/list"

// This file is the part of product.go that keeps inputs on pilots, as package local does. A job that gets whole copies shares them with
// others that do, also while they come. One that streams is spared the blocks that have arrived for jobs which were told to keep them.

// A kept is what a pilot has of a file: a whole copy, or some blocks.
type kept struct {
	keptKey
	place   *list.Element // on its shelf
	held    holding
	bytes   float64
	users   int        // attempts whose programs have the copy
	fetcher *attempt   // of the copy, while it is coming
	waiting []*attempt // for that
}

type keptKey struct {
	file   int32
	copied bool
}

// A shelf is all that a pilot has.
type shelf struct {
	items       map[keptKey]*kept
	order       list.List // the least recently used first
	bytes, room float64
}

// touch returns what s has of a file, or nil.
func (s *shelf) touch(file int32, copied bool) *kept {
	k := s.items[keptKey{file, copied}]
	if k != nil {
		s.order.MoveToBack(k.place)
	}
	return k
}

func (s *shelf) add(file int32, copied bool) *kept {
	if s.items == nil {
		s.items = map[keptKey]*kept{}
	}
	k := &kept{keptKey: keptKey{file, copied}}
	s.items[k.keptKey], k.place = k, s.order.PushBack(k)
	return k
}

// trim drops what is not in use, until the rest fits.
func (s *shelf) trim() {
	for e := s.order.Front(); e != nil && s.bytes > s.room; {
		k := e.Value.(*kept)
		if e = e.Next(); k.users == 0 && k.fetcher == nil {
			s.order.Remove(k.place)
			delete(s.items, k.keptKey)
			s.bytes -= k.bytes
		}
	}
}

// spare takes off a read what its pilot has. It reports false if a must wait for a copy that is coming for another job.
func (w *world) spare(a *attempt, r *read) bool {
	s, f := &a.pilot.shelf, &w.files[r.file]
	k := s.touch(r.file, r.copies)
	switch r.fetches = r.bytes; {
	case k != nil && k.fetcher != nil:
		r.fetches, a.flow, k.waiting = 0, &flow{}, append(k.waiting, a)
		return false
	case k != nil:
		r.fetches *= w.blocks.lacking(f, &k.held, r.portion) / max(w.blocks.lacking(f, &holding{}, r.portion), 1)
	case r.copies || a.keeps:
		k = s.add(r.file, r.copies)
	}
	if r.copies {
		r.kept, k.fetcher = k, a
	} else if a.keeps {
		r.kept = k
	}
	return true
}

// keep takes the end of a's read.
func (w *world) keep(a *attempt, r *read, arrived bool) {
	k, s := r.kept, &a.pilot.shelf
	if k == nil {
		return
	}
	for _, o := range k.waiting {
		shared := o.flow
		w.after(0, func() {
			if shared != nil && o.flow == shared && !shared.underWay() {
				o.flow = nil
				w.advance(o)
			}
		})
	}
	if r.kept, k.fetcher, k.waiting = nil, nil, nil; !arrived || s.items[k.keptKey] != k {
		return
	}
	added := w.blocks.add(&w.files[r.file], &k.held, r.portion)
	k.bytes, s.bytes = k.bytes+added, s.bytes+added
	if r.copies && !a.job.Divisible() {
		k.users, a.copies = k.users+1, append(a.copies, k)
	}
	s.trim()
}

func (a *attempt) releaseCopies() {
	for _, k := range a.copies {
		k.users--
		a.pilot.shelf.touch(k.file, true)
	}
	a.copies = nil
}
