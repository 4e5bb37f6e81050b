package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// DeclareLost stops this member from waiting for the named one, until that is heard again. If
// this member's disk is old too, what only those two had acknowledged is gone.
func (c *Core) DeclareLost(name string) error {
	m := c.known.byName(name)
	if m == nil {
		return fmt.Errorf("no matchmaker is named %q", name)
	}
	c.recovery.lost[name] = true
	if !slices.Contains(c.lost, m.Id) {
		c.setLost(append(slices.Clone(c.lost), m.Id))
	}
	c.judge()
	return nil
}

// noteReturn ends a declaration when its member is heard, and those of ids that have left the group.
// The recovery for which it was made goes on without that member anyway, and a message then may be a late one of the dead process.
func (c *Core) noteReturn(name string) {
	if len(c.lost) > 0 && (!c.recovery.pending || !c.recovery.lost[name]) {
		c.setLost(slices.DeleteFunc(slices.Clone(c.lost), func(id uint64) bool {
			m := c.known.byID(id)
			return m == nil || m.Name == name
		}))
	}
}

func (c *Core) setLost(ids []uint64) {
	if slices.Equal(ids, c.lost) {
		return
	}
	c.lost = ids
	if c.applied != nil && !c.outdated {
		c.work.writes, c.work.ballotDirty = append(c.work.writes, &pb.Message{}), true
	}
}

// excused reports whether recovery goes on without m. An old disk may hold a declaration that has ended
// since, so one from before this start counts only if every member that has reported holds it too.
func (c *Core) excused(m *Member) bool {
	for _, r := range c.recovery.reports {
		if !slices.Contains(r.lost, m.Id) {
			return c.recovery.lost[m.Name]
		}
	}
	return c.recovery.lost[m.Name] || slices.Contains(c.lost, m.Id)
}
