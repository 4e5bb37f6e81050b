package queue

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.org/tess/api"
)

func TestTasksTakeSeedsInTurnUntilTheyRunOut(t *testing.T) {
	var c Counters
	for i, want := range []struct{ count, key, first uint64 }{{10, 0, 0}, {5, 0, 10}, {api.MaxSeed - 15, 0, 15}, {1, 3, 0}, {0, 4, 0}, {1, 3, 1}} {
		info := &Info{Seeds: &api.Seeds{Key: uint64(i)}}
		if c.takeSeeds(info, want.count); info.GetSeeds().GetKey() != want.key || info.GetSeeds().GetFirst() != want.first {
			t.Errorf("task %d gets %v, want %+v", i, info.GetSeeds(), want)
		}
	}
}

// A leader may fall between two pages of a start, and the next one begins again.
func TestEveryJobHasItsOldPlanOrItsNewOneThroughoutAReplan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const jobs = 30
		stored, now := map[uint32]*Page{}, make([]string, jobs)
		for round := range 3 {
			var pager Pager
			want := make([]string, jobs)
			for job := range want {
				want[job] = strings.Repeat("abc"[round:round+1], rapid.SampledFrom([]int{0, 0, 1, 3000}).Draw(t, "size"))
				_ = pager.Add(&Plan{Job: uint32(job), Dataset: want[job]})
			}
			pages := (&Replan{slices.Sorted(maps.Keys(stored))}).Regroup(pager.Take())
			logged := len(pages) - rapid.IntRange(0, len(pages)).Draw(t, "lost")
			for _, page := range pages[:logged] {
				stored[page.GetLast()] = page
			}
			inOrder := slices.SortedFunc(maps.Values(stored), func(a, b *Page) int { return int(a.GetLast()) - int(b.GetLast()) })
			_ = EachPlan(inOrder, jobs, func(p *Plan) error {
				if got := p.GetDataset(); got != want[p.GetJob()] && (logged == len(pages) || got != now[p.GetJob()]) {
					t.Fatalf("job %d has neither plan", p.GetJob())
				}
				now[p.GetJob()] = p.GetDataset()
				return nil
			})
		}
	})
}

func TestSecondInputsSeedsAndMetadataAreBehindTheGate(t *testing.T) {
	for _, info := range []*Info{{Seeds: &api.Seeds{}}, {Shared: [][]byte{nil}}, {With: []*Common{{}}}, {Friends: []string{"f"}}} {
		for _, c := range []*Command{{Kind: &Command_Submit{&Submit{Info: info}}}, {Kind: &Command_Start{&Start{Info: info}}}} {
			if !c.past06() {
				t.Errorf("release 0.6 would be sent %v", c)
			}
		}
	}
}
