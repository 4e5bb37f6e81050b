package virtual

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

// crowdedNight has tasks that split one dataset in different ways, and caches that together hold a quarter of it.
// With more than two regions, some of the tasks arrive during the night.
func crowdedNight(regions int, seed uint64) *scenario.Scenario {
	random := rand.New(rand.NewPCG(seed, uint64(regions)))
	s := &scenario.Scenario{
		Topology: scenario.Topology{LimitS: 2000, NoticeS: 0.1, CheckpointIntervalS: 1, Origins: []scenario.Origin{{Name: "o", EgressBytesPerS: 1e7}}},
		Bounds:   scenario.Bounds{FinishS: 100},
	}
	for i := range regions {
		r := fmt.Sprint("r", i)
		s.Regions = append(s.Regions, scenario.Region{
			Name: r, OnlineAtStart: true, LinkBytesPerS: 1e6, CacheNodes: []scenario.CacheNode{{Name: r + "a", Bytes: 10e6}, {Name: r + "b", Bytes: 15e6}},
		})
		s.Sites = append(s.Sites, scenario.Site{Name: r, Region: r, Kind: scenario.University})
		s.Pilots = append(s.Pilots, scenario.Pilot{Name: r, Site: r, Slots: 16, MemoryMB: 16, OnlineAtStart: true})
	}
	var names []string
	for i := range 100 * regions {
		names = append(names, fmt.Sprint("f", i))
		s.Files = append(s.Files, scenario.File{Name: names[i], Size: 5e5 + random.Int64N(1e6), Origin: "o"})
	}
	for t := range 12 * regions {
		task, each, from := scenario.Label(fmt.Sprint("t", t)), 1+random.IntN(4), random.IntN(len(names)-60)
		submitS := float64(max(0, random.IntN(120)-60) * min(regions/3, 1))
		for at := from; at < from+57; at += each {
			s.Jobs = append(s.Jobs, scenario.Job{
				Name: scenario.Label(fmt.Sprint("j", len(s.Jobs))), SubmitS: submitS, User: task, Task: task, Inputs: names[at : at+each], Fraction: 1,
				ComputeS: 3 + 2*random.Float64(), EstimateS: 4, Cores: 1, MemoryMB: 1, Checkpoints: true,
			})
		}
	}
	s.Bounds.MustCommit = len(s.Jobs)
	return s
}

func checkRefetch(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	r, err := Run(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !r.Finished || r.WorstRefetch > 1.3 || r.PinnedEvicted > 0 {
		t.Errorf("%d jobs committed, refetch was %.2f, and %.0f pinned bytes were evicted", r.Committed, r.WorstRefetch, r.PinnedEvicted)
	}
}

func TestSmallCachesKeepBoundInputsAndRefetchLittle(t *testing.T) {
	for _, regions := range []int{1, 2, 4} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(regions, " regions, seed ", seed), func(t *testing.T) {
				t.Parallel()
				checkRefetch(t, crowdedNight(regions, seed))
			})
		}
	}
}

// The jobs read random pairs of files, so that no order keeps few files in play.
func TestRandomPairsThroughOneSmallRegionRefetchLittle(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, random := crowdedNight(1, seed), rand.New(rand.NewPCG(seed, 0))
			s.Jobs = s.Jobs[:min(len(s.Jobs), 220)]
			for i := range s.Jobs {
				pair := random.Perm(70)
				s.Jobs[i].Inputs = []string{s.Files[pair[0]].Name, s.Files[pair[1]].Name}
			}
			s.Bounds.MustCommit = len(s.Jobs)
			checkRefetch(t, s)
		})
	}
}
