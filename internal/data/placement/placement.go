// Package placement decides which stores hold an object's copies, and what room they leave.
//
// Clients, stores and the leader all ask it, so that uploads, repair, the dropping of surplus copies and the check agree. It does no I/O.
//
// A store stands in a region, or at the centre. Copies go to the nearest stores that are at two sites, and among equally near ones by the object's name.
//
// An object is safe only when two sites hold it (Suffice). That one rule decides a commit, the dropping of a copy, a store's removal and the check.
// Whether a site can be reached plays no part in that: one that is cut off or down
// is waited for, since the site that is left may be lost next. Only the list of stores can make one site enough, by having no other.
package placement

import (
	"cmp"
	"net"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const (
	// Least is how many copies a commit waits for.
	Least = 2
	// Usual is the default of Policy.Copies. With two, a grid of the target's size would lose outputs every year (journal/three-copies.md).
	Usual = 3
	// Most bounds Policy.Copies.
	Most = 5
	// Centre is the region of the stores that stand in none.
	Centre = ""
)

// keepsUsual is the api.Vocabulary of the first stores that know that default. Older ones would take a third copy for a surplus one.
const keepsUsual = 11

// A Policy is what the operator has asked for, or the default.
type Policy struct {
	Copies int // on stores that stay, at two sites if the stores are at that many
}

// Of returns a grid's policy. The default needs stores on three machines, since a copy beside another outlives little that the other does not.
func Of(d *api.Directory) Policy {
	if asked := d.GetLayout().GetSettings().GetCopies(); asked > 0 {
		return Policy{Copies: max(int(asked), Least)}
	}
	machines := map[string]bool{}
	for _, n := range all(d) {
		if n.GetVocabulary() < keepsUsual {
			return Policy{Copies: Least}
		} else if !n.GetDraining() {
			machines[machine(n)] = true
		}
	}
	return Policy{Copies: min(max(len(machines), Least), Usual)}
}

// A Distance says how many regions' links lie between two places.
type Distance int

// The distances.
const (
	Near    Distance = iota
	Central          // from a region to the centre
	Foreign          // into another region, whose link is there for its own jobs
)

// To returns how far a store is from a region.
func To(store *api.Node, from string) Distance {
	switch store.GetRegion() {
	case from:
		return Near
	case Centre:
		return Central
	}
	return Foreign
}

// rank orders stores for an object: by each flaw in turn, then by their distance from a region, then by the object's name.
func rank(stores []*api.Node, from, object string, flaws ...func(*api.Node) bool) []*api.Node {
	cost := func(n *api.Node) (cost int) {
		for _, has := range flaws {
			if cost *= 2; has(n) {
				cost++
			}
		}
		return cost*int(Foreign+1) + int(To(n, from))
	}
	ranked := content.Rendezvous(content.Key(object), stores, func(n *api.Node) (string, int64) { return n.GetName(), 1 })
	slices.SortStableFunc(ranked, func(a, b *api.Node) int { return cost(a) - cost(b) })
	return ranked
}

func all(d *api.Directory) []*api.Node { return d.Servers(api.Role_ROLE_STORE, "") }

// Order returns the stores in the order in which an upload from a region tries them, draining ones last.
func Order(d *api.Directory, from, object string) []*api.Node {
	return rank(all(d), from, object, (*api.Node).GetDraining)
}

// Sources returns the stores in the order in which a reader in a region tries them. regions is as in api.Stored.
func Sources(d *api.Directory, from string, regions []string, object string) []*api.Node {
	return rank(all(d), from, object, func(n *api.Node) bool { return !Likely(n, regions) }, (*api.Node).GetDraining)
}

// Likely reports whether a store stands where an object was put. regions is as in api.Stored.
func Likely(store *api.Node, regions []string) bool {
	return slices.Contains(regions, store.GetRegion()) || len(regions) == 0 && store.GetRegion() == Centre
}

// Regions returns what api.Stored says of an object that the named stores hold.
func Regions(d *api.Directory, holders ...string) (regions []string) {
	for _, name := range holders {
		if region := d.Node(name).GetRegion(); !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	if slices.Equal(regions, []string{Centre}) {
		return nil
	}
	return regions
}

// Partners returns the other stores for the copies of an object that one has: those at other sites first, draining ones last.
func Partners(d *api.Directory, holder *api.Node, object string) []*api.Node {
	others := slices.DeleteFunc(all(d), func(n *api.Node) bool { return n.GetName() == holder.GetName() })
	return rank(others, holder.GetRegion(), object, (*api.Node).GetDraining, func(n *api.Node) bool { return together(n, holder) })
}

// Elsewhere returns those of some stores that are at another site than a holder.
func Elsewhere(stores []*api.Node, holder *api.Node) []*api.Node {
	return slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return together(n, holder) })
}

// OneSite reports whether those of a grid's stores that stay are all at one site.
func OneSite(stores []*api.Node) bool { return !Apart(Staying(stores)) }

