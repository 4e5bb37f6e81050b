package dispatch

import (
	"testing"

	"example.org/tess/api"
)

func TestAPilotWhoseConnectionBrokeCountsForItsFactoryForAWholeLease(t *testing.T) {
	r := &sites{generation: &generation{settings: &api.Settings{LeaseS: 60}}}
	s := &site{pilots: map[string]*pilot{"f-a": {name: "f-a", heard: 100, hungUp: 101, expired: true}}}
	for now, want := range map[float64]int{140: 1, 160: 0} {
		r.now = now
		if got := r.pilotStates(s, "f"); len(got.GetConnected()) != want || len(got.GetLeft()) != 1-want {
			t.Errorf("at %g s the factory is told %v", now, got)
		}
	}
}
