package store

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func TestOnlyAStoreThatKeepsFailingCountsAsAwayWhileItAnswers(t *testing.T) {
	// Each second it answers (.), is silent (_), fails a count (x) or has started again (n).
	for story, want := range map[string]bool{
		".xxxxxxxx": true, "._._._._._.": true, ".xxxxxxxx.......": false, ".xxxxxxxxn": false, ".x__________.": false, ".xxx....": false,
	} {
		var r record
		for i, event := range story {
			r = r.after(map[rune]string{'.': "1", 'x': "1", 'n': "2"}[event], event == 'x', true, time.Unix(int64(i), 0), 5*time.Second)
		}
		if r.shunned != want {
			t.Errorf("after %s it is shunned: %t", story, r.shunned)
		}
	}
}

func TestAStoreThatKeepsCrashingCountsAsAway(t *testing.T) {
	// Each second it answers with a generation, or is silent (_). No survey ends.
	for story, want := range map[string]bool{"1_2_3_4_5_6": true, "12345678": true, "1__2__3__4": false, "1_2_3_4_5_6666666": false} {
		var r record
		for i, event := range story {
			r = r.after(strings.Trim(string(event), "_"), false, false, time.Unix(int64(i), 0), 5*time.Second)
		}
		if r.shunned != want {
			t.Errorf("after %s it is shunned: %t", story, r.shunned)
		}
	}
}

// Greetings pass the far store's link, and a list of objects does not.
func TestAFarStoreThatOnlyGreetsStopsNoRepair(t *testing.T) {
	t.Parallel()
	t.Run("it fails", func(t *testing.T) { testOnlyGreets(t, false) })
	t.Run("it trickles", func(t *testing.T) { testOnlyGreets(t, true) })
}

func testOnlyGreets(t *testing.T, trickles bool) {
	t.Parallel()
	g := newGrid(t, Config{}, "c0", "c1", "r1-a")
	all, far := g.putMany(1, 20), g.stores[2]
	g.onlyGreets(far, func(r *http.Request, beat *liveness.Heartbeat) {
		for ; trickles && r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			beat.Moved()
		}
	})
	g.wipe(g.stores[0])
	g.start(g.stores[0])
	g.awaitSites(2, all)
}

// onlyGreets replaces a store by one that fails each question about objects, once delay has returned.
func (g *grid) onlyGreets(far *testStore, delay func(*http.Request, *liveness.Heartbeat)) {
	far.stop()
	n := g.Join(&api.Node{Name: far.Name, Role: api.Role_ROLE_STORE, Region: far.Region, Site: far.Site, Address: far.Address}, far.Dir)
	n.Handle("POST "+storeclient.HoldsPath, (&server{Node: n}).answer(func(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
		if !r.URL.Query().Has("brief") {
			delay(r, beat)
			return nil, refuse(http.StatusServiceUnavailable, "lost on the way")
		}
		return json.Marshal(storeclient.Holding{Name: n.Name, Generation: "far"})
	}), auth.Store, api.Role_ROLE_STORE)
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
}

// Bug 5101. The centre has one copy of each output of r0, and must ask r0 for the others while r1's answer never comes.
func TestOneSlowRegionHasNoOtherRegionsOutputsCopiedAgain(t *testing.T) {
	t.Parallel()
	g := newGridAsSet(t, &api.Settings{LeaseS: 2}, anyAddress, Config{LeastPatience: time.Second}, "c0", "c1", "r0-a", "r0-b", "r1-a")
	waittest.Until(t, "the first surveys", g.surveyed)
	all, far := g.putFrom("r0", 1, 20), g.stores[4]
	g.awaitSites(3, all)
	var asked atomic.Int32
	g.onlyGreets(far, func(r *http.Request, beat *liveness.Heartbeat) {
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			beat.Moved()
		}
		asked.Add(1)
	})
	waittest.Until(t, "the centre to give up on it", func() bool { return asked.Load() >= 2 })
	time.Sleep(time.Second) // for copies that it might now make
	if copied := total(t, "repairs", g.stores[:2]...); copied > 0 {
		t.Errorf("the centre made %.0f more copies of 20 outputs that had three", copied)
	}
}
