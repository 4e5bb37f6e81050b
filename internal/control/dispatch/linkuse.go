package dispatch

// A linkUse is the bytes that a region's caches have lately fetched, all counted over the same time.
type linkUse struct {
	began, bytes float64
	rate         float64 // in the period before
}

// add counts some bytes, and returns the rate over the last full period.
func (u *linkUse) add(bytes int64, now, period float64) float64 {
	u.bytes += float64(bytes)
	if span := now - u.began; span >= period {
		*u = linkUse{began: now, rate: u.bytes / span}
	}
	return u.rate
}

// useLink counts bytes that have come over a region's link, and returns its rate.
func (cs *caches) useLink(region string, bytes int64) float64 {
	if cs.links[region] == nil {
		cs.links[region] = &linkUse{began: cs.now}
	}
	return cs.links[region].add(bytes, cs.now, min(cs.lease(), 5))
}

// meterLinks counts the time since it was last called toward what each link's orders wait for, and finds each region's longest round trip.
// Orders fall evenly on its caches, so the slowest needs the most ahead of it.
func (cs *caches) meterLinks() {
	for _, region := range cs.dir.GetLayout().GetRegions() {
		ordered, waitsFor := cs.sched.OnOrder(region.GetName())
		cs.metrics.ordered.WithLabelValues(region.GetName()).Set(float64(ordered))
		cs.metrics.ordering.WithLabelValues(region.GetName(), waitsFor).Add(cs.now - cs.metered)
	}
	cs.metered, cs.roundTrips = cs.now, map[string]float64{}
	for _, c := range cs.byName {
		if !c.down {
			cs.roundTrips[c.region] = max(cs.roundTrips[c.region], c.stats.GetRoundTripS())
		}
	}
}
