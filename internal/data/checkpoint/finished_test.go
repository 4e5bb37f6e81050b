package checkpoint

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

func TestAFinishedJobsSavesStayOnlyUntilTheirRoomIsNeeded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	r.saveOnACache(attempt(0, 1), 1)
	for n := uint32(1); n < 40; n++ { // twice what fits
		id := attempt(n, 1)
		r.saveOnACache(id, 1)
		waittest.Until(t, "its word to arrive", func() bool {
			r.client.Finished(t.Context(), &api.Binding{Id: id, CheckpointCapability: r.capability(id)})
			return c.server.saveDir.unhanded() == 1
		})
		if n == 15 {
			c.stop()
			r.start(c)
		}
	}
	r.mustResume(0, []uint32{1}, 1, 1)
	r.mustResume(39, []uint32{1}, 1, 1)
}
