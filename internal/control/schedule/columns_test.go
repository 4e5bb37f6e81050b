package schedule

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

// analyse opens a task that streams some columns, whose selection has the given id and is a tenth of a file for each.
func (g *rig) analyse(id uint64, columns string, jobs ...Job) uint64 {
	task, names := g.submit(Task{User: fmt.Sprint("u", id), Streams: true}, jobs...), strings.Fields(columns)
	g.SetColumns(task, Columns{ID: id, Names: names})
	g.Measured(id, int64(len(names))*gib/10, gib)
	return task
}

// expectOrders lets some time pass, in which nothing may be bound, and checks a region's orders: "file selections source" for each.
func (g *rig) expectOrders(region string, want ...string) {
	g.t.Helper()
	if bound := g.pass(3); len(bound) > 0 {
		g.t.Fatalf("bound %v", bound)
	}
	var got []string
	for _, o := range g.orders {
		for _, st := range o.Stage {
			var ids []uint64
			for _, c := range st.Selections {
				ids = append(ids, c.ID)
			}
			if slices.Sort(ids); o.Region == region {
				got = append(got, strings.TrimSpace(fmt.Sprintln(st.File, ids, st.From)))
			}
		}
	}
	if g.orders = nil; !slices.Equal(got, want) {
		g.t.Fatalf("%s was ordered %q, want %q", region, got, want)
	}
	g.audit()
}

func columnsRig(t *testing.T) *rig {
	g := newRig(t, Config{Links: map[string]float64{"a": gib, "b": gib}})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 100}, Region: "a"})
	return g
}

func tenths(n int64, selections ...uint64) Held {
	return Held{Selections: selections, Bytes: n * gib / 10}
}

func TestAJobIsBoundOnlyOnceACacheSaysThatItsColumnsAreThere(t *testing.T) {
	for name, filled := range map[string]Held{"by column": tenths(4, 7), "whole, as by an old cache": {Parts: Whole}} {
		t.Run(name, func(t *testing.T) {
			g := columnsRig(t)
			g.analyse(7, "pt eta", reading(1))
			g.expectOrders("a", "1 [7]")
			g.SetHeld("a", 1, tenths(3)) // more than was expected
			g.expectOrders("a")
			g.SetHeld("a", 1, filled)
			if bound := g.pass(1); len(bound) != 1 || !g.MustKeep("a", 1) || g.state.Caches["a"].Fed != 0 {
				t.Errorf("bound %v, with ranks %v and room %+v", bound, g.ranks["a"], g.state.Caches["a"].Room)
			}
			g.audit()
		})
	}
}

func TestTasksWhoseColumnsOverlapShareAnOrderAndItsBytes(t *testing.T) {
	g := columnsRig(t)
	g.analyse(7, "pt eta phi", many(30, reading(1))...)
	g.analyse(8, "pt eta phi mass", many(30, reading(1))...)
	g.expectOrders("a", "1 [7 8]")
	if share := float64(g.state.Caches["a"].Ordered) / gib; math.Abs(share-0.4) > 0.03 {
		t.Errorf("%.2f of the file is expected, for four columns of ten", share)
	}
	g.analyse(9, "charge", reading(1))
	g.expectOrders("a")
	g.SetHeld("a", 1, tenths(4, 7, 8))
	if bound := g.match(); len(bound) != 60 {
		t.Errorf("bound %v", bound)
	}
	g.expectOrders("a", "1 [9]")
}

func TestColumnsAreCopiedOnlyFromARegionThatHasThem(t *testing.T) {
	for want, held := range map[string]Held{"1 [7] b": tenths(3, 6, 7), "1 [7]": tenths(3, 6)} {
		g := newRig(t, Config{Links: links(), Egress: map[string]float64{"": gib}})
		g.hold("a")
		g.hold("b")
		g.SetHeld("b", 1, held) // as a new leader hears, before it knows the task
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.analyse(7, "pt", reading(1))
		g.expectOrders("a", want)
	}
}

func TestColumnsTakeOnlyTheirOwnRoom(t *testing.T) {
	g := columnsRig(t)
	g.cramp("a", 1)
	g.analyse(7, "pt", reading(1, 2, 3), reading(4, 5, 6), reading(7, 8, 9), reading(10, 11, 12))
	for range 20 {
		g.pass(1)
		for _, f := range g.ordered("a") {
			g.SetHeld("a", f, tenths(1, 7))
		}
		g.audit()
	}
	if files := len(g.state.Caches["a"].Files); len(g.running) != 3 || files > 10 {
		t.Errorf("with room for the columns of ten files, %d were staged and %d jobs bound", files, len(g.running))
	}
}

func TestAJobIsStagedForAgainWhenItsColumnsAreEvictedOrGrow(t *testing.T) {
	g := newRig(t, Config{Links: links()})
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "other"}, Job{})
	g.match()
	g.SetHeld("a", 1, tenths(1, 7))
	task := g.analyse(7, "pt", reading(1))
	g.expectOrders("a")
	g.SetHeld("a", 1, Held{})
	g.expectOrders("a", "1 [7]")
	g.SetHeld("a", 1, tenths(1, 7))
	g.SetColumns(task, Columns{ID: 8, Names: []string{"pt", "eta"}})
	g.expectOrders("a", "1 [8]")
	if g.CloseTask(task); len(g.state.Columns) > 0 {
		t.Errorf("selections %v outlast their tasks", g.state.Columns)
	}
}

func TestSomeFilesAreStagedWholeThoughColumnsAreKnown(t *testing.T) {
	t.Run("for a job that gave up waiting for a read", func(t *testing.T) {
		g, j := columnsRig(t), reading(1)
		j.Starved = true
		g.analyse(7, "pt", j)
		g.expectOrders("a", "1 []")
	})
	t.Run("past the selections that a cache remembers", func(t *testing.T) {
		g, held := columnsRig(t), tenths(5)
		for id := range uint64(api.MaxSelections) {
			held.Selections = append(held.Selections, 100+id)
		}
		g.SetHeld("a", 1, held)
		g.analyse(7, "pt", reading(1))
		g.expectOrders("a", "1 []")
	})
	t.Run("where pilots would copy them whole", func(t *testing.T) {
		for cores, want := range map[int]string{100: "1 []", 900: "1 [7]"} {
			g := columnsRig(t)
			g.join(Machine{Resources: Resources{Cores: cores}, Region: "a", Tags: []string{api.FuseTag}})
			g.SetColumns(g.submit(Task{User: "u", Streams: true, StreamsOn: api.FuseTag}, reading(1)), Columns{ID: 7, Names: []string{"pt"}})
			g.expectOrders("a", want)
		}
	})
}

func TestJobsThatCannotWaitToLearnTheirColumnsStreamBehindTheFasterLink(t *testing.T) {
	g := newRig(t, Config{Links: map[string]float64{"a": gib / 10000, "b": gib / 100, "c": gib / 100}})
	g.hold("a")
	g.hold("b")
	g.hold("c")
	slow := g.join(Machine{Resources: Resources{Cores: 1000}, Region: "a"})
	g.join(Machine{Resources: Resources{Cores: 3}, Region: "c"})
	g.join(Machine{Resources: Resources{Cores: 3}, Region: "b"})
	g.submit(Task{User: "u", Streams: true}, reading(1), reading(2), reading(3))
	if bound := g.pass(3); len(bound) != 3 || slices.ContainsFunc(bound, func(b Binding) bool { return b.Pilot == slow }) {
		t.Errorf("bound %v, and pilot %d is behind the slow link", bound, slow)
	}
}
