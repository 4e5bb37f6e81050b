package factory

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

// world is a site and a grid on a virtual clock, in which a cycle takes a minute.
type world struct {
	policy
	rng      *rand.Rand
	now      time.Time
	machines map[string]*machine
	asked    int
	paid     float64

	work         int // pilots' worth
	lag          int // cycles for which a new pilot may go unlisted
	broken, held bool
	brief        bool // pilots that are broken join first
	outage       bool
}

type machine struct {
	age, hiddenFor int
	state          backend.State
}

func newWorld(seed uint64, cfg Config) *world {
	cfg.Cycle, cfg.JoinWithin, cfg.Pilot.Idle, cfg.Pilot.Cores = units.Duration(time.Minute), units.Duration(10*time.Minute), units.Duration(4*time.Minute), 4
	return &world{policy: policy{ledger: &ledger{Pilots: map[string]*entry{}}, cfg: &cfg}, rng: rand.New(rand.NewPCG(seed, 0)),
		now: time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC), machines: map[string]*machine{}}
}

func (w *world) running() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(w.machines)) {
		if w.machines[name].state == backend.Running {
			names = append(names, name)
		}
	}
	return names
}

// cycle follows Factory.cycle, and then lets a minute pass.
func (w *world) cycle() {
	var listed []backend.Pilot
	for _, name := range slices.Sorted(maps.Keys(w.machines)) {
		if m := w.machines[name]; m.age >= m.hiddenFor {
			listed = append(listed, backend.Pilot{Name: name, State: m.state})
		}
	}
	ended, connected := w.observe(w.now, listed), w.running()
	wanted := min(max(w.work-len(connected), 0), w.lendable(w.now))
	if w.outage {
		w.excuse(ended)
	} else if w.hear(w.now, &api.OfferResponse{Connected: connected}, ended); w.brief {
		w.hear(w.now, &api.OfferResponse{Connected: connected, Left: slices.Collect(maps.Keys(ended))}, ended)
	}
	for _, e := range ended {
		if e.failed() {
			w.fail(w.now, "it ended")
		}
	}
	var starts int
	if !w.outage {
		starts = w.decide(w.now, wanted)
	}
	for _, p := range w.stops(w.now) {
		delete(w.machines, p.Name)
	}
	for range starts {
		w.asked++
		name := fmt.Sprint(w.asked)
		w.ask(name, w.now, w.now.Add(time.Duration(w.lag)*time.Minute))
		w.machines[name] = &machine{hiddenFor: w.rng.IntN(w.lag + 1), state: backend.Pending}
	}
	w.now, w.paid = w.now.Add(time.Minute), w.paid+float64(len(w.machines))*w.cfg.Budget.PilotHour/60
	for name, m := range w.machines {
		m.age++
		if !w.held {
			m.state = backend.Running
		}
		if w.broken || w.cfg.Pilot.Time > 0 && time.Duration(m.age)*time.Minute >= w.cfg.Pilot.Time.Std() {
			delete(w.machines, name)
		}
	}
}

func (w *world) cycles(n int) {
	for range n {
		w.cycle()
	}
}

func (w *world) restart() {
	saved := w.encode()
	w.ledger = &ledger{}
	_ = json.Unmarshal(saved, w.ledger)
}

func TestNoLimitIsPassedWhateverHappens(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(seed, Config{MaxPilots: new(30), MaxCores: new(82), MaxPending: new(12), Budget: Budget{Limit: new(40.0), PilotHour: 1}, Pilot: PilotConfig{Time: units.Duration(time.Hour)}})
		w.lag = int(seed % 4)
		for range 400 {
			switch w.rng.IntN(12) {
			case 0:
				w.work = w.rng.IntN(60)
			case 1:
				w.restart()
			case 2:
				w.broken, w.held = w.rng.IntN(5) == 0, w.rng.IntN(4) == 0
			case 3:
				for _, name := range w.running() {
					if w.rng.IntN(3) == 0 {
						delete(w.machines, name)
					}
				}
			}
			w.cycle()
			if waiting := len(w.machines) - len(w.running()); len(w.machines) > 20 || waiting > 12 || w.paid > 40 {
				t.Fatalf("seed %d: %d pilots, %d waiting, %.2f paid", seed, len(w.machines), waiting, w.paid)
			}
		}
		if w.asked == 0 {
			t.Fatalf("seed %d started nothing", seed)
		}
	}
}

