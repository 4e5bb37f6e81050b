package placement

import (
	"maps"
	"slices"
	"sort"

	"example.org/tess/api"
)

// Space is what a store holds and can still take, in bytes.
type Space struct{ Used, Free int64 }

// SpaceOf reads a store's report.
func SpaceOf(status *api.NodeStatus) Space {
	return Space{status.GetUsedBytes(), status.GetFreeBytes()}
}

// BelowReserve is what the store can take before it is nearly full. It is negative past that.
//
// The rest is its reserve for new outputs. Repair leaves it alone, unless an object has one copy and no store that is away could bring back another.
func (s Space) BelowReserve() int64 {
	return int64(api.NearlyFull*float64(s.Used+s.Free)) - s.Used
}

// relieved is how full a nearly full store is once it has moved copies away, and the most that those may make another. So none comes straight back.
const relieved = api.NearlyFull - 0.05

// BelowRelief is what the store may take from nearly full ones or, if negative, what it gives when it is one.
func (s Space) BelowRelief() int64 { return int64(relieved*float64(s.Used+s.Free)) - s.Used }

// Roomy returns the stores that stay, and can take so many bytes and not be nearly full.
func Roomy(stores []*api.NodeState, bytes int64) (roomy []*api.Node) {
	for _, n := range stores {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE && n.GetUp() && !n.GetNode().GetDraining() && !n.GetStatus().GetFull() && SpaceOf(n.GetStatus()).BelowReserve() >= bytes {
			roomy = append(roomy, n.GetNode())
		}
	}
	return roomy
}

// Keeps reports whether a region's outputs stay off its link: it has a store for each copy, at two sites, and those are up and have room.
func (p Policy) Keeps(nodes []*api.NodeState, region string) bool {
	own := slices.DeleteFunc(Roomy(nodes, 0), func(n *api.Node) bool { return n.GetRegion() != region })
	return len(own) >= p.Copies && Apart(own)
}

// Stores returns the stores among some servers, or those of them that pass a test.
func Stores(nodes []*api.NodeState, tests ...func(*api.NodeState) bool) (stores []*api.Node) {
	for _, n := range nodes {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE && !slices.ContainsFunc(tests, func(passes func(*api.NodeState) bool) bool { return !passes(n) }) {
			stores = append(stores, n.GetNode())
		}
	}
	return stores
}

// spaces returns those of the stores that are up and stay, and the free bytes of each of their sites.
func spaces(nodes []*api.NodeState) (all []Space, bySite map[string]int64) {
	bySite = map[string]int64{}
	for _, n := range nodes {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE && n.GetUp() && !n.GetNode().GetDraining() && n.GetStatus() != nil {
			all = append(all, SpaceOf(n.GetStatus()))
			bySite[site(n.GetNode())] += n.GetStatus().GetFreeBytes()
		}
	}
	return all, bySite
}

// fits returns the most bytes of objects that some rooms hold, with each object in so many of them.
func fits(rooms []int64, copies int) int64 {
	var total int64
	for _, room := range rooms {
		total += room
	}
	return int64(sort.Search(int(total)/copies, func(less int) bool {
		var placed int64
		for _, room := range rooms {
			placed += min(room, int64(less)+1)
		}
		return placed < int64(copies)*(int64(less)+1)
	}))
}

// Room returns how many bytes of new objects the stores can still take. It reports false if too few are up to tell.
func (p Policy) Room(nodes []*api.NodeState) (bytes int64, known bool) {
	var free []int64
	all, bySite := spaces(nodes)
	for _, s := range all {
		free = append(free, s.Free)
	}
	if len(free) < Least {
		return 0, false
	}
	// A commit needs only Least stores, so one with little room counts for no less than one that is down.
	for slices.Sort(free); len(free) >= Least; free = free[1:] {
		bytes = max(bytes, fits(free, min(p.Copies, len(free))))
	}
	if len(bySite) >= Least {
		bytes = min(bytes, fits(slices.Collect(maps.Values(bySite)), Least))
	}
	return bytes, true
}

// Shortfall returns how many bytes of objects the other stores would lack room for, below their reserves, if the largest were lost.
// It is 0 too if they are so few that nothing could take its place, or if one is not up.
func (p Policy) Shortfall(nodes []*api.NodeState) int64 {
	all, _ := spaces(nodes)
	if len(all) <= Least || slices.ContainsFunc(nodes, func(n *api.NodeState) bool { return n.GetNode().GetRole() == api.Role_ROLE_STORE && !n.GetUp() }) {
		return 0
	}
	var held int64
	var rooms []int64
	for _, s := range all {
		held, rooms = held+s.Used, append(rooms, s.Used+s.BelowReserve())
	}
	slices.Sort(rooms)
	return max(0, held/int64(min(p.Copies, len(all)))-fits(rooms[:len(rooms)-1], min(p.Copies, len(all)-1)))
}
