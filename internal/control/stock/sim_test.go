package stock_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

var seeds = flag.Uint64("seeds", 8, "how many seeds to simulate") //nolint:gochecknoglobals // A flag.

func toggle(names []string, name string) []string {
	if i := slices.Index(names, name); i >= 0 {
		return slices.Delete(names, i, i+1)
	}
	return append(names, name)
}

// fault does one thing to the machines.
func (w *world) fault() {
	r := w.regions[w.rand.IntN(2)]
	rel, p := r.relays[w.rand.IntN(2)], r.pilots[w.rand.IntN(len(r.pilots))]
	switch w.rand.IntN(14) {
	case 0, 1, 2:
		cut := !r.cutOff()
		r.relays[0].cut, r.relays[1].cut = cut, cut
	case 3:
		rel.cut = !rel.cut
	case 4:
		w.down = !w.down && w.rand.IntN(2) == 0
		w.queue = queue.New()
		w.check(w.queue.Restore(w.db))
	case 5:
		rel.ledger = nil
		w.after(w.rand.IntN(5*ticksPerLease), rel.start)
	case 6:
		rel.disk = slices.Clip(rel.disk[:len(rel.disk)-w.rand.IntN(min(len(rel.disk), 200)+1)])
		rel.start()
	case 7:
		if rel.disk = nil; rel.ledger != nil && w.rand.IntN(2) == 0 {
			rel.disk = rel.ledger.Whole()
		}
		rel.start()
	case 8, 9, 10:
		if !p.dead && !p.leaving {
			p.leaving, p.dead = true, w.rand.IntN(2) == 0
			r.addPilot()
		}
	case 11:
		p.frozenUntil = w.tick + w.rand.IntN(6*ticksPerLease)
	case 12:
		clear(r.parked)
	case 13:
		if !w.down {
			w.giveUp(true)
		}
	}
}

// meddle does one thing that a user or an admin might.
func (w *world) meddle() {
	task, job := w.tasks[w.rand.IntN(3)], w.rand.Uint32N(jobsPerTask)
	if w.rand.IntN(2) == 0 {
		job = jobsPerTask - 1 - job/3 // where relays begin
	}
	control := func(action queue.Control_Action, jobs ...uint32) {
		w.do(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: action, Task: task, Jobs: jobs, Lasting: true}}})
	}
	v := must(queue.Read(w.db, task))
	switch w.rand.IntN(9) {
	case 0:
		control(queue.Control_ACTION_CANCEL, job)
	case 1:
		control(queue.Control_ACTION_HOLD, job)
	case 2:
		control(queue.Control_ACTION_HOLD)
	case 3, 4, 5:
		control(queue.Control_ACTION_RELEASE)
	case 6:
		if j := w.job(task, job); j.State == queue.Queued || j.State == queue.Held {
			control(queue.Control_ACTION_CANCEL, job)
			var absent queue.Bits
			for n := range uint32(jobsPerTask) {
				if n != job {
					absent.Add(n)
				}
			}
			w.submit(&queue.Info{User: v.Info.GetUser(), Span: jobsPerTask, Total: 1, RetryOf: task, EarlierRetries: uint32(len(v.Progress.GetRetries()))}, &queue.Seal{Absent: absent})
		}
	case 7:
		w.dir.Banned = toggle(w.dir.Banned, v.Info.GetUser())
	case 8:
		pilots := w.regions[w.rand.IntN(2)].pilots
		w.dir.Revoked = []string{pilots[w.rand.IntN(len(pilots))].claims.GetId()}
	}
}

// finish mends everything, and checks that all work then ends and nothing is left with a relay or a pilot.
func (w *world) finish() {
	w.down, w.dir.Banned, w.dir.Revoked = false, nil, nil
	for _, r := range w.regions {
		r.relays[0].cut, r.relays[1].cut = false, false
	}
	for _, task := range w.tasks[:3] {
		w.do(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_RELEASE, Task: task, Lasting: true}}})
	}
	for rounds := 0; w.left() != ""; rounds++ {
		if rounds == 40 {
			w.t.Fatal("the work never ends: ", w.left())
		}
		w.run(6, func() {})
		w.giveUp(false)
		w.audit()
	}
	w.auditReplay()
}

