package queue

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/units"
)

// bury logs that every object whose name starts with prefix is dead. Stores delete on nothing else.
func (s *step) bury(prefix string) {
	s.counters.Tombstones++
	s.Set(tombstoneKeys().U64(s.counters.GetTombstones()), []byte(prefix))
	s.feed.news.Buried = true
}

// Tombstones reads up to limit tombstones that are numbered above after.
func Tombstones(r pebble.Reader, after uint64, limit int) (*api.TombstonesResponse, error) {
	resp := &api.TombstonesResponse{Last: after}
	return resp, record.Scan(r, tombstoneKeys().U64(after).End(), tombstoneKeys().End(), func(key record.Key, prefix []byte) (bool, error) {
		resp.Prefixes, resp.Last = append(resp.Prefixes, string(prefix)), key.LastU64()
		return len(resp.GetPrefixes()) < limit, nil
	})
}

func (s *step) reserve(c *Reserve) (uint64, error) {
	stored, quota := s.user(c.GetUser()).account.GetStoredBytes(), c.GetOutputQuotaBytes()
	if quota > 0 && c.GetSize() > smallUpload && stored+c.GetSize() > quota {
		return 0, record.Refuse(record.ErrTooEarly, "%s stores %s, and %s more would pass the quota of %s: free some with `tess rm`",
			c.GetUser(), units.Size(stored).Human(), units.Size(c.GetSize()).Human(), units.Size(quota).Human())
	}
	s.counters.Reservations++
	id := s.counters.GetReservations()
	s.Put(uploadKey(id), &Reservation{User: c.GetUser(), Size: c.GetSize(), MadeAge: s.age})
	s.Set(uploadTimer.key(s.age, id), nil)
	s.charge(s.user(c.GetUser()), c.GetSize())
	return id, nil
}

// smallUpload passes any quota, so that a user who is over it can still submit, and is told by a hold.
const smallUpload = 1 << 20

func uploadID(object string) (id uint64) {
	if _, err := fmt.Sscanf(object, "upload/%d/", &id); err != nil || api.UploadObject(id) != object {
		return 0
	}
	return id
}

// reservation finds the live reservation of an object. Only a retry or a merge may inherit another user's.
func (s *step) reservation(user, object string, inherited bool) (uint64, *Reservation, error) {
	id, r := uploadID(object), &Reservation{}
	if !s.Get(uploadKey(id), r) {
		return 0, nil, record.Refuse(record.ErrTooEarly, "the upload %s has expired or been removed: send it again", object)
	}
	if r.GetUser() != user && !inherited {
		return 0, nil, record.Refuse(record.ErrDenied, "the upload %s is another user's", object)
	}
	return id, r, nil
}

func (s *step) keep(c *Keep) error {
	_, _, err := s.reservation(c.GetUser(), c.GetObject(), false)
	if err == nil {
		s.use(c.GetObject(), +1)
	}
	return err
}

// use counts the users of an upload, and buries it when the last one goes.
func (s *step) use(object string, delta int) {
	id, r := uploadID(object), &Reservation{}
	s.Get(uploadKey(id), r)
	if r.GetUses() == 0 {
		s.Delete(uploadTimer.key(r.GetMadeAge(), id))
	}
	if r.Uses = uint32(int(r.GetUses()) + delta); r.GetUses() > 0 {
		s.Put(uploadKey(id), r)
		return
	}
	s.Delete(uploadKey(id))
	s.charge(s.user(r.GetUser()), -r.GetSize())
	s.bury(object)
}
