package matchmaker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEchoThatShowsNothingDoesNotClearASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		echoes := []time.Duration{0, echoWait, echoWait, echoWait, time.Millisecond}
		u := &uplink{measure: func(context.Context) (took time.Duration) {
			if took, echoes = echoes[0], echoes[1:]; len(echoes) == 0 {
				stop()
			}
			return took
		}}
		u.last.Store(&resignation{own: echoWait, best: time.Millisecond})
		if err := u.review(ctx); err != nil || u.last.Load().confirmed != 3 || !u.last.Load().over {
			t.Errorf("it ends with %+v, %v", u.last.Load(), err)
		}
	})
}
