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
