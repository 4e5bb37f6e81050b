package saves

import (
	"testing"
	"time"

	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/site/job/outputs"
)

func TestASaveAddsUpItsProcessorTimeUnlessSomeIsUnknown(t *testing.T) {
	for loaded, want := range map[string]time.Duration{`{"version":3,"cpu_ns":5}`: 12, `{"version":3,"ran_ns":9}`: Unknown} {
		s, err := readNote([]byte(loaded))
		if err != nil {
			t.Fatal(err)
		}
		s.SetState(make([]outputs.File, 1))
		s.CountCPU(3)
		s.CountCPU(7)
		s.State = nil // which has no file to pack
		if p, err := s.Parcel(nil); err != nil || checkpoint.ExtentOf(p.Manifest).CPU != want {
			t.Errorf("after %s it notes %s: %v", loaded, p.Note, err)
		}
	}
}
