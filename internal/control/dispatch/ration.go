package dispatch

import (
	"fmt"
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
	gauge   ration.Gauge
	room    ration.Room
	jobs    map[string]int // that each user who is limited may run; nil until the room has been known
	waiting []string       // the users who have jobs, and may run none
}

// sweepRations keeps the last limits while too few stores answer to tell their room.
func (r *reconciler) sweepRations(nodes []*api.NodeState) {
	if bytes, known := placement.Of(r.dir).Room(nodes); known {
		r.rations.room = r.rations.gauge.Room(r.now, 2*node.StatusInterval(r.dir).Seconds(), bytes, r.Queue.StoredBytes())
		users := r.Queue.Storers(r.rations.room)
		r.rations.jobs, r.rations.waiting = r.rations.room.Share(users), nil
		for _, u := range users {
			if most, limited := r.rations.jobs[u.Name]; limited && most == 0 && u.Unended > 0 {
				r.rations.waiting = append(r.rations.waiting, u.Name)
			}
		}
		r.sched.Limit(r.rations.jobs)
	}
}

// roomKnown reports whether binding may begin. A new leader that took unknown for ample would start a held user's jobs in every free slot.
// It does not wait for stores that have yet to join, nor for long if it hears two and one of them is draining.
func (r *reconciler) roomKnown() bool {
	if r.rations.jobs != nil {
		return true
	}
	nodes := r.Nodes()
	r.health.Stores = health.SurveyStores(nodes)
	r.sweepRations(nodes)
	return r.rations.jobs != nil || r.health.Stores.Listed < placement.Least || r.now >= r.graceUntil && r.health.Stores.Up >= placement.Least
}

// held names the users who may start no job at all, or is empty.
func (rs rations) held() string {
	const named = 5
	users := slices.Sorted(slices.Values(rs.waiting))
	if len(users) == 0 {
		return ""
	}
	if len(users) > named {
		users = append(users[:named], fmt.Sprintf("%d more", len(users)-named))
	}
	return "the stores are nearly full, so the jobs of the users who store the most are held (" + strings.Join(users, ", ") + "); free space with `tess rm`, or add a store"
}
