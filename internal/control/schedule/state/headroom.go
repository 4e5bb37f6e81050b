package state

// Fed is the part of what a site's jobs would read that its link and its region's caches could carry, with so many more cores.
func (r *Region) Fed(site string, more float64) float64 {
	fed := func(p pipe) float64 {
		if p.rate == 0 || p.cores == 0 {
			return 1
		}
		return min(p.rate/(max(p.rates[p.flow], 1)*(1+more/p.cores)), 1)
	}
	least := fed(r.servingPipe())
	for _, l := range r.sites {
		if l.name == site {
			least = min(least, fed(l.pipe()))
		}
	}
	return least
}