func TestDemandIsMetInThreeCyclesAndNotExceeded(t *testing.T) {
	for _, work := range []int{1, 7, 100, 900, 5000} {
		w := newWorld(0, Config{MaxPilots: new(1000)})
		w.work = work
		w.cycles(3)
		if len(w.running()) < min(work, 1000)*95/100 {
			t.Errorf("%d pilots after three cycles, with work for %d", len(w.running()), work)
		}
		w.cycles(20)
		if w.asked != min(work, 1000) {
			t.Errorf("asked for %d pilots, with work for %d", w.asked, work)
		}
	}
}

func TestWaitingPilotsCountAndAreWithdrawnWhenTheWorkHasGone(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(100)})
	w.work, w.held = 10, true
	w.cycles(100)
	if w.asked != 10 || w.problem() != "" {
		t.Fatalf("asked for %d, with the problem %q", w.asked, w.problem())
	}
	w.work = 3
	w.cycles(2)
	if len(w.machines) != 10 {
		t.Fatal("places in the site's queue were given up at once")
	}
	w.cycles(10)
	if len(w.machines) != 3 || w.Failures != 0 {
		t.Fatalf("%d pilots wait for the work of 3, with %d failures", len(w.machines), w.Failures)
	}
}

func TestAFailingSiteIsBackedOffFromAndRecovers(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(100)})
	w.work, w.broken = 100, true
	w.cycles(600)
	if w.asked > 230 || !strings.Contains(w.problem(), "it ended") {
		t.Fatalf("asked for %d pilots in 600 cycles, with the problem %q", w.asked, w.problem())
	}
	w.broken = false
	w.cycles(36)
	if len(w.running()) != 100 || w.problem() != "" {
		t.Fatalf("%d pilots run after the site was mended, with the problem %q", len(w.running()), w.problem())
	}
}

func TestABurstThatLastsUnderACycleStartsNoPilot(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(100)})
	for _, w.work = range []int{0, 30, 0, 0, 50, 2} {
		w.cycle()
	}
	if w.asked != 2 {
		t.Fatalf("asked for %d pilots, and only the work of 2 lasted", w.asked)
	}
}

func TestPilotsThatComeAndGoWithinACycleAreNoFailure(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10)})
	w.work, w.broken, w.brief = 100, true, true
	w.cycles(10)
	if w.asked != 100 || w.Failures != 0 {
		t.Fatalf("asked for %d pilots in ten cycles, with %d failures", w.asked, w.Failures)
	}
}

func TestAnOutageOfTheGridIsNotHeldAgainstTheSite(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10)})
	w.work, w.held = 100, true
	w.cycles(2)
	w.outage = true
	for _, name := range slices.Sorted(maps.Keys(w.machines)) { // each starts, finds no grid and ends
		w.cycles(3)
		w.restart()
		delete(w.machines, name)
	}
	w.outage, w.held = false, false
	w.cycle()
	if len(w.running()) != 10 {
		t.Fatalf("%d pilots run a cycle after the outage, with %d failures", len(w.running()), w.Failures)
	}
}

func TestALostLedgerOrALowerLimitIsMadeGood(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10)})
	w.work = 100
	w.cycles(3)
	w.ledger = &ledger{Pilots: map[string]*entry{}}
	w.cycles(3)
	if w.asked != 10 {
		t.Fatalf("asked for %d pilots in all", w.asked)
	}
	w.cfg.MaxPilots = new(4)
	w.cycles(3)
	if len(w.machines) != 4 || w.asked != 10 {
		t.Fatalf("%d pilots are left, of %d", len(w.machines), w.asked)
	}
}

func TestABudgetIsReportedAndRenewedButNotByAClockThatStepsBack(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10), Budget: Budget{Limit: new(20.0), PilotHour: 1, Per: "month"}, Pilot: PilotConfig{Time: units.Duration(time.Hour)}})
	w.work = 100
	w.cycles(600)
	if w.paid < 18 || w.paid > 20 || !strings.Contains(w.problem(), "budget") {
		t.Fatalf("paid %.2f of 20, with the problem %q", w.paid, w.problem())
	}
	w.now = w.now.AddDate(0, -2, 0)
	w.cycles(2)
	if len(w.machines) != 0 {
		t.Fatal("an earlier month renewed the budget")
	}
	w.now = w.now.AddDate(0, 3, 0)
	w.cycles(2)
	if len(w.machines) != 10 {
		t.Fatalf("%d pilots in a new month", len(w.machines))
	}
}

func TestAPilotThatRunsAndNeverJoinsIsStopped(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10)})
	listed := []backend.Pilot{{Name: "mute", State: backend.Running}}
	for minute := range 13 {
		now := w.now.Add(time.Duration(minute) * time.Minute)
		w.observe(now, listed)
		w.abandon(now)
		if len(w.stops(now)) > 0 != (minute > 10) {
			t.Fatalf("at minute %d it stops %v", minute, w.stops(now))
		}
	}
}
