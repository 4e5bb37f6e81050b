package disks

import (
	"slices"
	"time"

	"example.org/tess/api"
)

// The leader sees one cache, with the files of the disks in use. These methods are those of blockstore.Store, for all of them.

// Consult makes evictions wait for the leader's leave. Flash needs none.
func (s *Set) Consult(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.patience = patience
	s.consult()
}

func (s *Set) consult() {
	for _, d := range s.disks.inUse {
		if s.patience > 0 {
			d.Consult(s.patience)
		}
	}
}

// eachLoaded includes the disks that are set aside, which may be back before the leader is.
func (s *Set) eachLoaded(do func(*disk)) {
	for _, d := range s.all() {
		if d.loaded() {
			do(d)
		}
	}
}

// Rank sets the order of eviction, and has the files that are about to be read copied to flash.
func (s *Set) Rank(ranks []*api.Ranked, reset bool) {
	s.eachLoaded(func(d *disk) { d.Rank(ranks, reset) })
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range ranks {
		if len(s.flash.inUse) == 0 {
			break
		} else if d := s.disks.holder(r.GetFile()); d != nil {
			d.offer(r.GetFile())
		}
	}
}

// Unpin ends the pins that have outlasted a reset.
func (s *Set) Unpin() { s.eachLoaded((*disk).Unpin) }

// Pinned lists the files that are pinned, stored or not.
func (s *Set) Pinned() []uint64 { return s.saves.Pinned() } // it has heard every rank

// Retain keeps files until the leader next answers.
func (s *Set) Retain(files []uint64) {
	for _, d := range s.inUse() {
		d.Retain(files)
	}
}

// Silence returns for how long the leader has owed an answer.
func (s *Set) Silence() (longest time.Duration) {
	for _, d := range s.inUse() {
		longest = max(longest, d.Silence())
	}
	return longest
}

// Changed receives a value when Changes or Regrouped may have something to say.
func (s *Set) Changed() <-chan struct{} { return s.changed }

// Regrouped reports whether a disk has come or gone since the last Retell, so that the leader must forget what it was told.
func (s *Set) Regrouped() bool { return s.regrouped.Load() }

// Retell makes Changes report every stored file again.
func (s *Set) Retell() {
	s.regrouped.Store(false)
	for _, d := range s.inUse() {
		d.Retell()
	}
}

// Changes adds to req up to about limit files that have changed, and reports whether more are waiting.
func (s *Set) Changes(req *api.TellRequest, limit int) (more bool) {
	clear(s.asked)
	t := tier{inUse: s.inUse()}
	if len(t.inUse) > 1 {
		defer s.joinChanges(t.inUse, req, len(req.GetFiles()))
	}
	for _, d := range t.inUse {
		files, evicting := len(req.GetFiles()), len(req.GetEvicting())
		more = d.Changes(req, limit/len(t.inUse)+1) || more
		s.asked[d] = slices.Sorted(slices.Values(req.GetEvicting()[evicting:]))
		for i := files; i < len(req.GetFiles()); i++ {
			if req.GetParts()[i] != 0 {
				continue
			} else if holder := t.holder(req.GetFiles()[i]); holder != nil && holder != d && s.spreadSize(t.inUse, req.GetFiles()[i]) == 0 { // it has left one disk, and come to another
				defer holder.RetellFile(req.GetFiles()[i])
			}
		}
	}
	return more
}

// Settle takes the leader's answer to the last Changes.
func (s *Set) Settle(retained []uint64) {
	for _, d := range s.inUse() {
		d.Settle(slices.DeleteFunc(slices.Clone(retained), func(id uint64) bool {
			_, asked := slices.BinarySearch(s.asked[d], id)
			return !asked
		}))
	}
}
