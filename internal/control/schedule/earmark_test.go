package schedule

import (
	"slices"
	"testing"
)

func TestTheDensestJobsAreLeftForARegionThatNeedsThem(t *testing.T) {
	g := newGrid(t, Config{Links: map[string]float64{"a": gib / 60, "b": gib / 600}})
	g.hold("a", 1, 2)
	g.hold("b")
	g.join(Machine{Region: "a", Cores: 2})
	g.join(Machine{Region: "b", Cores: 100})
	var dense, sparse []Job
	for f := range uint64(8) {
		g.hold("a", 10+f)
		dense = append(dense, many(40, reading(10+f))...)
	}
	for f := range uint64(40) {
		g.hold("a", 100+f)
		sparse = append(sparse, reading(100+f))
	}
	g.submit(Task{User: "u"}, slices.Concat(dense, sparse)...)
	g.pass(10)
	earmarked := 0
	for _, j := range g.window {
		if j.earmarked && int(j.id.Job) >= len(dense) {
			t.Fatalf("job %v is earmarked, though it alone reads its file", j.id)
		} else if j.earmarked {
			earmarked++
		}
	}
	if p := g.policy.(*planner); earmarked < len(dense)/2 || p.ownWork(g.regions[0]) > 0.7*g.regions[0].work {
		t.Errorf("%d jobs are earmarked, with a firmness of %g", earmarked, p.earmarks.firmness)
	}
	g.audit()
}
