package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestBusyPilotsAreCountedByTheRegionThatTheyCameThrough(t *testing.T) {
	g := start(t, nil)
	busy := func(want uint32) func() bool {
		return func() bool {
			state, err := g.Live(t.Context())
			return err == nil && state.Sites[0].BusyPilots[state.Regions[0].Name] == want && len(state.Sites[0].BusyPilots) == int(want)
		}
	}
	task, p := g.submit(1), g.pilot("p")
	g.awaitHeard(p, p.take())
	g.eventually("the pilot is busy", busy(1))
	p.until("the job waits again", &api.SyncRequest{Leaving: true}, func(*api.SyncResponse) bool { return g.job(task).Waiting })
	g.eventually("it is no longer", busy(0))
}
