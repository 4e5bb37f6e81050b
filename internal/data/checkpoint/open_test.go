package checkpoint

import (
	"context"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestADrainLeavesTwoCopiesOfASaveThatOnlyOneStoreCanTake(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	only := r.caches["cache-0"]
	r.plant(attempt(0, 1), 1, only)
	n := r.Join(&api.Node{Name: "small", Role: api.Role_ROLE_STORE}, "")
	small := NewOffsiteServer(n, n.Dir+"/checkpoints", func() (int64, int64) { return 0, 1000 })
	r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, small.Run) })
	r.startStore("large", 1000*limit)
	r.awaitUnhanded(only, 1)
	r.setState(only, api.SetNodeStateRequest_STATE_DRAINING)
	r.awaitUnhanded(only, 0)
	bugtest.Shows(t, small.saveDir.unhanded() == 0, "1543: the drain ends with one copy", small.saveDir.heldJobs())
}
