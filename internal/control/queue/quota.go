package queue

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/units"
)

func groupQuotasKey() record.Key { return record.Key("qwq") } // GroupQuotas

// ReadGroupQuotas returns nil if what groups store is not counted yet.
func ReadGroupQuotas(r pebble.Reader) (*GroupQuotas, error) {
	quotas := &GroupQuotas{}
	if found, err := record.Get(r, groupQuotasKey(), quotas); !found {
		return nil, err
	}
	return quotas, nil
}

// StoredBy gives the bytes that count against the quota of each user or group that has any.
func StoredBy(r pebble.Reader, by By) (map[string]int64, error) {
	stored := map[string]int64{}
	return stored, record.Each(r, accountKeys(by), accountKeys(by).End(), func(_ record.Key, a *Account) (bool, error) {
		if a.GetStoredBytes() != 0 {
			stored[a.GetName()] = a.GetStoredBytes()
		}
		return true, nil
	})
}

// books applies what commands do to the bytes that users and groups store. A task's outputs count for its user's first group.
type books struct{ *step }

func (s books) groupOf(task uint64) string {
	if t := s.open[task]; t != nil {
		return t.Group
	}
	info := &Info{}
	if s.Get(infoKey(task), info); len(info.GetGroups()) == 0 {
		return ""
	}
	return info.GetGroups()[0]
}

func (s books) chargeGroup(group string, bytes int64) {
	if s.groupQuotas != nil && group != "" {
		s.charge(s.spender(ByGroup, group), bytes)
	}
}

// add counts an object of an open task.
func (s books) add(t *task, bytes int64) {
	t.progress.StoredBytes += bytes
	s.charge(t.owner, bytes)
	s.chargeGroup(t.Group, bytes)
}

// refund is for a task that is being removed, and free for one that stays.
func (s books) refund(task uint64, user string, bytes int64) {
	s.charge(s.user(user), -bytes)
	if s.groupQuotas != nil {
		s.chargeGroup(s.groupOf(task), -bytes)
	}
}

func (s books) free(task uint64, bytes int64) {
	s.change(task, func(p *Progress) {
		p.StoredBytes -= bytes
		s.refund(task, p.GetUser(), bytes)
	})
}

// setQuotas adds up, the first time, what earlier commands have stored for each group.
func (s books) setQuotas(c *GroupQuotas) {
	first := s.groupQuotas == nil
	s.groupQuotas = c
	s.Put(groupQuotasKey(), c)
	if first {
		s.Check(List(s.Batch, "", 0, func(task uint64, p *Progress) (bool, error) {
			if p.GetStoredBytes() != 0 {
				s.chargeGroup(s.groupOf(task), p.GetStoredBytes())
			}
			return true, nil
		}))
		s.Check(record.Each(s.Batch, uploadKey(0), uploadKey(math.MaxUint64), func(_ record.Key, r *Reservation) (bool, error) {
			s.chargeGroup(r.GetGroup(), r.GetSize())
			return true, nil
		}))
	}
}

// overQuota says why a task may start no job, if it may not.
func (s books) overQuota(t *task, userQuota int64) string {
	who, stored, quota := t.User, t.owner.account.GetStoredBytes(), userQuota
	if limit := s.groupQuotas.GetBytes()[t.Group]; limit > 0 && (quota <= 0 || stored < quota) {
		who, stored, quota = "the group "+t.Group, s.spender(ByGroup, t.Group).account.GetStoredBytes(), limit
	}
	if quota <= 0 || stored < quota {
		return ""
	}
	return fmt.Sprintf("%s stores %s of outputs and the quota is %s: free some with `tess rm`, then run `tess release %d`",
		who, units.Size(stored).Human(), units.Size(quota).Human(), cmp.Or(t.progress.GetRetryOf(), t.ID))
}
