package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// withTwoFullStores returns a grid whose first two stores, at s0 and s1, are 92% full, and whose others are empty.
func withTwoFullStores(t *testing.T, others ...*node.Node) (g *grid, all []*api.Stored) {
	const capacity = 2 << 20
	g = newGrid(t, patient(Config{Capacity: capacity}), "s0", "s1")
	for job := range 46 {
		object := fmt.Sprintf("task/1/%d/1/", job)
		stored, err := g.put(object, parceltest.Files{"result": parceltest.Noise(object, capacity/50)}.Parcel(t))
		check(t, err)
		all = append(all, stored)
	}
	for _, n := range others {
		s := &testStore{Node: n}
		g.start(s)
		g.Settle(s.Node)
		g.stores = append(g.stores, s)
	}
	return g, all
}

func (g *grid) awaitRelief(stores ...*testStore) {
	g.t.Helper()
	for _, s := range stores {
		waittest.Until(g.t, "the relief of "+s.Name, func() bool { return placement.SpaceOf(g.standingOf(s)).BelowRelief() > 0 })
	}
}

func TestNearlyFullStoresMoveCopiesToOneThatHasRoom(t *testing.T) {
	t.Parallel()
	g, all := withTwoFullStores(t, &node.Node{Name: "new", Site: "s2"})
	var asked atomic.Int32
	g.deciding(func(string) error {
		if asked.Add(1) <= 4 {
			return errors.New("not now")
		}
		return nil
	})
	g.awaitRelief(g.stores[:2]...)
	g.awaitCopies(2, all)
	if full, taken := g.standingOf(g.stores[0]).GetUsedBytes(), g.standingOf(g.stores[2]).GetUsedBytes(); taken > full/2 {
		t.Errorf("%d bytes have moved, which leaves only %d", taken, full)
	}
}

func TestAMoveKeepsCopiesAtTwoSitesAndInTheirRegion(t *testing.T) {
	t.Parallel()
	g, all := withTwoFullStores(t, &node.Node{Name: "beside", Site: "s1"}, &node.Node{Name: "far", Region: "r0", Site: "r0-a"})
	g.deciding(allow)
	g.awaitRelief(g.stores[1])
	g.awaitCopies(2, all)
	for _, stored := range all {
		if holders := g.holders(stored); !slices.Contains(holders, g.stores[0]) || slices.Contains(holders, g.stores[3]) {
			t.Errorf("%s has left its site or its region", stored.Object)
		}
	}
}

func TestTwoFullStoresNeverChooseTheSameObject(t *testing.T) {
	holders := []*api.Node{{Name: "a"}, {Name: "b"}}
	full := &api.NodeStatus{UsedBytes: 92, FreeBytes: 8}
	v, chosen := &view{statuses: map[string]*api.NodeStatus{"a": full, "b": full}}, map[bool]int{}
	for job := range 100 {
		object := fmt.Sprintf("task/1/%d/1/", job)
		first := hasTurn(v, holders[0], holders[1:], object)
		if chosen[first]++; first == hasTurn(v, holders[1], holders[:1], object) {
			t.Errorf("both or neither would move %s", object)
		}
	}
	if min(chosen[true], chosen[false]) < 30 {
		t.Errorf("the turns are uneven: %v", chosen)
	}
}

// The first new store has room for only two objects, which leave the others under 90% and over 85%.
func TestAReliefThatFallsShortGoesOn(t *testing.T) {
	t.Parallel()
	g, _ := withTwoFullStores(t)
	add := func(name string, capacity int64) {
		s := &testStore{Node: &node.Node{Name: name, Site: "s0"}}
		g.cfg.Capacity = capacity
		g.start(s)
	}
	g.deciding(allow)
	add("small", 120<<10)
	waittest.Until(t, "the first pass", func() bool { return placement.SpaceOf(g.standingOf(g.stores[0])).BelowReserve() > 0 })
	add("large", 2<<20)
	g.awaitRelief(g.stores[0])
}
