package checkpoint

import (
	"testing"
	"time"

	"example.org/tess/internal/data/parcel/parceltest"
)

func TestAStartDropsNoSaveForWantOfRoom(t *testing.T) {
	const jobs = 4
	cache := &testCache{}
	for name, now := range map[string]struct {
		limit int64
		room  Room
	}{
		"a full store":      {limit, Space(func() (int64, int64) { return 95, 5 })},
		"a lower limit":     {limit / 4, cache},
		"a far lower limit": {limit / 16, cache},
	} {
		before := newSaveDir(t.TempDir(), limit, &testCache{})
		for n := range uint32(jobs) {
			if err := keep(t, before, n, 1, parceltest.Files{"state": parceltest.Noise("", limit/10)}); err != nil {
				t.Fatal(err)
			}
		}
		v := newSaveDir(before.home.dir, now.limit, now.room)
		if err := v.scan(time.Now()); err != nil {
			t.Fatal(err)
		}
		if len(v.heldJobs()) != jobs || v.usedBytes() != before.usedBytes() || cache.reserved.Load() > now.limit {
			t.Errorf("with %s it has %v in %d bytes, and %d are reserved", name, v.heldJobs(), v.usedBytes(), cache.reserved.Load())
		}
		for _, j := range v.heldJobs() {
			v.discard(j, 1)
		}
		if v.usedBytes() != 0 || cache.reserved.Load() != 0 {
			t.Errorf("with %s, %d bytes stay in use and %d reserved", name, v.usedBytes(), cache.reserved.Load())
		}
	}
}
