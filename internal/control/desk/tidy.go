package desk

import (
	"context"
	"time"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

// tidy drops, now and then, what no request will.
func (d *Desk) tidy(ctx context.Context) {
	for pause := time.Minute; ; pause = time.Hour {
		select {
		case <-time.After(pause): // by the first turn every member has said what it knows
		case <-ctx.Done():
			return
		}
		d.note(ctx, "free the uploads that no dataset holds", d.abandonStrays(ctx))
		if d.Known(queue.Chains) {
			d.note(ctx, "drop the entries of removed files", d.forgetUnnamed(ctx))
		}
	}
}

// abandonStrays frees the uploads of requests that never came to an end, as when a leader and then the client died.
func (d *Desk) abandonStrays(ctx context.Context) error {
	strays, err := browse(ctx, d, queue.Strays)
	for i := 0; i < len(strays) && err == nil; i++ {
		err = d.abandon(ctx, strays[i])
	}
	return err
}

func (d *Desk) forgetUnnamed(ctx context.Context) error {
	objects, err := browse(ctx, d, queue.Unnamed)
	for len(objects) > 0 && err == nil {
		var result catalog.Result
		result, err = d.proposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Forget{Forget: &catalog.Forget{Objects: objects[0]}}})
		if !result.More {
			objects = objects[1:]
		}
	}
	return err
}
