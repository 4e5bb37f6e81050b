package matchmaker

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/node"
)

// trimTombstones leaves one tombstone for each removed task, however many attempts it had, until ctx ends.
func trimTombstones(ctx context.Context, n *node.Node, log *replica.Replica) {
	const leases, perCommand = 10, 4096
	for {
		select {
		case <-time.After(leases * n.Directory().Lease()):
		case <-ctx.Done():
			return
		}
		var covered []uint64
		err := log.View(func(r pebble.Reader) (err error) {
			covered, err = queue.CoveredTombstones(r)
			return err
		})
		for numbers := range slices.Chunk(covered, perCommand) {
			var cmd []byte
			if err == nil {
				cmd, err = queue.Encode(&queue.Command{Kind: &queue.Command_TrimTombstones{TrimTombstones: &queue.TrimTombstones{Numbers: numbers}}})
			}
			if err == nil {
				_, err = log.Propose(ctx, queue.Tag, cmd)
			}
		}
		if err != nil && ctx.Err() == nil {
			n.Log.Warn("could not trim the tombstones; will try again", "error", err)
		}
	}
}
