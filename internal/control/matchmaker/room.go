package matchmaker

import (
	"context"
	"fmt"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// A room hands the lead over when this member is too low on disk to take new work, or cannot measure it, and another can take some.
type room struct {
	disk       func() (free, wanted int64, err error)
	nodes      func() []*api.NodeState
	fallsShort func(context.Context) []string // names the members that would give the lead back for want of stores
	handOver   func(ctx context.Context, avoid ...string)
}

func (r room) lead(ctx context.Context) {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		free, wanted, err := r.disk()
		if err == nil && free >= wanted {
			continue
		}
		r.handOver(ctx, r.unfit(ctx)...)
	}
}

// unfit names the members that could not keep the lead, as for want of room or of stores.
func (r room) unfit(ctx context.Context) []string {
	return append(r.reportedUnfit(true), r.fallsShort(ctx)...)
}

// reportedUnfit goes by the members' last reports. A leader with a slow link must not hold it against them if those are late.
func (r room) reportedUnfit(orLate bool) (names []string) {
	_, wanted, _ := r.disk() // if this disk cannot be read, the jobs' share is still known
	for _, n := range r.nodes() {
		if n.Node.GetRole() == api.Role_ROLE_MATCHMAKER && (orLate && !n.GetUp() || n.Node.GetDraining() || n.Status.GetFreeBytes() < wanted) {
			names = append(names, n.Node.GetName())
		}
	}
	return names
}

// lackOfRoom says so if the leader refuses new work for its disk's sake.
func lackOfRoom(disk func() (free, wanted int64, err error)) []string {
	switch free, wanted, err := disk(); {
	case err != nil:
		return []string{fmt.Sprintf("the leading matchmaker takes no new work, since it cannot measure its disk: %v", err)}
	case free < wanted:
		return []string{fmt.Sprintf("the leading matchmaker takes no new work, since its disk has %s free, and needs %s", units.Size(free).Human(), units.Size(wanted).Human())}
	}
	return nil
}
