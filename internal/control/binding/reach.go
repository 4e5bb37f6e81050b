package binding

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A pilot cannot tell a server that is gone from one that only it cannot reach. So a binding says which the leader hears.

// mostOutOfReach is how many pilots may leave a job to the next for that. By then the scheduler prefers another site.
const mostOutOfReach = 3

// FinalOnReach reports whether an attempt takes what it cannot reach for lost.
func FinalOnReach(id *api.AttemptID, earlier []*queue.Run) bool {
	return timesOutOfReach(id, earlier) >= mostOutOfReach
}

// heard returns the addresses of the stores, and of some regions' caches, that are up. It has none for an attempt whose word is to be final.
func (b *Builder) heard(id *api.AttemptID, earlier []*queue.Run, regions ...string) (addresses []string) {
	if b.Nodes == nil || FinalOnReach(id, earlier) {
		return nil
	}
	for _, state := range b.Nodes() {
		n := state.GetNode()
		if state.GetUp() && (n.GetRole() == api.Role_ROLE_STORE || n.GetRole() == api.Role_ROLE_CACHE && slices.Contains(regions, n.GetRegion())) {
			addresses = append(addresses, n.GetAddress())
		}
	}
	return addresses
}

// timesOutOfReach counts from the last attempt that saved. Those that the history has forgotten count too, or there might be no end.
func timesOutOfReach(id *api.AttemptID, earlier []*queue.Run) (times uint32) {
	next := id.GetAttempt()
	for _, run := range slices.Backward(earlier) {
		a := run.GetAttempt()
		n := a.GetId().GetAttempt()
		if n >= next {
			continue
		}
		times, next = times+next-n-1, n
		if a.GetUsage().GetSaves() > 0 {
			break
		}
		if a.OutOfReach() {
			times++
		}
	}
	return times
}
