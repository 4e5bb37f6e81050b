package placement

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/tess/api"
)

func grid(copies uint32, sites ...string) *api.Directory {
	d := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{Copies: copies}}}
	for i, site := range sites {
		d.Nodes = append(d.Nodes, &api.Node{Name: fmt.Sprint("s", i), Role: api.Role_ROLE_STORE, Site: site})
	}
	return d
}

func names(stores []*api.Node) (all []string) {
	for _, n := range stores {
		all = append(all, n.GetName())
	}
	return all
}

// If these disagreed, stores would copy and drop one object for ever.
func TestRepairAndDroppingAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		sites := make([]string, 2+random.IntN(5))
		for i := range sites {
			sites[i] = []string{"", "a", "a", "b"}[random.IntN(4)]
		}
		d, object := grid(uint32(2+random.IntN(2)), sites...), fmt.Sprint("task/", i)
		for _, n := range d.Nodes[:random.IntN(len(sites))] {
			n.Region = []string{"r0", "r1"}[random.IntN(2)]
		}
		p, holders := Of(d), d.GetNodes()[:1+random.IntN(len(sites))]
		for _, home := range []string{Centre, "r0", "r1"} {
			keepers := p.Keepers(holders, home, object)
			if len(keepers) != min(len(holders), p.Copies) || Apart(keepers) != Apart(holders) {
				t.Fatalf("%v of %v keep %s", keepers, holders, object)
			}
			for _, n := range holders {
				if kept := Among(keepers, n) || !Suffice(keepers, d.GetNodes()); Surplus(d, n.GetName(), names(keepers)) == kept || p.Adds(keepers, n) {
					t.Fatalf("%v of %v keep %s, and the rules differ on %v", keepers, holders, object, n)
				}
			}
		}
	}
}

func TestOnlyOtherStoresThatStayMakeACopySurplus(t *testing.T) {
	d := grid(0, "a", "b", "b", "c", "d")
	d.Nodes[4].Draining = true
	for _, keepers := range [][]string{{"s1"}, {"s1", "s1"}, {"s0", "s1"}, {"s1", "s2"}, {"s1", "s4"}, {"s1", "removed"}} {
		if Surplus(d, "s0", keepers) {
			t.Errorf("the copy on s0 is surplus beside %v", keepers)
		}
	}
	if !Surplus(d, "s0", []string{"s1", "s3"}) || Surplus(d, "removed", []string{"s1", "s3"}) {
		t.Error("only a store of the grid may drop a copy that two others keep")
	}
}

func TestRoomCountsEachObjectOnSeveralStores(t *testing.T) {
	for _, c := range []struct {
		copies          int
		spaces          []Space
		room, shortfall int64
	}{
		{2, []Space{{600, 400}, {600, 400}, {600, 400}}, 600, 0},
		{2, []Space{{700, 300}, {700, 300}, {700, 300}}, 450, 150},
		{2, []Space{{1000, 9000}, {500, 500}, {500, 500}}, 1000, 100}, // the large one takes only one copy of each
		{2, []Space{{1000, 0}, {1000, 0}, {0, 1000}}, 0, 100},
		{2, []Space{{800, 200}, {800, 200}}, 200, 0},
		{3, []Space{{800, 200}, {800, 200}, {800, 200}}, 200, 0},
		{3, []Space{{100, 0}, {100, 9000}, {100, 9000}}, 9000, 10}, // a commit needs only two
		{3, []Space{{750, 250}, {750, 250}, {750, 250}, {750, 250}}, 333, 100},
	} {
		var nodes []*api.NodeState
		for _, s := range c.spaces {
			nodes = append(nodes, &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE}, Up: true, Status: &api.NodeStatus{UsedBytes: s.Used, FreeBytes: s.Free}})
		}
		p := Policy{c.copies}
		if room, _ := p.Room(nodes); room != c.room || p.Shortfall(nodes) != c.shortfall {
			t.Errorf("%+v: got a room of %d and a shortfall of %d", c, room, p.Shortfall(nodes))
		}
	}
}

// regional has three central stores, three at two sites of r0, and one in r1. r2 has none.
func regional() *api.Directory {
	d := grid(0, "c0", "c1", "c2", "a", "a", "b", "d")
	for i, region := range []string{"r0", "r0", "r0", "r1"} {
		d.Nodes[3+i].Region = region
	}
	return d
}

func TestCopiesGoToTheNearestTwoSitesAndStayThere(t *testing.T) {
	d := regional()
	for i := range 200 {
		object := fmt.Sprint("task/", i)
		for from, want := range map[string]string{"r0": `["r0"]`, "r1": `["r1" ""]`, "r2": "[]", Centre: "[]"} {
			first := Order(d, from, object)[0]
			holders := []*api.Node{first, Seconds(d, first, object)[0]}
			regions := Regions(d, names(holders)...)
			if fmt.Sprintf("%q", regions) != want || !Apart(holders) {
				t.Fatalf("from %q, %s goes to %v", from, object, holders)
			}
			for _, reader := range []string{"r0", "r1", "r2", Centre} {
				if source := Sources(d, reader, regions, object)[0]; !Among(holders, source) || To(source, reader) > min(To(first, reader), To(holders[1], reader)) {
					t.Fatalf("a reader in %q asks %v for what %v hold", reader, source, holders)
				}
			}
			afterOutages := holders
			for _, n := range d.Nodes {
				if !Among(holders, n) {
					afterOutages = append(afterOutages, n)
				}
			}
			if kept := Of(d).Keepers(afterOutages, Home(&api.Attempt{Region: from, Stored: &api.Stored{Regions: regions}}), object); !Among(kept, holders[0]) || !Among(kept, holders[1]) {
				t.Fatalf("%v keep what went to %v", kept, holders)
			}
		}
	}
	if seconds := Seconds(d, d.Nodes[3], ""); Among(seconds, d.Nodes[4]) {
		t.Error("two stores of one regional site let an output commit")
	}
}

func TestALayoutThatOneSiteCouldEndSaysSo(t *testing.T) {
	for want, sites := range map[string][]string{"all the stores are at site a": {"a", "a"}, "names no site": {"a", "", "b"}, "": {"a", "a", "b"}} {
		if got := Exposure(grid(0, sites...).Nodes); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("at %q: %q", sites, got)
		}
	}
}

func TestThreeCopiesAreTheDefaultOnThreeMachinesOfThisRelease(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*api.Directory)
		want   int
	}{
		"three machines":          {func(*api.Directory) {}, 3},
		"two are asked for":       {func(d *api.Directory) { d.Layout.Settings.Copies = 2 }, 2},
		"two share a machine":     {func(d *api.Directory) { d.Nodes[0].Address = "s1:7445" }, 2},
		"one drains":              {func(d *api.Directory) { d.Nodes[0].Draining = true }, 2},
		"one is yet of the older": {func(d *api.Directory) { d.Nodes[0].Vocabulary = keepsUsual - 1 }, 2},
	} {
		d := grid(0, "a", "a", "b")
		for _, n := range d.Nodes {
			n.Address, n.Vocabulary = n.Name+":7444", api.Vocabulary
		}
		if c.change(d); Of(d).Copies != c.want {
			t.Errorf("%s: %d copies", name, Of(d).Copies)
		}
	}
}
