package registry

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestARotationOfAnOlderReleaseIsDatedOnce(t *testing.T) {
	s, err := NewState(&api.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	for _, ms := range []int64{1000, 2000} {
		s.addKey()
		s.dateKey(time.UnixMilli(ms))
		if s.dateKey(time.UnixMilli(ms + 1)); s.RotatedMs != ms {
			t.Errorf("a rotation first seen at %d is dated %d", ms, s.RotatedMs)
		}
	}
}

func TestAJobThatARelayStartedAfterARotationMayNeedTheOldKey(t *testing.T) {
	bound := &api.AttemptID{Task: 1, Attempt: 1}
	if !maybeSignedBefore(&api.Attempt{Id: api.NewHandout(bound, 1<<40), StartedMs: 9}, 5) || maybeSignedBefore(&api.Attempt{Id: bound, StartedMs: 9}, 5) {
		t.Error("a retirement must wait for the handout, and not for the job that the leader bound")
	}
}
