package health

import "maps"

// HearSlow takes the names of the servers that p goes around.
func (g *Grid) HearSlow(p *Pilot, servers []string) {
	for _, name := range servers {
		if g.slow[name] == nil {
			g.slow[name] = map[uint64]float64{}
		}
		g.slow[name][p.ID] = g.Now
	}
	if len(servers) > 0 && g.Now > g.slowCounted+g.Lease {
		g.Slow()
	}
}

// Slow counts, for each server, the pilots that have lately said so. They renew their word three times a lease.
func (g *Grid) Slow() map[string]uint32 {
	counts := map[string]uint32{}
	for name, pilots := range g.slow {
		if maps.DeleteFunc(pilots, func(_ uint64, at float64) bool { return g.Now > at+g.Lease/2 }); len(pilots) == 0 {
			delete(g.slow, name)
		} else {
			counts[name] = uint32(len(pilots))
		}
	}
	g.slowCounted = g.Now
	return counts
}
