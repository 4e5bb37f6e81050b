package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"strings"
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

// longestTurn is how many seconds the dispatcher may spend on one turn. The longest sound one is a new leader's first, which takes
// some seconds with a million pilots. Ending a leader that is only slow would set its successor the same work.
const longestTurn = 60

// awaitHang returns an error, with what the process was doing, once one turn has lasted too long. It returns nil when ctx ends.
// Heartbeats go on meanwhile, so no other member would take over. turn is zero between turns.
func awaitHang[T comparable](ctx context.Context, turn func() T) error {
	var last, none T
	for seen := 0; seen < longestTurn; seen++ { // counted, as in runLoops
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
		if now := turn(); now != last || now == none {
			last, seen = now, -1
		}
	}
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder never fails
	return fmt.Errorf("its dispatcher has been in one turn for %d s; please report this bug\n%s", longestTurn, &stacks)
}
