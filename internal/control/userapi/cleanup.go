package userapi

import (
	"context"
	"time"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
)

// cleanUp drops, now and then, what no request will.
func (svc *Service) cleanUp(ctx context.Context) {
	for pause := time.Minute; ; pause = time.Hour {
		select {
		case <-time.After(pause): // by the first turn every member has said what it knows
		case <-ctx.Done():
			return
		}
		svc.front.Note(ctx, "free the uploads that no dataset holds", svc.abandonStrays(ctx))
		svc.front.Note(ctx, "drop the entries of removed files", svc.forgetUnnamed(ctx))
	}
}

// abandonStrays frees the uploads of requests that never came to an end, as when a leader and then the client died.
func (svc *Service) abandonStrays(ctx context.Context) error {
	strays, err := frontend.Browse(ctx, svc.front, queue.Strays)
	for i := 0; i < len(strays) && err == nil; i++ {
		err = svc.front.Abandon(ctx, strays[i])
	}
	return err
}

func (svc *Service) forgetUnnamed(ctx context.Context) error {
	objects, err := frontend.Browse(ctx, svc.front, queue.Unnamed)
	for len(objects) > 0 && err == nil {
		var result catalog.Result
		result, err = svc.front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Forget{Forget: &catalog.Forget{Objects: objects[0]}}})
		if !result.More {
			objects = objects[1:]
		}
	}
	return err
}
