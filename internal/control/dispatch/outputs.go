package dispatch

import (
	"fmt"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// An output that two stores could not hold even if they were empty is its job's fault, or the job would run for ever.
// Its pilot still keeps it for max_wait, in which an admin may add room.

func (r *reconciler) hearResult(a *attempt, bytes int64) {
	a.resultBytes = bytes
	if r.tooLarge(a) {
		r.oversized[a] = true
	}
}

func (r *reconciler) tooLarge(a *attempt) bool {
	return r.largestObject > 0 && a.resultBytes > r.largestObject
}

func (r *reconciler) tooLargeWords(a *attempt) string {
	return fmt.Sprintf("its outputs take %s, and no two stores hold more than %s each", units.Size(a.resultBytes).Human(), units.Size(r.largestObject).Human())
}

func (r *reconciler) sweepOversized(nodes []*api.NodeState) {
	r.largestObject = largestObject(nodes)
	maps.DeleteFunc(r.oversized, func(a *attempt, _ bool) bool { return r.attempts[a.id] != a || !r.tooLarge(a) })
}

// largestObject is the size of the second largest store, or 0 if a store that is away or full may be larger than it seems.
func largestObject(nodes []*api.NodeState) int64 {
	var sizes []int64
	for _, n := range nodes {
		if n.GetNode().GetRole() != api.Role_ROLE_STORE {
			continue
		}
		if !n.GetUp() || n.GetStatus().GetFull() || n.GetStatus().GetFreeBytes() == 0 {
			return 0
		}
		sizes = append(sizes, n.GetStatus().GetUsedBytes()+n.GetStatus().GetFreeBytes())
	}
	if len(sizes) < 2 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-2]
}

func (r *reconciler) oversizedProblem() []string {
	if len(r.oversized) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d finished jobs have outputs of over %s, which fit no two stores", len(r.oversized), units.Size(r.largestObject).Human())}
}
