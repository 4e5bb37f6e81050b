package sandbox

import (
	"fmt"
	"io"
	"os"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestKilledSupervisorTakesItsProgramsWithIt(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		mark := fmt.Sprintf("701.%d", os.Getpid())
		ended := make(chan error)
		go func() {
			_, err := c.Run(t.Context(), script("(sleep "+mark+" &); sleep "+mark, io.Discard))
			ended <- err
		}()
		waittest.Until(t, "the job runs", func() bool { return sleepers(mark) == 2 })
		must(t, c.supervisor.Kill())
		waittest.Until(t, "the job is gone", func() bool { return sleepers(mark) == 0 })
		if <-ended == nil {
			t.Error("the run ended with no error")
		}
	})
}
