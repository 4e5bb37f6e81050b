package pilot

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

func aMinute() time.Duration { return time.Minute }

// expectAfter waits, and checks what a pilot that holds jobs 0 and 1 would say.
func (h *health) expectAfter(t *testing.T, wait time.Duration, trouble api.Trouble, stuck [2]bool) {
	t.Helper()
	time.Sleep(wait)
	req := &api.SyncRequest{Held: []*api.Held{{Id: &api.AttemptID{Job: 0}}, {Id: &api.AttemptID{Job: 1}}}}
	h.describe(req)
	if req.GetTrouble() != trouble || [2]bool{req.Held[0].GetStuck(), req.Held[1].GetStuck()} != stuck {
		t.Errorf("after %v the pilot says %v", wait, req)
	}
}

func TestADiskThatHangsForALeaseIsTroubleUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		var hung atomic.Bool
		thaw := make(chan struct{})
		go h.watchDisk(t.Context(), aMinute, func() {
			if hung.Load() {
				<-thaw
			}
		})
		h.expectAfter(t, time.Hour, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
		hung.Store(true)
		h.expectAfter(t, 50*time.Second, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
		h.expectAfter(t, 30*time.Second, api.Trouble_TROUBLE_DISK, [2]bool{true, true})
		close(thaw)
		h.expectAfter(t, time.Second, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
	})
}

func TestSilentStoresAreTroubleUntilOneAnswersThoughNoUploadIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		var silent atomic.Bool
		var probes atomic.Int32
		go h.watchStores(t.Context(), aMinute, func(context.Context) bool { probes.Add(1); return !silent.Load() })
		h.expectAfter(t, time.Hour, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
		if probes.Load() > 0 {
			t.Error("a pilot with nothing to store calls the stores")
		}
		done := sync.OnceFunc(h.callStores(&api.AttemptID{Job: 1}))
		h.expectAfter(t, time.Hour, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
		silent.Store(true)
		h.expectAfter(t, 61*time.Second, api.Trouble_TROUBLE_STORES, [2]bool{false, true})
		done()
		h.expectAfter(t, time.Hour, api.Trouble_TROUBLE_STORES, [2]bool{})
		silent.Store(false)
		h.expectAfter(t, 20*time.Second, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
	})
}

func TestUploadsThatKeepBreakingAreTroubleThoughTheStoresAnswerProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		go h.watchStores(t.Context(), aMinute, func(context.Context) bool { return true })
		id := &api.AttemptID{Job: 1}
		defer h.callStores(id)()
		for try := range 100 { // one store is down, and the others are full
			h.noteTry(id, try%3 == 0)
		}
		h.expectAfter(t, time.Hour, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
		for range 20 {
			time.Sleep(5 * time.Second)
			h.noteTry(id, true)
		}
		h.expectAfter(t, 0, api.Trouble_TROUBLE_STORES, [2]bool{false, true})
		h.expectAfter(t, 80*time.Second, api.Trouble_TROUBLE_UNSPECIFIED, [2]bool{})
	})
}
