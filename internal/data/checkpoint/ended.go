package checkpoint

import (
	"context"
	"maps"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// Only a job that commits discards its progress. When that of others may be in the way, a server asks the leader which have ended.

// askedAtOnce bounds the jobs in one question.
const askedAtOnce = 10_000

// answerPatiences is how long the leader may take. It reads each job from its disk, in turn with users' listings,
// and does so in vain for a server that has given up.
const answerPatiences = 10

// dropEnded frees the saves and parts of the jobs that will never run again.
func (s *service) dropEnded(ctx context.Context) error {
	custody := api.NewCustodyClient(s.node.Control, dial.MatchmakerURL)
	for _, sh := range s.shelves() {
		for jobs := range slices.Chunk(sh.heldJobs(), askedAtOnce) {
			req := &api.EndedRequest{}
			for _, j := range jobs {
				req.Jobs = append(req.Jobs, j.id())
			}
			resp, err := custody.Ended(dial.WithPatience(ctx, answerPatiences*liveness.Patience(s.node.Directory().Lease())), req)
			if err != nil {
				return err
			}
			for _, id := range resp.GetJobs() {
				sh.discard(jobOf(id), math.MaxUint32)
			}
		}
	}
	return nil
}

func (v *saveDir) heldJobs() []job {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Collect(maps.Keys(v.jobs))
}
