package queue

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/units"
)

// chargeUpload charges those who pay for an upload, or with a sign of -1 refunds them.
func (s books) chargeUpload(r *Reservation, sign int64) {
	if !r.GetGroupAlone() {
		s.charge(s.user(r.GetUser()), sign*r.GetSize())
	}
	s.chargeGroup(r.GetGroup(), sign*r.GetSize())
}

// bill passes over the uploads that have gone or are billed already, so it may be repeated.
func (s books) bill(c *Bill) error {
	due, bytes := map[uint64]*Reservation{}, int64(0)
	for _, object := range c.GetObjects() {
		id, r, err := s.reservation(c.GetUser(), object, false)
		if err == nil && due[id] == nil && !r.GetGroupAlone() && (r.GetGroup() == "" || c.GetGroupAlone()) {
			due[id], bytes = r, bytes+r.GetSize()
		}
	}
	if quota := s.groupQuotas.GetBytes()[c.GetGroup()]; quota > 0 && bytes > 0 && !c.GetGroupAlone() {
		if stored := s.spender(ByGroup, c.GetGroup()).account.GetStoredBytes(); stored+bytes > quota {
			return record.Refuse(record.ErrTooEarly, "the group %s stores %s, and %s more would pass the quota of %s: free some with `tess rm` or `tess dataset rm`",
				c.GetGroup(), units.Size(stored).Human(), units.Size(bytes).Human(), units.Size(quota).Human())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(due)) {
		r := due[id]
		s.chargeUpload(r, -1)
		r.Group, r.GroupAlone = c.GetGroup(), c.GetGroupAlone()
		s.chargeUpload(r, +1)
		s.Put(uploadKey(id), r)
	}
	return nil
}

// UserPaysFor reports whether an upload counts against the quota of the user who made it.
func UserPaysFor(r pebble.Reader, object string) (bool, error) {
	upload := &Reservation{}
	found, err := record.Get(r, uploadKey(uploadID(object)), upload)
	return found && !upload.GetGroupAlone(), err
}
