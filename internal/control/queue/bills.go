package queue

import (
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
	var stored int64
	quota := s.groupQuotas.GetBytes()[c.GetGroup()]
	if quota > 0 {
		stored = s.spender(ByGroup, c.GetGroup()).account.GetStoredBytes()
	}
	for _, object := range c.GetObjects() {
		id, r, err := s.reservation(c.GetUser(), object, false)
		if err != nil || r.GetGroupAlone() || r.GetGroup() != "" && !c.GetGroupAlone() {
			continue
		}
		if quota > 0 && stored >= quota && !c.GetGroupAlone() {
			return record.Refuse(record.ErrTooEarly, "the group %s stores %s and the quota is %s: free some with `tess rm` or `tess dataset rm`",
				c.GetGroup(), units.Size(stored).Human(), units.Size(quota).Human())
		}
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
