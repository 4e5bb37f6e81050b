package registry

import (
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// upgrade is how far this member has seen a grid of release 0.8 come towards Directory.ProofsOnly. The next leader starts again.
type upgrade struct {
	mu            sync.Mutex
	since, looked time.Time
}

// proofsGrace is how many leases are left, once the last server is upgraded, for users to hand in the receipts of their uploads.
const proofsGrace = 10

func (s *Service) allProve() bool {
	return !slices.ContainsFunc(s.Nodes(), func(n *api.NodeState) bool { return !n.GetStatus().GetProves() })
}

// outgrewSharedKeys reports whether nothing needs a token without a proof any more: every server makes and checks
// proofs, and no job runs that was started before that. It looks once a lease.
func (s *Service) outgrewSharedKeys(d *api.Directory) bool {
	u := &s.upgrade
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.looked) < d.Lease() {
		return false
	}
	if u.looked = time.Now(); !s.allProve() {
		u.since = time.Time{}
		return false
	} else if u.since.IsZero() {
		u.since = u.looked
	}
	waited := time.Since(u.since)
	before := s.log.Now().Add(-waited).UnixMilli()
	return waited >= proofsGrace*d.Lease() && s.queue.CountLive(func(run *queue.Run) bool { return run.GetAttempt().GetStartedMs() < before }) == 0
}
