package job

import (
	"testing"
	"time"
)

func TestAnAttemptTellsOfASaveThatOldPilotsCannotRead(t *testing.T) {
	m := newMachine(t)
	for script, want := range map[string]bool{"echo >f": false, "mkdir d": true, "ln -s 1 at": true} {
		o := m.reclaim(saving("mkdir ckpt/n; cd ckpt/n; "+script+"; trap 'exit 85' TERM; echo cue >&2; sleep 600 & wait", 600), "cue", time.Minute)
		if o.GetUsage().GetNewSaveFormat() != want {
			t.Errorf("%s: %v", script, o.Report)
		}
	}
}
