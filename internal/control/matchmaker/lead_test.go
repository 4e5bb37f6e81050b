package matchmaker

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoopThatOutlivesItsLeadershipIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for late, want := range map[time.Duration]error{time.Second: nil, time.Hour: errWedged} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			err := runLoops(ctx, func(context.Context) {}, func(ctx context.Context) { <-ctx.Done(); time.Sleep(late) })
			if cancel(); !errors.Is(err, want) {
				t.Errorf("with a loop that is %v late: %v", late, err)
			}
		}
		time.Sleep(time.Hour)
	})
}
