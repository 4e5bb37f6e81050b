package job

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyAnIdleProgramBesideASilentMountIsEndedAfterMaxWait(t *testing.T) {
	const longest = time.Hour
	for name, c := range map[string]struct {
		hangs       bool
		busy, ended time.Duration
	}{
		"it waits":             {hangs: true, ended: longest + time.Minute},
		"it works, then waits": {hangs: true, busy: longest, ended: 2*longest + time.Minute},
		"it works":             {hangs: true, busy: 5 * longest},
		"it sleeps":            {},
	} {
		m := mountWatch{folders: []string{"/site"}, ask: func(string) {
			if c.hangs {
				<-t.Context().Done()
			}
		}}
		var ended time.Duration
		for now := time.Minute; now < 5*longest && ended == 0; now += time.Minute {
			if errors.Is(m.note(time.Minute, min(now, c.busy), longest), errSilent) {
				ended = now
			}
			if !c.hangs {
				<-m.answered
			}
		}
		if ended != c.ended {
			t.Errorf("%s: it is ended after %s", name, ended)
		}
	}
}
