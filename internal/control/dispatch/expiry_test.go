package dispatch

import (
	"testing"
	"time"

	"example.org/tess/api"
)

// A relay of 0.5.0 keeps such a pilot in.
func TestAPilotWhoseSitesTokenHasExpiredGetsNoWork(t *testing.T) {
	r, p, _ := withPilot(t)
	p.request = &api.SyncRequest{Machine: &api.Machine{Total: &api.Resources{Cores: 1, MemoryBytes: 1, DiskBytes: 1}}}
	for _, end := range []int64{0, time.Now().Add(time.Hour).UnixMilli(), 1} {
		p.session = &api.Claims{EndsMs: end}
		if r.enrol(p); p.enrolled != (end != 1) {
			t.Errorf("with a token that ends at %d it takes work: %v", end, p.enrolled)
		}
	}
}
