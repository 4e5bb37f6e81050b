package dispatch

import (
	"slices"

	"example.org/tess/api"
)

// absentees are the last few of a site's pilots that stopped taking work without notice.
type absentees []*pilot

const (
	mostAbsentees = 16
	absenceKeptS  = 24 * 3600
)

func (all *absentees) add(p *pilot) {
	if p.request.GetLeaving() || p.dismissed {
		return
	}
	*all = slices.DeleteFunc(*all, func(other *pilot) bool { return other.name == p.name || other.tally.pilots > 0 })
	*all = slices.Insert((*all)[:min(len(*all), mostAbsentees-1)], 0, p)
}

// lost names those whose leases have run out, and that have not been started again.
func (all *absentees) lost(g *generation) (lost []*api.LostPilot) {
	for _, p := range *all {
		if successor := p.site.pilots[p.name]; p.expired && g.now-p.heard < absenceKeptS && (successor == nil || successor.expired) && !p.request.GetLeaving() {
			lost = append(lost, &api.LostPilot{
				Name: p.name, Host: api.Clip(p.request.GetMachine().GetHost()), HeardMs: g.began.Add(api.Duration(p.heard)).UnixMilli(), Attempts: uint32(len(p.request.GetHeld())),
			})
		}
	}
	return lost
}
