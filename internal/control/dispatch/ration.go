package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/ration"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/node"
)

// rations is how the last of the stores' room was shared out at the last sweep.
type rations struct {
	gauge ration.Gauge
	room  ration.Room
	jobs  map[string]int // that each user who is limited may run; nil until the room has been known
}

// sweepRations keeps the last limits while too few stores answer to tell their room.
func (r *reconciler) sweepRations(nodes []*api.NodeState) {
	if bytes, known := placement.Of(r.dir).Room(nodes); known {
		r.rations.room = r.rations.gauge.Room(r.now, 2*node.StatusInterval(r.dir).Seconds(), bytes, r.Queue.StoredBytes())
		r.rations.jobs = r.rations.room.Share(r.Queue.Storers())
		r.sched.Limit(r.rations.jobs)
	}
}

// roomKnown reports whether binding may begin. A new leader that took unknown for ample would start a held user's jobs in every free slot.
// It waits no longer than it does for pilots, and not for stores that have yet to join.
func (r *reconciler) roomKnown() bool {
	if r.rations.jobs != nil || r.now >= r.graceUntil {
		return true
	}
	nodes := r.Nodes()
	r.health.Stores = health.SurveyStores(nodes)
	r.sweepRations(nodes)
	return r.rations.jobs != nil || r.health.Stores.Listed < placement.Least
}

// held names the users who may start no job at all, or is empty.
func (rs rations) held() string {
	const named = 5
	users := slices.DeleteFunc(slices.Sorted(maps.Keys(rs.jobs)), func(user string) bool { return rs.jobs[user] > 0 })
	if len(users) == 0 {
		return ""
	}
	if len(users) > named {
		users = append(users[:named], fmt.Sprintf("%d more", len(users)-named))
	}
	return "the stores are nearly full, so the jobs of the users who store the most are held (" + strings.Join(users, ", ") + "); free space with `tess rm`, or add a store"
}
