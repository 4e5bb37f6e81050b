package matchmaker

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/crash"
)

func TestALoopThatOutlivesItsLeadershipIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for late, want := range map[time.Duration]error{time.Second: nil, time.Hour: errWedged} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			err := runLoops(ctx, new(crash.Record), func(context.Context) {}, func(ctx context.Context) { <-ctx.Done(); time.Sleep(late) })
			if cancel(); !errors.Is(err, want) {
				t.Errorf("with a loop that is %v late: %v", late, err)
			}
		}
		time.Sleep(time.Hour)
	})
}

func TestAPanicInALeadersLoopSparesTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		panics := &crash.Record{Log: slog.New(slog.DiscardHandler)}
		var runs []context.Context
		err := runLoops(ctx, panics, func(run context.Context) {
			if runs = append(runs, run); len(runs) < 9 {
				panic("a slip")
			}
			if !errors.Is(panics.Recent(), crash.ErrPanic) || runs[0].Err() == nil {
				t.Errorf("the check is told %v, and the first run's helpers %v", panics.Recent(), runs[0].Err())
			}
			time.Sleep(time.Minute)
			cancel()
		})
		if err != nil || len(runs) != 9 || panics.Recent() != nil {
			t.Errorf("after %d runs, the last of them sound: %v, %v", len(runs), err, panics.Recent())
		}
	})
}

func TestATurnThatNeverEndsIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			turn  func(time.Duration) time.Duration
			hangs bool
		}{
			"idle":  {func(time.Duration) time.Duration { return 0 }, false},
			"slow":  {func(since time.Duration) time.Duration { return 1 + since/(55*time.Second) }, false},
			"stuck": {func(since time.Duration) time.Duration { return min(since, time.Minute) }, true},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			began := time.Now()
			err := awaitHang(ctx, func() time.Duration { return c.turn(time.Since(began)) })
			if cancel(); (err != nil) != c.hangs || c.hangs && time.Since(began) != 2*time.Minute {
				t.Errorf("a loop that is %s, after %v: %.100v", name, time.Since(began), err)
			}
		}
	})
}
