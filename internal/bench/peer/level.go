package peer

import (
	"errors"
	"slices"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
)

// Level takes out of a night what the peer cannot be given, so that both systems can play the same one. It reports whether there was any.
func Level(s *scenario.Scenario) (changed bool) {
	drop := func(has bool) { changed = changed || has }
	events := len(s.Events)
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return !playable(e) })
	drop(len(s.Events) < events || s.StoreBytesPerS > 0 || s.StartS > 0)
	s.StoreBytesPerS, s.StartS = 0, 0
	for i, o := range s.Origins {
		drop(o.Limited())
		s.Origins[i].ArchiveBytesPerS, s.Origins[i].FileBytesPerS = 0, 0
	}
	for _, r := range s.Regions {
		for i, c := range r.CacheNodes {
			drop(c.ServeBytesPerS > 0)
			r.CacheNodes[i].ServeBytesPerS = 0
		}
	}
	for i, site := range s.Sites {
		drop(site.LinkBytesPerS > 0)
		s.Sites[i].LinkBytesPerS = 0
	}
	for i := range s.Jobs {
		j := &s.Jobs[i]
		drop(j.Divisible() || j.Deliver || j.SoftwareBytes > 0 || j.AutoSave != nil)
		j.Checkpoints, j.Slices, j.Deliver, j.SoftwareBytes, j.AutoSave = j.Saves(), 0, false, 0, nil
	}
	if changed {
		s.Bounds = bound.Of(s)
	}
	return changed
}

// playable reports whether the event is of pilots or of a region's link. The peer's servers never fail.
func playable(e scenario.Event) bool {
	if e.Kind == scenario.KindRegion {
		return e.Action == scenario.Join || e.Action == scenario.Throttle
	}
	return (e.Kind == scenario.KindPilot || e.Kind == scenario.KindSite) && e.Action != scenario.Throttle
}

// supported refuses what the peer would be spared, and may have changed the scenario if it does.
func supported(s *scenario.Scenario) error {
	if s.ScoredFromS > 0 || slices.ContainsFunc(s.Jobs, func(j scenario.Job) bool { return j.Tag == scenario.TagParked }) {
		return errors.New("the peer runs one night, with no parked jobs")
	}
	if Level(s) {
		return errors.New("the peer would be spared part of this night; `tessbench level` takes that out for both systems")
	}
	return nil
}
