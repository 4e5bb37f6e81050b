// Package placement decides which stores hold an object's copies, and what room they leave.
//
// Clients, stores and the leader all ask it, so that uploads, repair, the dropping of surplus copies and the check agree. It does no I/O.
package placement

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const (
	// Least is how many copies a commit waits for, and the default of Policy.Copies.
	Least = 2
	// Most bounds Policy.Copies.
	Most = 5
)

// A Policy is what the operator has asked for.
type Policy struct {
	Copies int // on stores that stay, at two sites if the stores are at that many
}

// Of returns a grid's policy.
func Of(d *api.Directory) Policy {
	return Policy{Copies: max(int(d.GetLayout().GetSettings().GetCopies()), Least)}
}

// Order returns the stores in the order in which they are tried for an object, draining ones last.
func Order(d *api.Directory, object string) []*api.Node {
	stores := byHash(d.Servers(api.Role_ROLE_STORE, ""), object)
	draining := slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return !n.GetDraining() })
	return append(Staying(stores), draining...)
}

func byHash(stores []*api.Node, object string) []*api.Node {
	return content.Rendezvous(content.Key(object), stores, func(n *api.Node) (string, int64) { return n.GetName(), 1 })
}

// Partners returns the other stores for the copies of an object that one has: those at other sites first, draining ones last.
func Partners(d *api.Directory, holder *api.Node, object string) []*api.Node {
	others := slices.DeleteFunc(Order(d, object), func(n *api.Node) bool { return n.GetName() == holder.GetName() })
	rank := func(n *api.Node) int {
		switch {
		case n.GetDraining():
			return 2
		case site(n) == site(holder):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(others, func(a, b *api.Node) int { return rank(a) - rank(b) })
	return others
}

// Staying returns those that are not draining. Only their copies count.
func Staying(stores []*api.Node) []*api.Node {
	return slices.DeleteFunc(slices.Clone(stores), (*api.Node).GetDraining)
}

// site takes stores with no stated site to be apart.
func site(n *api.Node) string { return cmp.Or(n.GetSite(), "store "+n.GetName()) }

// Apart reports whether some stores are at more than one site.
func Apart(stores []*api.Node) bool {
	return slices.ContainsFunc(stores, func(n *api.Node) bool { return site(n) != site(stores[0]) })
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
	return len(holders) < p.Copies || !Apart(holders) && site(store) != site(holders[0])
}

// Keepers returns those of an object's holders, which all stay, whose copies are wanted. They are where an upload would have put it,
// so the stores fill as evenly after an outage as before.
func (p Policy) Keepers(holders []*api.Node, object string) []*api.Node {
	if len(holders) <= p.Copies {
		return holders
	}
	ranked := byHash(holders, object)
	if i := slices.IndexFunc(ranked, func(n *api.Node) bool { return site(n) != site(ranked[0]) }); i > 1 {
		elsewhere := ranked[i]
		ranked = slices.Insert(slices.Delete(ranked, i, i+1), 1, elsewhere)
	}
	return ranked[:p.Copies]
}

// Surplus reports whether a store's copy adds nothing to those of some other stores.
func Surplus(d *api.Directory, name string, keepers []string) bool {
	stores := Staying(d.Servers(api.Role_ROLE_STORE, ""))
	store := d.Node(name)
	others := slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return n.GetName() == name || !slices.Contains(keepers, n.GetName()) })
	return Among(stores, store) && !Of(d).Adds(others, store)
}
