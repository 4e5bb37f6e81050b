package virtual

import (
	"math"

	"example.org/tess/internal/control/schedule"
)

func (w *world) newScheduler() (err error) {
	cfg := schedule.Config{
		Policy: w.Policy, Weights: w.Weights, Lease: w.lease, Interval: w.CheckpointIntervalS, HalfLife: w.HalfLifeS(),
		Links: map[string]float64{}, Egress: map[string]float64{}, SiteLinks: map[string]float64{},
	}
	if w.AsReplayed {
		cfg.Interval = 0
	}
	for _, r := range w.Regions {
		cfg.Links[r.Name] = r.LinkBytesPerS
	}
	for _, o := range w.Origins {
		cfg.Egress[o.Name] = o.EgressBytesPerS
	}
	for _, s := range w.Sites {
		if w.knowsRates() {
			cfg.SiteLinks[s.Name] = s.LinkBytesPerS
		}
	}
	if w.sched, err = schedule.New(cfg, w); err != nil {
		return err
	}
	for _, r := range w.regions {
		if r.keeps() {
			w.sched.SetKeeps(r.name, true, w.spills(r))
		}
	}
	return nil
}

// An account is the core-seconds of a user's ended attempts, fading, which outlasts a leader.
type account struct{ used, at float64 }

func (w *world) charge(user string, coreS float64) float64 {
	old := w.accounts[user]
	w.accounts[user] = account{old.used*math.Exp2((old.at-w.now)/w.HalfLifeS()) + coreS, w.now}
	return w.accounts[user].used
}

// loseLeader stops all binding and staging until a new scheduler has been told what the log, the caches and the pilots know.
func (w *world) loseLeader() {
	w.elections++
	w.after(takeover*w.lease, func() {
		if w.elections--; w.elections == 0 {
			w.lead()
		}
	})
}

func (w *world) lead() {
	_ = w.newScheduler() // the first one had the same settings
	w.sched.Advance(w.now)
	recalled := map[string]bool{}
	for i := range w.tasks {
		if t := &w.tasks[i]; t.open {
			w.sched.OpenTask(t.spec)
			w.selections.name(t)
			w.sched.RecallRuns(t.spec.ID, t.finished, t.ranS)
			if user := t.spec.User; !recalled[user] {
				recalled[user] = true
				w.sched.Recall(user, w.charge(user, 0))
			}
		}
	}
	for _, r := range w.regions {
		if r.island == nil {
			tellCaches(w, r)
		} else {
			w.sched.Stocks().SetAway(r.name, true)
		}
	}
	recallUse(w)
	for _, listed := range w.Pilots {
		p := w.pilots[listed.Name]
		if p.id == 0 || p.region.island != nil {
			continue
		}
		w.sched.SetPilot(p.id, p.machine())
		for _, a := range p.attempts {
			spec := w.spec(a.job)
			if spec.ID, spec.Rival = a.id, a.rival(); a.id.Handout != 0 {
				spec.CutFrom = spec.End
			}
			w.sched.Adopt(p.id, w.tasks[a.id.Task].spec, spec, w.now-a.bound)
			if a.movable {
				w.sched.SetMovable(a.id, a.waited(w.now))
			}
		}
	}
}

// knowsRates reports whether the leader is told those of caches and of sites' links. Otherwise it has to learn them.
func (w *world) knowsRates() bool { return !w.UnstatedRates && !w.AsReplayed }

// tellServing reports the most that a cache can send, also while it is throttled.
func (w *world) tellServing(c *cache) {
	for _, r := range w.Regions {
		for _, n := range r.CacheNodes {
			if n.Name == c.name && w.knowsRates() {
				w.sched.SetServing(c.name, n.ServeBytesPerS)
			}
		}
	}
}

// tellCaches has a region's caches say what they hold, to a scheduler that does not know them.
func tellCaches(w *world, r *region) {
	r.staging = nil
	clear(r.ranks)
	for _, c := range r.up {
		w.sched.AddCache(c.name, r.name)
		w.sched.SetTraffic(c.name, c.traffic())
		w.tellServing(c)
		var all []*replica
		c.each(func(held *replica) { all = append(all, held) })
		for _, held := range all {
			held.rerank(schedule.Ordinary)
			w.selections.tell(held)
		}
	}
}
