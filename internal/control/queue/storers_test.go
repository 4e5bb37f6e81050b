package queue

import (
	"testing"

	"example.org/tess/internal/control/ration"
)

func TestAUsersRationOutlastsTheirTasksAndARestart(t *testing.T) {
	m := newMember(t)
	finished(m, newInfo("ada", 100)) // of 10 bytes each
	for _, when := range []string{"with no task open", "after a restart"} {
		for room, want := range map[ration.Room]int{58: 0, 88: 3} {
			if got, limited := room.Share(m.q.Storers())["ada"]; !limited || got != want {
				t.Errorf("%s and room for %d, she is limited: %t, to %d jobs", when, room, limited, got)
			}
		}
		m.restart()
	}
}
