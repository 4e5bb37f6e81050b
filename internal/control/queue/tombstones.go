package queue

import (
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/units"
)

// tombstone logs that every object whose name starts with prefix is dead. Stores delete on nothing else.
func (s *step) tombstone(prefix string) {
	s.counters.Tombstones++
	s.Set(tombstoneKeys().U64(s.counters.GetTombstones()), []byte(prefix))
	s.feed.news.Tombstoned = true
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
	if quota > 0 && (c.GetStrict() || c.GetSize() > smallUpload) && stored+c.GetSize() > quota && (stored > quota || !s.supersede(c)) {
		return 0, record.Refuse(record.ErrTooEarly, "%s stores %s, and %s more would pass the quota of %s: free some with `tess rm` or `tess dataset rm`",
			c.GetUser(), units.Size(stored).Human(), units.Size(c.GetSize()).Human(), units.Size(quota).Human())
	}
	s.counters.Reservations++
	id := s.counters.GetReservations()
	s.Put(uploadKey(id), &Reservation{User: c.GetUser(), Size: c.GetSize(), MadeAge: s.age})
	s.Set(uploadTimer.key(s.age, id), nil)
	s.charge(s.user(c.GetUser()), c.GetSize())
	return id, nil
}

// supersede tombstones an unused upload of the same user and size, if there is one. That is most likely the same upload,
// interrupted or with its reply lost, which would otherwise keep its own repeat out for a day.
func (s *step) supersede(c *Reserve) bool {
	const most = 10_000
	for _, id := range s.timers(uploadTimer, uploadTimer.keys().End(), most) {
		if r := (&Reservation{}); s.Get(uploadKey(id), r) && r.GetUser() == c.GetUser() && r.GetSize() == c.GetSize() {
			s.use(api.UploadObject(id), 0)
			return true
		}
	}
	return false
}

// smallUpload passes any quota in the commands of the first releases.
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
	id, r, err := s.reservation(c.GetUser(), c.GetObject(), false)
	if err == nil && !slices.Contains(r.GetKeepers(), c.GetKeeper()) {
		r.Keepers = append(r.Keepers, c.GetKeeper())
		s.Put(uploadKey(id), r)
		s.use(c.GetObject(), +1)
	}
	return err
}

// abandon frees an upload that was meant for a dataset. The same step spoils the dataset's key, so a seal comes before it or is refused.
func (s *step) abandon(c *Keep) {
	r := &Reservation{}
	if !s.Get(uploadKey(uploadID(c.GetObject())), r) || r.GetUser() != c.GetUser() {
		return
	}
	held, err := catalog.Holds(s.Batch, c.GetUser(), c.GetKeeper(), c.GetObject())
	s.Check(err)
	switch {
	case held:
	case r.GetUses() == 0:
		s.use(c.GetObject(), 0)
	case slices.Contains(r.GetKeepers(), c.GetKeeper()):
		catalog.Abandon(&s.Txn, c.GetUser(), c.GetKeeper())
		s.letGo(c.GetObject(), c.GetKeeper())
	}
}

// Strays lists the uploads older than UploadLife that are kept for a dataset which was never sealed.
func Strays(r pebble.Reader) (strays []*Keep, err error) {
	counters := &Counters{}
	if _, err := record.Get(r, countersKey(), counters); err != nil {
		return nil, err
	}
	err = record.Each(r, uploadKey(0), uploadKey(math.MaxUint64), func(key record.Key, upload *Reservation) (bool, error) {
		if counters.GetAge()-upload.GetMadeAge() < UploadLife.Milliseconds() {
			return false, nil // later ones are younger still
		}
		for _, keeper := range upload.GetKeepers() {
			keep := &Keep{User: upload.GetUser(), Object: api.UploadObject(key.LastU64()), Keeper: keeper}
			if held, err := catalog.Holds(r, keep.GetUser(), keeper, keep.GetObject()); err != nil {
				return false, err
			} else if !held {
				strays = append(strays, keep)
			}
		}
		return true, nil
	})
	return strays, err
}

// removeDataset tombstones an upload in the step that hides its dataset, so a submission comes before it or is refused.
func (s *step) removeDataset(c *RemoveDataset) (*api.Dataset, error) {
	h, err := catalog.FindToRemove(s.Batch, c.GetName(), c.GetKey())
	if !record.IsRefusal(err) {
		s.Check(err)
	}
	switch d := h.GetDataset(); {
	case err != nil:
		return nil, err
	case d.GetOwner() != c.GetUser() && !c.GetAdmin():
		return nil, record.Refuse(record.ErrDenied, "the dataset %s belongs to %s", h.Ref(), d.GetOwner())
	case h.GetRemoved():
		return d, nil
	}
	if object := h.GetSeal().GetUpload(); object != "" {
		if err := s.checkUnread("the dataset "+h.Ref(), s.uploadReaders[object]); err != nil {
			return nil, err
		}
		s.letGo(object, h.GetSeal().GetKeeper())
	}
	catalog.Remove(&s.Txn, h, c.GetKey())
	return h.GetDataset(), nil
}

func (s *step) letGo(object, keeper string) {
	key, r := uploadKey(uploadID(object)), &Reservation{}
	s.Get(key, r)
	if i := slices.Index(r.GetKeepers(), keeper); i >= 0 {
		r.Keepers = slices.Delete(r.Keepers, i, i+1)
		s.Put(key, r)
		s.use(object, -1)
	}
}

// use counts the users of an upload, and tombstones it when the last one goes.
func (s *step) use(object string, delta int) {
	id, r := uploadID(object), &Reservation{}
	s.Get(uploadKey(id), r)
	if r.GetUses() == 0 {
		s.Delete(uploadTimer.key(r.GetMadeAge(), id))
	}
	r.Uses = uint32(int(r.GetUses()) + delta)
	if r.GetUses() > 0 {
		s.Put(uploadKey(id), r)
		return
	}
	s.Delete(uploadKey(id))
	if r.GetPackData() != 0 {
		s.Delete(packKeys(r.GetUser()).U64(^id))
	}
	books{s}.chargeUpload(r, -1)
	s.tombstone(object)
}
