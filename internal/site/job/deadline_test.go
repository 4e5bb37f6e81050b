package job

import (
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/platform/waittest"
)

func TestASecondNoticeBringsTheEndForward(t *testing.T) {
	given := make(chan struct{})
	close(given)
	var asked atomic.Bool
	notice := Notice{Given: given, Deadline: func() time.Time {
		if asked.Swap(true) {
			return time.Now()
		}
		return time.Now().Add(time.Hour)
	}}
	ctx, cancel := notice.Before(t.Context(), 0.1)
	defer cancel(nil)
	waittest.Until(t, "the end", func() bool { return ctx.Err() != nil })
}