func (w *world) left() (what string) {
	w.eachJob(func(j *queue.Job) {
		if j.State == queue.Queued || j.State == queue.Running || j.State == queue.Held {
			what = fmt.Sprint("a job is ", j.State, ": ", j.History)
		}
	})
	for _, r := range w.regions {
		for _, rel := range r.relays {
			if rel.ledger != nil && len(rel.ledger.Sightings()) > 0 {
				what = fmt.Sprint("a relay has ", rel.ledger.Sightings())
			}
		}
		for _, p := range r.pilots {
			if !p.dead && len(p.slots) > 0 {
				what = fmt.Sprint("a pilot has ", p.slots[0].binding)
			}
		}
	}
	return what
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed)
			w.lossy, w.counts = true, counts
			w.run(50, func() {
				if w.rand.IntN(ticksPerLease/2) == 0 {
					w.fault()
				}
				if w.rand.IntN(ticksPerLease) == 0 && !w.down {
					w.meddle()
					w.audit()
				}
			})
			w.finish()
			counts["retries"] += len(w.tasks) - 3
			w.eachJob(func(j *queue.Job) {
				for i, run := range j.Earlier {
					if a := run.GetAttempt(); run.Handout() {
						counts[a.GetOutcome().String()+" "+a.GetReason()]++
						if a.GetCause() == api.Cause_CAUSE_OUTRUN && slices.ContainsFunc(j.Earlier[:i], func(o *queue.Run) bool {
							return o.Handout() && o.GetAttempt().GetStored() != nil
						}) {
							counts["handed out twice"]++
						}
					}
				}
			})
		})
	}
	t.Log(counts)
	for _, what := range []string{
		"OUTCOME_SUCCEEDED ", "handed out twice", "carried", "parked and lost", "resumed", "retries",
		"OUTCOME_STOPPED another attempt committed first",
		"OUTCOME_STOPPED its job had ended when the leader heard of it",
		"OUTCOME_STOPPED its job was held when the leader heard of it",
		"OUTCOME_STOPPED its owner was banned when the leader heard of it",
		"OUTCOME_STOPPED its pilot's token had been revoked when the leader heard of it",
	} {
		if counts[what] == 0 && !t.Failed() {
			t.Errorf("no seed came to %q", what)
		}
	}
}

// A cut or an outage, with nothing else but a relay's restart, wastes next to nothing.
func TestRegionsWorkOnAlone(t *testing.T) {
	for seed := range *seeds / 2 {
		w := newWorld(t, seed)
		r := w.regions[seed%2]
		w.run(2, func() {})
		w.down, r.relays[0].cut, r.relays[1].cut, r.busy = seed%3 == 0, true, true, 0
		w.run(10, func() {})
		rel := r.relays[0]
		old := slices.Clone(rel.disk)
		w.run(10, func() {})
		rel.disk = old
		rel.start()
		w.run(10, func() {})
		if busy := float64(r.busy) / float64(30*ticksPerLease*slots*len(r.pilots)); busy < 0.95 {
			t.Errorf("seed %d: the region's slots were busy for %.2f of the cut", seed, busy)
		}
		for _, p := range r.pilots { // so only the relays have the reports
			for _, s := range p.slots {
				if id := s.binding.GetId(); s.report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
					w.runs[[2]uint64{id.GetTask(), uint64(id.GetJob())}]--
				}
			}
			p.dead = true
			r.addPilot()
		}
		w.finish()
		for job, n := range w.runs {
			if n > 1 {
				t.Errorf("seed %d: a job ran to its end %d times: %v", seed, n, w.job(job[0], uint32(job[1])).History)
			}
		}
	}
}
