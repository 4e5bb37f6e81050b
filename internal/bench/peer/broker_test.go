package peer

import (
	"fmt"
	"slices"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const fileBytes = 4 * scenario.ChunkBytes

// A world has regions a, b and c, each with a pilot of that name and two slots, and a link that carries a file a second.
// Files 0 to 5 are one dataset, and jobs last 10 s.
type world struct {
	*broker
	s    *scenario.Scenario
	jobs []*queued
}

func newWorld(policy string, warm map[string][]int) *world {
	s := &scenario.Scenario{Jobs: []scenario.Job{{ComputeS: 10}}}
	s.Origins = []scenario.Origin{{Name: "o"}, {Name: "p"}}
	for _, name := range []string{"a", "b", "c"} {
		s.Regions = append(s.Regions, scenario.Region{Name: name, LinkBytesPerS: fileBytes})
	}
	for i := range 6 {
		s.Files = append(s.Files, scenario.File{Name: fmt.Sprint(i), Dataset: "d", Size: fileBytes, Origin: "o"})
	}
	w := &world{broker: newBroker(s, policy), s: s}
	for _, r := range w.regions {
		r.pilots = []scenario.Pilot{{Name: r.Name, Slots: 2}}
		for _, i := range warm[r.Name] {
			r.hold(newRead(s.Archive(), &s.Files[i], scenario.Range{Length: fileBytes}))
		}
	}
	return w
}

func (w *world) add(cores int, files ...int) *queued {
	j := scenario.Job{Fraction: 1, Cores: cores, Checkpoints: true}
	for _, i := range files {
		j.Inputs = append(j.Inputs, fmt.Sprint(i))
	}
	w.jobs = append(w.jobs, newQueued(j, w.s.Archive(), w.meanS))
	return w.jobs[len(w.jobs)-1]
}

// fetchAll carries out the orders, and says who fetched what. It gives up if they never end.
func (w *world) fetchAll() (fetched []string) {
	for _, r := range w.regions {
		for want, ok := r.next("o"); ok && len(fetched) < 100; want, ok = r.next("o") {
			r.hold(want)
			fetched = append(fetched, r.Name+want.file.Name)
		}
	}
	return fetched
}

func TestWhereEachPolicySendsAJob(t *testing.T) {
	for policy, want := range map[string][3]string{
		Blind: {"a,b,c", "a,b,c", "a,b,c"}, Local: {"a,b", "a", "a,b,c"}, Placed: {"a", "a", "c"}, Managed: {"a", "", ""},
	} {
		w := newWorld(policy, map[string][]int{"a": {0, 1, 2}, "b": {0, 1}})
		got := [3]string{w.route(w.add(1, 0, 1, 2)).regions, w.route(w.add(1, 1, 2, 3)).regions, w.route(w.add(1, 4, 5)).regions}
		if got != want {
			t.Errorf("%s sends a warm, a mostly warm and a cold job to %q, not %q", policy, got, want)
		}
		if fetched := w.fetchAll(); (policy == Placed) != slices.Equal(fetched, []string{"c4", "c5"}) {
			t.Errorf("%s had %v fetched", policy, fetched)
		}
	}
}

func TestWideAndConstrainedJobsGoFirstAndUnreadyOnesLast(t *testing.T) {
	for _, policy := range []string{Placed, Managed} {
		w := newWorld(policy, map[string][]int{"a": {0, 1}, "b": {0}})
		long := w.add(1, 0)
		long.EstimateS *= 2
		var got []int
		for _, j := range []*queued{w.add(2, 5), w.add(1, 0), long, w.add(1, 1), w.add(2, 0)} {
			got = append(got, w.route(j).priority)
		}
		if !slices.IsSorted(got) || len(slices.Compact(slices.Clone(got))) != len(got) {
			t.Errorf("%s: priorities %v do not rise", policy, got)
		}
	}
}

func TestDataIsCopiedOnlyWhereItShortensAWait(t *testing.T) {
	w := newWorld(Managed, map[string][]int{"a": {0, 1}, "b": {2}})
	w.region("c").pilots = nil
	w.add(1, 1)
	for range 8 {
		w.add(1, 0)
	}
	w.add(1, 2)
	w.replicate(w.jobs, 0)
	if got := w.fetchAll(); !slices.Equal(got, []string{"b0"}) {
		t.Errorf("fetched %v, and not just the file that most wait for, into the short queue", got)
	}
	edits := 0
	for range 2 {
		w.reroute(w.jobs[1:9], func(j *queued, to route) { j.route, edits = to, edits+1 })
	}
	if got := w.jobs[1].route.regions; got != "a,b" || edits != 8 {
		t.Errorf("%d edits send its readers to %q", edits, got)
	}
	if w.replicate(w.jobs, 0); w.fetchAll() != nil {
		t.Error("it copies though the queues are even")
	}
}

func TestAJobWithNoHomeIsCompletedWhereLeastIsMissing(t *testing.T) {
	w := newWorld(Managed, map[string][]int{"b": {0, 1, 2}})
	j := w.add(1, 0, 1, 2, 3)
	w.replicate(w.jobs, 0)
	if to, got := w.route(j), w.fetchAll(); to.regions != "b" || to.priority >= 0 || !slices.Equal(got, []string{"b3"}) {
		t.Errorf("it was sent to %+v, and %v was fetched", to, got)
	}
}

func TestAPilotIsEmptiedForAWideJobThatHasWaited(t *testing.T) {
	w := newWorld(Managed, map[string][]int{"a": {0}, "b": {0}})
	for _, name := range []string{"a", "b", "c"} {
		j := w.add(1, 0)
		j.Checkpoints, j.record.Attempts = name != "a", []history.Attempt{{Pilot: name, Region: name}}
	}
	w.add(2, 0)
	if early, due, again := w.crowded(w.jobs, 1), w.crowded(w.jobs, 5), w.crowded(w.jobs, 6); early != nil || !slices.Equal(due, []string{"b"}) || again != nil {
		t.Errorf("emptied %v at first, %v when due, and then %v", early, due, again)
	}
}

func TestAColdJobThatHasStartedKeepsItsLink(t *testing.T) {
	w := newWorld(Managed, nil)
	w.regions = w.regions[:1]
	w.add(1, 0)
	w.add(1, 1)
	w.replicate(w.jobs, 0)
	first := w.regions[0].orders[0]
	first.record.Attempts = []history.Attempt{{Region: "a"}}
	if w.replicate(w.jobs, 1); !slices.Equal(w.regions[0].orders, []*queued{first}) {
		t.Error("the link was given to another job")
	}
}

func TestARegionFetchesFromEachOrigin(t *testing.T) {
	w := newWorld(Managed, nil)
	w.regions, w.s.Files[2].Origin = w.regions[:1], "p"
	for i := range 3 {
		w.add(1, i)
	}
	w.replicate(w.jobs, 0)
	if want := []*queued{w.jobs[0], w.jobs[2]}; !slices.Equal(w.regions[0].orders, want) {
		t.Errorf("%d orders, and not one for each origin", len(w.regions[0].orders))
	}
}

func TestASmallTaskGetsDataAndSlotsFirst(t *testing.T) {
	w := newWorld(Managed, map[string][]int{"a": {0}})
	w.regions = w.regions[:1]
	wide, _, small := w.add(2, 0), w.add(2, 1), w.add(1, 2, 3)
	small.small = true
	w.replicate(w.jobs, 0)
	if got := w.fetchAll(); !slices.Equal(got, []string{"a2", "a3"}) || w.route(small).priority <= w.route(wide).priority {
		t.Errorf("fetched %v, and gave it the route %v", got, w.route(small))
	}
}

func TestOnlyMissingBlocksAreAskedFor(t *testing.T) {
	s := &scenario.Scenario{Files: []scenario.File{{Size: 5*blockBytes + 7}}}
	want := newRead(s.Archive(), &s.Files[0], scenario.Range{Offset: 1, Length: 3 * blockBytes}, scenario.Range{Offset: 5 * blockBytes, Length: 1})
	held := newRead(s.Archive(), &s.Files[0], scenario.Range{Offset: blockBytes, Length: 1})
	if got := fmt.Sprint(want.without(held.blocks).runs()); got != "[{0 16384} {32768 32768} {81920 7}]" {
		t.Error(got)
	}
}

func TestAThinLinkIsNotGivenALongFetch(t *testing.T) {
	w := newWorld(Managed, map[string][]int{"a": {0}})
	w.regions = w.regions[:2]
	w.region("a").LinkBytesPerS /= 30
	w.add(1, 0, 1)
	w.replicate(w.jobs, 0)
	if got := w.fetchAll(); !slices.Equal(got, []string{"b0", "b1"}) {
		t.Errorf("fetched %v", got)
	}
}
