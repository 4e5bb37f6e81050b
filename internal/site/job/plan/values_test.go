package plan

import (
	"testing"

	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
)

func TestARangeHasOneSeedWhereverItsJobIsCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		each := rapid.SampledFrom([]uint32{0, 30, api.DefaultSeedsPerFile}).Draw(t, "seeds")
		p := New(&api.Binding{
			Program: &api.Program{Command: []string{"ana", "{input}", "{seed}"}, Entries: "Events", SeedsPerFile: each},
			Inputs:  []*api.Input{{}, {}}, Seeds: &api.Seeds{Key: 1},
		})
		d := entries.Division{Entries: rapid.Int64Range(1, 30_000).Draw(t, "entries"), Steps: api.EntrySteps, PerRun: rapid.SampledFrom([]int64{0, 1000}).Draw(t, "per"), Most: int64(each)}
		if ranges := d.Place(d.Steps); each > 0 && ranges > int(each) {
			t.Fatalf("it has %d ranges", ranges)
		}
		seedOf, startOf := map[[2]int64]string{}, map[string][2]int64{}
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 2*api.EntrySteps-1), 50, 50).Draw(t, "steps") {
			c := Counted{Division: d, Base: step / api.EntrySteps * api.EntrySteps}
			if each > 0 && d.First(step-c.Base) == d.Entries { // no range begins there, and no seed is set aside
				continue
			}
			start, seed := [2]int64{int64(c.Base), d.First(step - c.Base)}, p.Own(step, c, nil)[0].Items[0]
			if other, known := seedOf[start]; known && other != seed {
				t.Fatalf("%v has the seeds %s and %s", start, other, seed)
			}
			if other, known := startOf[seed]; known && other != start {
				t.Fatalf("%v and %v share a seed", other, start)
			}
			seedOf[start], startOf[seed] = seed, start
		}
	})
}