// Suffice reports whether copies on some of a grid's stores keep an object safe.
func Suffice(holders, stores []*api.Node) bool {
	return Apart(holders) || len(holders) >= Least && OneSite(stores)
}

// Seconds returns the Partners whose copy would Suffice beside the holder's.
func Seconds(d *api.Directory, holder *api.Node, object string) []*api.Node {
	partners := Partners(d, holder, object)
	if OneSite(all(d)) {
		return partners
	}
	return Elsewhere(partners, holder)
}

// Exposure says why the loss of a site might take both copies of an output, or is empty.
func Exposure(stores []*api.Node) string {
	staying := Staying(stores)
	unplaced := slices.DeleteFunc(slices.Clone(staying), func(n *api.Node) bool { return n.GetSite() != "" })
	switch {
	case len(staying) < Least:
		return ""
	case !Apart(staying):
		return "all the stores are at site " + site(staying[0]) + ", so outputs commit there alone and would be lost with it: add a store at another site"
	case len(unplaced) > 0:
		return "the token of store " + unplaced[0].GetName() + " names no site, so its machine is taken to be one: if it shares a site with a store on another machine, start it with a token that has --site"
	}
	return ""
}

// AtCentre returns the stores for what must outlive its region, or be in reach of all: the central ones, or all if they are too few.
func AtCentre(d *api.Directory) []*api.Node {
	central := slices.DeleteFunc(all(d), func(n *api.Node) bool { return n.GetRegion() != Centre })
	if len(Staying(central)) < Least {
		return all(d)
	}
	return central
}

// Staying returns those that are not draining. Only their copies count.
func Staying(stores []*api.Node) []*api.Node {
	return slices.DeleteFunc(slices.Clone(stores), (*api.Node).GetDraining)
}

func machine(n *api.Node) string {
	host, _, _ := net.SplitHostPort(n.GetAddress())
	return host
}

// site takes the machine of a store with no stated site for one.
func site(n *api.Node) string { return cmp.Or(n.GetSite(), machine(n), "store "+n.GetName()) }

// together reports whether two stores are at one site. One that names none is at that of any other on its machine.
func together(a, b *api.Node) bool {
	unplaced := a.GetSite() == "" || b.GetSite() == ""
	return site(a) == site(b) || unplaced && machine(a) != "" && machine(a) == machine(b)
}

// Apart reports whether some stores are at more than one site.
func Apart(stores []*api.Node) bool {
	for i, a := range stores {
		if slices.ContainsFunc(stores[:i], func(b *api.Node) bool { return !together(a, b) }) {
			return true
		}
	}
	return false
}

// Among reports whether a store is one of some.
func Among(stores []*api.Node, store *api.Node) bool {
	return slices.ContainsFunc(stores, func(n *api.Node) bool { return n.GetName() == store.GetName() })
}

// Adds reports whether a copy on a store is one that the holders, which all stay, leave wanting: for its number, or as the first at a second site.
func (p Policy) Adds(holders []*api.Node, store *api.Node) bool {
	if store.GetDraining() || Among(holders, store) {
		return false
	}
	return len(holders) < p.Copies || !Apart(holders) && Apart(append(slices.Clip(holders), store))
}

// Keepers returns those of an object's holders, which all stay, whose copies are wanted. They are where an upload from its Home would have put it,
// so the stores fill as evenly after an outage as before.
func (p Policy) Keepers(holders []*api.Node, home, object string) []*api.Node {
	if len(holders) <= p.Copies {
		return holders
	}
	ranked := rank(holders, home, object)
	if i := slices.IndexFunc(ranked, func(n *api.Node) bool { return !together(n, ranked[0]) }); i > 1 {
		elsewhere := ranked[i]
		ranked = slices.Insert(slices.Delete(ranked, i, i+1), 1, elsewhere)
	}
	return ranked[:p.Copies]
}

// Home returns where an attempt's object belongs: in the region that made it, if it was committed there, and otherwise at the centre.
// Its copies cannot tell, since repair puts them wherever a store is up.
func Home(a *api.Attempt) string {
	if slices.Contains(a.GetStored().GetRegions(), a.GetRegion()) {
		return a.GetRegion()
	}
	return Centre
}

// AtHome leaves out the stores of other regions than an object's Home.
func AtHome(stores []*api.Node, home string) []*api.Node {
	return slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return To(n, home) == Foreign })
}

// Exiles reports whether an object would be left only in other regions than its Home, if a store left it to some keepers.
func Exiles(d *api.Directory, home, name string, keepers []string) bool {
	atHome := func(name string) bool { return To(d.Node(name), home) != Foreign }
	return atHome(name) && !slices.ContainsFunc(keepers, atHome)
}

// Surplus reports whether a store's copy adds nothing to those of some other stores, which Suffice without it.
func Surplus(d *api.Directory, name string, keepers []string) bool {
	stores := Staying(all(d))
	store := d.Node(name)
	others := slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return n.GetName() == name || !slices.Contains(keepers, n.GetName()) })
	return Among(stores, store) && Suffice(others, stores) && !Of(d).Adds(others, store)
}
