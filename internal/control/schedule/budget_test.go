package schedule

import (
	"math"
	"slices"
	"testing"
)

func TestABudgetGoesWhereThePlanEndsLastForItsPrice(t *testing.T) {
	none := math.Inf(1)
	for name, c := range map[string]struct {
		jobs, limits [2]int
		prices       [2]float64
		left         Budget
		want         []int
	}{
		"to the longer queue":            {[2]int{100, 400}, [2]int{50, 50}, [2]float64{1, 1}, Budget{10, none}, []int{0, 10}},
		"evenly to equal ones":           {[2]int{400, 400}, [2]int{50, 50}, [2]float64{}, Budget{10, none}, []int{5, 5}},
		"within a site's limit":          {[2]int{100, 400}, [2]int{50, 4}, [2]float64{1, 1}, Budget{10, none}, []int{6, 4}},
		"to cheap cores, if money binds": {[2]int{380, 400}, [2]int{50, 50}, [2]float64{1, 5}, Budget{100, 10}, []int{10, 0}},
		"nowhere, if it is spent":        {[2]int{100, 400}, [2]int{50, 50}, [2]float64{1, 1}, Budget{}, []int{0, 0}},
	} {
		g := newRig(t, Config{Links: map[string]float64{"a": 1000, "b": 1000}})
		var bids []Bid
		for i, region := range []string{"a", "b"} {
			g.hold(region, uint64(i+1))
			g.join(Machine{Region: region, Resources: Resources{Cores: 40}})
			g.submit(Task{User: "ada"}, many(c.jobs[i], reading(uint64(i+1)))...)
			bids = append(bids, Bid{Region: region, Pilots: c.limits[i], Cores: 1, PerHour: c.prices[i]})
		}
		for range 20 {
			g.Advance(g.state.Now + 1)
			g.match()
		}
		if got := g.Divide(c.left, bids); !slices.Equal(got, c.want) {
			t.Errorf("it should go %s, as %v, and went as %v", name, c.want, got)
		}
	}
}
