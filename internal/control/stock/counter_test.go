package stock_test

import (
	"math/rand/v2"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
)

func alone(seq uint64, cores uint32) *api.Ask {
	return &api.Ask{Pilot: &api.Claims{Site: "s"}, Request: &api.SyncRequest{
		Seq: seq, Machine: &api.Machine{}, Local: &api.Local{Alone: true, Keepers: []uint64{0}, Free: &api.Resources{Cores: cores}},
	}}
}

func hand(l *stock.Ledger, now float64, ask *api.Ask) []*api.Binding {
	l.Hear(now, ask)
	return l.Hand(now, ask, stock.Post{Directory: &api.Directory{DrainingSites: []string{"draining"}, Downtimes: []*api.Downtime{
		{Site: "a-host", Host: "wn1"}, {Site: "soon", FromMs: 1000},
	}}, Random: rand.Uint64})
}

func TestAJobGoesOnlyWhereTheLeaderWouldLetIt(t *testing.T) {
	for name, spoil := range map[string]func(*api.Ticket, *api.Ask){
		"":          func(*api.Ticket, *api.Ask) {},
		"memory":    func(t *api.Ticket, _ *api.Ask) { t.Needs.Resources = &api.Resources{MemoryBytes: 1} },
		"software":  func(t *api.Ticket, _ *api.Ask) { t.MachineDiskBytes = 1 },
		"tag":       func(t *api.Ticket, _ *api.Ask) { t.Needs.Tags = []string{"avx"} },
		"time":      func(t *api.Ticket, a *api.Ask) { t.Needs.TimeS, a.Request.TimeLeftS = 2, new(1.0) },
		"steady":    func(t *api.Ticket, a *api.Ask) { t.Steady, a.Request.Machine.Reclaimable = true, true },
		"only user": func(_ *api.Ticket, a *api.Ask) { a.Pilot.OnlyUser, a.Request.User = "bob", "ann" },
		"one user":  func(_ *api.Ticket, a *api.Ask) { a.Request.Machine.OneUser = true },
		"too old":   func(_ *api.Ticket, a *api.Ask) { a.Request.Machine.Version = "0.8.0 (ad5bc51)" },
		"leaving":   func(_ *api.Ticket, a *api.Ask) { a.Request.Leaving = true },
		"draining":  func(_ *api.Ticket, a *api.Ask) { a.Pilot.Site = "draining" },
		"host":      func(_ *api.Ticket, a *api.Ask) { a.Pilot.Site, a.Request.Machine.Host = "a-host", "WN1.example.org" },
		"downtime":  func(t *api.Ticket, a *api.Ask) { t.Needs.TimeS, a.Pilot.Site = 2, "soon" },
		"site": func(t *api.Ticket, a *api.Ask) {
			t.Needs.Tags = []string{api.SitesTag([]string{"other"})}
			a.Request.Machine.Tags = t.GetNeeds().GetTags()
		},
	} {
		l, ticket, ask := stock.Open(nil), &api.Ticket{User: "ann", Needs: &api.Needs{}}, alone(1, 1)
		spoil(ticket, ask)
		l.Listed(nil)
		l.Add([]*api.Ticket{ticket})
		if got := hand(l, 0, ask); (len(got) == 1) != (name == "") {
			t.Errorf("%s: handed out %v", name, got)
		}
	}
}

func TestAMachineThatFailsEveryJobUsesLittleOfTheStock(t *testing.T) {
	l, handed := stock.Open(nil), 0
	l.Listed(nil)
	for task := range uint64(1000) {
		l.Add([]*api.Ticket{{Id: &api.AttemptID{Task: task, Attempt: 1}}})
	}
	for seq := range uint64(10 * api.CutLeases) {
		now, ask := float64(seq)/10, alone(seq, 4)
		for _, b := range hand(l, now, ask) {
			handed++
			l.Keep(now, ask, []*api.Report{{Id: b.GetId(), Outcome: api.Outcome_OUTCOME_FAILED}})
		}
	}
	if handed < 8 || handed > 100 {
		t.Errorf("it was handed %d jobs", handed)
	}
}

func TestWhatAnotherRelaysHandoutHasSavedOutlastsAPowerCut(t *testing.T) {
	l, ticket := stock.Open(nil), &api.AttemptID{Task: 1, Attempt: 1}
	l.Listed(nil)
	l.Add([]*api.Ticket{{Id: ticket}})
	for seq, saved := range []float64{0, 10, 109} {
		ask := alone(uint64(seq+1), 0)
		ask.Request.Held = []*api.Held{{Id: api.NewHandout(ticket, 7), Usage: &api.Usage{SavedS: saved}}}
		l.Hear(0, ask)
	}
	l = stock.Open(l.Changes())
	hand(l, 0, alone(1, 1))
	if got := hand(l, 1, alone(2, 1)); len(got) != 1 || len(got[0].GetResume()) != 1 || got[0].GetResume()[0].GetSavedS() != 109 {
		t.Errorf("handed out %v", got)
	}
}
