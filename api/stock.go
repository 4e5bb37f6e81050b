package api

import "example.org/tess/api/resource"

// CutLeases is how long a region is expected to work with no leader: four hours by default.
// Its stock is sized for that, the leader waits so long for its attempts, and its pilots for the leader.
const CutLeases = 240

// StockedSoftwareBytes is the most software that is sent to a region for its stock's sake. A task with more is stocked only where it has run.
const StockedSoftwareBytes = 64 << 20

// AttemptKey is an AttemptID that can be compared.
type AttemptKey struct {
	Task, Handout       uint64
	Job, Piece, Attempt uint32
}

// Key returns id's.
func (id *AttemptID) Key() AttemptKey {
	return AttemptKey{id.GetTask(), id.GetHandout(), id.GetJob(), id.GetPiece(), id.GetAttempt()}
}

// Add appends a job. Those of one task should come together.
func (s *Stock) Add(task uint64, job uint32) {
	if n := len(s.Tasks); n == 0 || s.Tasks[n-1].GetTask() != task {
		s.Tasks = append(s.Tasks, &StockedJobs{Task: task})
	}
	last := s.Tasks[len(s.Tasks)-1]
	last.Jobs = append(last.Jobs, job)
}

// Takes is what a job with these needs takes of its machine.
func (n *Needs) Takes() resource.Vector {
	return n.GetResources().Vector().Max(resource.Vector{Cores: 1})
}

// NewHandout names a run of a ticket. No two relays can agree on a count, so the name has 62 random bits.
// Thirty are in its number, which is all that a program sees, and which is past any that a leader gives.
func NewHandout(ticket *AttemptID, random uint64) *AttemptID {
	return &AttemptID{Task: ticket.GetTask(), Job: ticket.GetJob(), Attempt: 1<<30 | uint32(random>>34), Handout: random<<32 | uint64(ticket.GetAttempt())}
}
