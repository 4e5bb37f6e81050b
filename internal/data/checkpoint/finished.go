package checkpoint

import (
	"context"
	"net/http"
	"os"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
)

// finishedMode marks the file of a finished job's save, so that a restart knows it.
const finishedMode = 0o400

// Finished says that a job's output is stored or parked. Its saves then stay only until their room is needed. They are not
// discarded, since the leader may yet refuse the result.
func (c *Client) Finished(ctx context.Context, b *api.Binding) {
	var telling sync.WaitGroup
	defer telling.Wait()
	for _, l := range linesOf(b.GetId(), append([]*api.Resume{{Handout: b.GetId().GetHandout()}}, b.GetResume()...)) {
		for _, n := range c.targets(l.id) {
			req := liveness.Request{Method: http.MethodPatch, Address: n.GetAddress(), Path: jobPath(l.id), Token: b.GetCheckpointCapability()}
			telling.Go(func() { _, _ = c.caches.Fetch(ctx, req, c.patience()) }) // one that misses it keeps them until a leader is back
		}
	}
}

func (s *service) finish(_ http.ResponseWriter, _ *http.Request, j job, attempt uint32) {
	if last, ok := s.saveDir.best(j); ok && last.Attempt <= attempt {
		s.saveDir.markHanded(last)
		if last.on.well() {
			_ = os.Chmod(last.on.path(j, last.Version), finishedMode) // or after a restart it only stays longer
		}
	}
}
