package dispatch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

// To the planner, an announced downtime is the end of a pilot's time, so it starts there only what may end by then. Shortly before
// the downtime, whatever still runs is displaced: it saves and goes on elsewhere, at no cost in tries. The pilots stay.

// A stage is how far a downtime has come. A machine is at the latest stage of those that cover it.
type stage int

const (
	announced stage = iota
	finishing       // it takes no new jobs
	emptying        // and gives up those that it has
)

type downtime struct {
	*api.Downtime
	stage   stage
	empties float64 // when, by the generation's clock
}

func (d downtime) same(o downtime) bool {
	return d.stage == o.stage && proto.Equal(d.Downtime, o.Downtime)
}

func downtimesOf(d *api.Directory, site string, g *generation) (all []downtime) {
	for _, down := range d.GetDowntimes() {
		if down.GetSite() != site || down.Over(g.Log.Now()) {
			continue
		}
		left := time.UnixMilli(down.GetFromMs()).Sub(g.Log.Now()) - d.EmptyingTime()
		next := downtime{down, announced, g.now + left.Seconds()}
		if down.GetFromMs() == 0 {
			next.stage = finishing
		} else if left <= 0 {
			next.stage = emptying
		}
		all = append(all, next)
	}
	return all
}

// stateOf takes the empty host for the site as a whole.
func (s *site) stateOf(host string) (latest stage) {
	for _, down := range s.downtimes {
		if down.Covers(host) {
			latest = max(latest, down.stage)
		}
	}
	return latest
}

// deadline shortens a machine's own, of which 0 is never.
func (s *site) deadline(host string, own float64) float64 {
	for _, down := range s.downtimes {
		if down.stage == announced && down.Covers(host) {
			own = min(cmp.Or(own, down.empties), down.empties)
		}
	}
	return own
}

// sendsAway reports whether the answer that is being made is to displace an attempt for a downtime.
// That is repeated only now and then, since each answer brings another request.
func (r *reconciler) sendsAway(a *attempt, h *api.Held) bool {
	p := a.pilot
	if len(p.site.downtimes) == 0 || !p.open || h.GetPhase() == api.Held_PHASE_UPLOADING ||
		p.site.stateOf(p.request.GetMachine().GetHost()) != emptying || a.sentAway != 0 && r.now < a.sentAway+r.lease()/4 {
		return false
	}
	a.sentAway = r.now
	return true
}

// isDown reports whether p may not even take the pieces that a site which is being drained must finish.
func (p *pilot) isDown() bool {
	return slices.ContainsFunc(p.site.downtimes, func(down downtime) bool {
		return (down.stage == emptying || down.stage == finishing && down.GetHost() != "") && down.Covers(p.request.GetMachine().GetHost())
	})
}

// whyDown tells of the first few drains and downtimes at the sites that a job with these tags may use.
func (ss *sites) whyDown(tags []string) (lines []string) {
	const few = 3
	for _, name := range slices.Sorted(maps.Keys(ss.byName)) {
		s := ss.byName[name]
		if s.region == "" || slices.ContainsFunc(tags, func(tag string) bool { only := api.TagSites(tag); return only != nil && !slices.Contains(only, name) }) {
			continue
		}
		if s.draining && s.stateOf("") < finishing {
			lines = append(lines, "at "+name+", "+new(api.Downtime).Words())
		}
		for _, down := range s.downtimes {
			lines = append(lines, "at "+name+", "+down.Words())
		}
		if len(lines) >= few {
			return lines[:few]
		}
	}
	return lines
}

// Drained returns once the dispatcher follows what the log says of a site, and every job that it gave out there before is logged.
// It also waits until their pilots have said that they have them, unless one is slow or has died.
func (s *Service) Drained(ctx context.Context, name string) error {
	const patience = 5 * time.Second
	for began, tries := time.Now(), 1; ; tries++ {
		patient := time.Since(began) < patience
		coming, err := ask(ctx, s, func(r *reconciler) bool {
			if tries == 1 {
				r.sites.drain()
			}
			at := r.sites.get(name)
			underWay := func(p *pilot) bool {
				return (at.draining && len(at.finishing) == 0 || p.isDown()) &&
					slices.ContainsFunc(p.attempts, func(a *attempt) bool { return !a.logged || patient && !a.seen && !a.ending })
			}
			for p := range at.namesakes {
				if underWay(p) {
					return true
				}
			}
			for _, p := range at.pilots {
				if underWay(p) {
					return true
				}
			}
			return false
		})
		if err != nil || !coming {
			return err
		}
		if err := dial.Pause(ctx, tries, 200*time.Millisecond); err != nil {
			return unavailable(err)
		}
	}
}
