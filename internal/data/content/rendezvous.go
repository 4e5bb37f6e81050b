package content

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"

	"example.org/tess/api"
)

// Rendezvous returns nodes in the order in which they own key. Every caller gets the same
// order whatever the order of nodes; a node comes first for a share of the keys that is
// proportional to its weight; and removing one leaves the others' order alone.
// describe gives a node's unique name and its weight, for which anything below 1 counts as 1.
func Rendezvous[N any](key uint64, nodes []N, describe func(N) (name string, weight int64)) []N {
	scores := make([]scored[N], len(nodes))
	for i, n := range nodes {
		scores[i] = score(key, n, describe)
	}
	slices.SortFunc(scores, scored[N].compare)
	order := make([]N, len(nodes))
	for i, s := range scores {
		order[i] = s.node
	}
	return order
}

// First returns the first node of Rendezvous, or the zero value if there are none.
func First[N any](key uint64, nodes []N, describe func(N) (name string, weight int64)) N {
	var best scored[N]
	for i, n := range nodes {
		if s := score(key, n, describe); i == 0 || s.compare(best) < 0 {
			best = s
		}
	}
	return best.node
}

type scored[N any] struct {
	node  N
	name  string
	score float64
}

func score[N any](key uint64, n N, describe func(N) (string, int64)) scored[N] {
	name, weight := describe(n)
	uniform := (float64(mix(Key(name)^mix(key))>>12) + 0.5) / (1 << 52)
	return scored[N]{n, name, -math.Log(uniform) / float64(max(weight, 1))}
}

func (s scored[N]) compare(o scored[N]) int {
	if s.score != o.score {
		return cmp.Compare(s.score, o.score)
	}
	return cmp.Compare(s.name, o.name)
}

// Key turns text into a key for Rendezvous.
func Key(s string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(s)) // never fails
	return h.Sum64()
}

// mix is the SplitMix64 finaliser. File ids are dense, and need spreading.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Owners orders a region's caches for a file: the owner first, then those that take over
// from it, and last the draining ones.
func Owners(file uint64, caches []*api.Node) []*api.Node {
	order := Rendezvous(file, caches, func(n *api.Node) (string, int64) { return n.GetName(), n.GetCapacityBytes() })
	var draining []*api.Node
	active := order[:0]
	for _, n := range order {
		if n.GetDraining() {
			draining = append(draining, n)
		} else {
			active = append(active, n)
		}
	}
	return append(active, draining...)
}

// Holds reports whether an origin is expected to have a file.
func Holds(origin string, entry *api.File) bool {
	return len(entry.GetOrigins()) == 0 || slices.Contains(entry.GetOrigins(), origin)
}

// Origins ranks the origins for a file. All regions prefer the same one, so that only one has to hash it.
// Those that had no copy when it was added come last, since they may have one now.
func Origins(entry *api.File, origins []*api.Node) []*api.Node {
	var holders, others []*api.Node
	for _, n := range Owners(entry.GetId(), origins) {
		if Holds(n.GetName(), entry) {
			holders = append(holders, n)
		} else {
			others = append(others, n)
		}
	}
	return append(holders, others...)
}
