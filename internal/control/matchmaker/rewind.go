package matchmaker

import (
	"context"
	"time"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
)

// rewindTime takes the log's time back when clocks that were ahead have been put right, or dates would stand still until then.
func rewindTime(ctx context.Context, log *replica.Replica) {
	// A sweep in which no time passes.
	cmd, _ := queue.Encode(&queue.Command{Kind: &queue.Command_Sweep{Sweep: &queue.Sweep{TimesHolds: true}}}) // it holds no text, so it encodes
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if log.Ahead() {
			_ = log.Rewind(ctx, queue.Tag, cmd) // the next turn tries again
		}
	}
}
