package matchmaker

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/bugtest"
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

func TestAPanicInALeadersLoopSparesTheProcess(t *testing.T) {
	const child = "TESS_TEST_PANICKING_LOOP"
	if os.Getenv(child) != "" {
		ctx, cancel := context.WithCancel(t.Context())
		_ = runLoops(ctx, func(context.Context) { cancel(); panic("a slip") })
		return
	}
	t.Setenv(child, "1")
	said, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
	bugtest.Shows(t, err != nil && bytes.Contains(said, []byte("panic: a slip")), "3518: it kills the matchmaker", string(said))
}
