package pace

import (
	"testing"
	"time"

	"example.org/tess/internal/platform/bugtest"
)

func TestALongFirstEventIsNotTakenForAStart(t *testing.T) {
	const event = 160 * time.Second
	job := &Job{Every: event}
	job.noteExit(&Run{worked: event, afterSignal: event / 16})
	job.noteExit(&Run{worked: event, afterSignal: event, timing: true})
	bugtest.Shows(t, job.Startup > 0, "4102: the program is asked to save only in every second event", job.Startup)
}
