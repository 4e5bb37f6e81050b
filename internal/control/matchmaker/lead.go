package matchmaker

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/tess/internal/platform/crash"
)

// windDown is how many seconds a leader's loops have to return once it no longer leads.
const windDown = 30

var errWedged = errors.New("a loop of its last leadership has not ended, so it could not lead again")

// runLoops runs a leader's loops until they return, which they should once ctx ends. One that panics starts again.
func runLoops(ctx context.Context, panics *crash.Record, loops ...func(context.Context)) error {
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { crash.Loop(panics.Watch(ctx), loop) })
	}
	done := make(chan struct{})
	go func() { running.Wait(); close(done) }()
	<-ctx.Done()
	for range windDown { // counted, so that a process that was frozen blames no loop
		select {
		case <-done:
			return nil
		case <-time.After(time.Second):
		}
	}
	return errWedged
}
