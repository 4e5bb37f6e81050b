package virtual

import "slices"

// This file is the part of product.go that keeps inputs on pilots, as package local does. A job that gets whole copies shares them with
// others that do, also while they come. One that streams is spared the blocks that have arrived for jobs which were told to keep them.

// A kept is what a pilot has of a file: a whole copy, or some blocks.
type kept struct {
	file    int32
	copied  bool
	held    holding
	bytes   float64
	users   int        // attempts whose programs have the copy
	fetcher *attempt   // of the copy, while it is coming
	waiting []*attempt // for that
}

// A shelf is all that a pilot has, the least recently used first.
type shelf struct {
	items       []*kept
	bytes, room float64
}

// touch returns what s has of a file, or nil.
func (s *shelf) touch(file int32, copied bool) *kept {
	at := slices.IndexFunc(s.items, func(k *kept) bool { return k.file == file && k.copied == copied })
	if at < 0 {
		return nil
	}
	k := s.items[at]
	s.items = append(slices.Delete(s.items, at, at+1), k)
	return k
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
		k = &kept{file: r.file, copied: r.copies}
		s.items = append(s.items, k)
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
	if r.kept, k.fetcher, k.waiting = nil, nil, nil; !arrived || !slices.Contains(s.items, k) {
		return
	}
	added := w.blocks.add(&w.files[r.file], &k.held, r.portion)
	k.bytes, s.bytes = k.bytes+added, s.bytes+added
	if r.copies && !a.job.Divisible() {
		k.users, a.copies = k.users+1, append(a.copies, k)
	}
	s.items = slices.DeleteFunc(s.items, func(k *kept) bool {
		goes := s.bytes > s.room && k.users == 0 && k.fetcher == nil
		if goes {
			s.bytes -= k.bytes
		}
		return goes
	})
}

func (a *attempt) releaseCopies() {
	for _, k := range a.copies {
		k.users--
		a.pilot.shelf.touch(k.file, true)
	}
	a.copies = nil
}
