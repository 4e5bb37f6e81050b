package simgrid

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/tess/api"
)

// A lasting fault leaves a way round it, and is never mended. Every job must end all the same.
func lastingFaults() map[string]func(*fault) {
	part := func(a, b func(*fault) []*machine) func(*fault) {
		return func(f *fault) {
			side, others := a(f), b(f)
			f.says("%s from %s", names(side), names(others))
			f.setCut(func(a, b *machine) bool { return slices.Contains(side, a) && slices.Contains(others, b) })
		}
	}
	where := func(keep func(*machine) bool) func(*fault) []*machine {
		return func(f *fault) []*machine {
			return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !keep(m) })
		}
	}
	all := func(role string) func(*fault) []*machine {
		return where(func(m *machine) bool { return m.Role == role })
	}
	in := func(region string) func(*fault) []*machine {
		return where(func(m *machine) bool { return m.Region == region })
	}
	one := func(role string) func(*fault) []*machine {
		return func(f *fault) []*machine { return []*machine{pick(f.Rand, f.all(role))} }
	}
	leader := func(f *fault) []*machine {
		return []*machine{f.named[must(f.admin.Overview.Grid(context.Background(), new(api.GridRequest))).GetLeader()]}
	}
	narrow := func(which func(*fault) []*machine) func(*fault) {
		return func(f *fault) {
			m := which(f)[0]
			f.says("%s", m.Name)
			f.net.Change(func() { m.out.Narrow = true })
		}
	}
	return map[string]func(*fault){
		"a leader that loses large packets": narrow(leader),
		"a cache that loses large packets":  narrow(one("cache")),
		"a pilot left with a lone store": func(f *fault) {
			stores := f.all("store")
			part(func(*fault) []*machine { return []*machine{stores[0], pick(f.Rand, f.all("pilot"))} }, func(*fault) []*machine { return stores[1:] })(f)
		},
		"thin connections that break": func(f *fault) {
			f.says("every pilot")
			thin := farLink()
			thin.Rate = 1e6
			for _, region := range f.regions {
				f.shape(region, thin)
			}
			for range time.Tick(5 * time.Second) {
				for _, m := range f.all("pilot") {
					f.net.Reset(m.ip)
				}
			}
		},
		"a store cut from the matchmakers": part(one("store"), all("matchmaker")),
		"a leader cut from the stores":     part(leader, all("store")),
		"a leader cut from the origins":    part(leader, all("origin")),
		"regions cut apart":                part(in("r0"), in("r1")),
		"a region cut from the stores":     part(in("r0"), all("store")),
		"a region's stores cut off":        part(where(func(m *machine) bool { return m.Role == "store" && m.Region == "r0" }), in("")),
		"a pilot cut from the stores":      part(one("pilot"), all("store")),
		"a pilot left with one store":      part(one("pilot"), func(f *fault) []*machine { return f.all("store")[1:] }),
		"a pilot cut from the caches":      part(one("pilot"), all("cache")),
		"a pilot left with its relays":     part(one("pilot"), where(func(m *machine) bool { return m.Role == "cache" || m.Role == "store" })),
		"a cache cut from the origins":     part(one("cache"), all("origin")),
		"a relay cut from the centre":      part(one("relay"), in("")),
		"a death": func(f *fault) {
			m := f.victim()
			if f.takes(m); m.Role == "origin" {
				f.listing.Lock()
			}
			f.kill(m)
			m.host.PowerOff()
		},
		"the centre's restart, less a matchmaker": func(f *fault) {
			centre, lost := in("")(f), pick(f.Rand, f.all("matchmaker"))
			f.takes(centre...)
			f.kill(centre...)
			f.restart(slices.DeleteFunc(centre, func(m *machine) bool { return m == lost })...)
		},
		"a crash loop": func(f *fault) {
			m := f.victim()
			for f.takes(m); ; time.Sleep(time.Duration(f.Int64N(int64(lease / 4)))) {
				f.kill(m)
				f.start(m)
			}
		},
		"a sickness": func(f *fault) {
			f.length = 24 * time.Hour
			f.sickens()
		},
	}
}

// getsRoundAFault also has pilots reclaimed and killed throughout, which may cost a job that saves no more than one save.
func (g *grid) getsRoundAFault() {
	r, all := g.random(0), lastingFaults()
	kind := slices.Sorted(maps.Keys(all))[g.seed/lastingEvery%uint64(len(all))]
	stores := r.IntN(3)
	if kind == "a region's stores cut off" {
		stores = 2
	}
	g.build(shape{matchmakers: 3, origins: 2, regions: 2, stores: stores, pilots: 2, slots: 4})
	n := g.newNemesis()
	g.oneSave = true
	users, finish := g.startUsers()
	time.Sleep(time.Duration(r.Int64N(int64(lease))))
	go all[kind](&fault{nemesis: n, Rand: g.random(3), kind: kind})
	for range 3 {
		time.Sleep(lease / 2)
		f := &fault{nemesis: n, Rand: g.random(r.Uint64()), kind: "loss"}
		if m := pick(r, g.all("pilot")); m.held.TryRLock() {
			m.held.RUnlock()
			f.loses(m, pick(r, []time.Duration{0, notice}))
		}
	}
	patience := 10 * lease
	if slices.Contains([]string{"regions cut apart", "a pilot cut from the caches", "a pilot left with its relays"}, kind) { // a merge waits five leases for its parts, several times
		patience *= 3
	}
	g.within(patience, "every job ends", finish)
	g.within(10*lease, "all outputs have been read again", func() { each(users, (*user).audit) })
}
