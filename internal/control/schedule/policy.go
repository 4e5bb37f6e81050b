package schedule

import (
	"fmt"
	"strings"
)

// Policies returns the names that Config.Policy accepts, the default first.
func Policies() []string { return []string{"warm-first", "blind"} }

// A tier is one of a region's boards. Pilots take from the lowest that has a job for them.
type tier int

const (
	tiers    tier = 7
	unposted tier = -1
)

// A policy says where jobs stand.
type policy interface {
	// post returns the board of r on which j belongs, and its rank among its user's jobs there, lowest first.
	post(j *job, r *region) (tier, float64)
}

func newPolicy(name string, _ *Scheduler) (policy, error) {
	switch name {
	case "", "warm-first":
		return warmFirst{}, nil
	case "blind":
		return blind{}, nil
	}
	return nil, fmt.Errorf("unknown policy %q: use one of %s", name, strings.Join(Policies(), ", "))
}

// arrivalRank puts a user's interrupted jobs first, then their small tasks, then the rest by task.
func arrivalRank(j *job) float64 {
	switch {
	case j.id.Attempt > 1:
		return -2
	case j.task.small():
		return -1
	}
	return float64(j.task.ID)
}

// blind ignores the caches. It exists for comparison.
type blind struct{}

func (blind) post(j *job, r *region) (tier, float64) {
	if j.resume == r {
		return 0, arrivalRank(j)
	}
	return 1, arrivalRank(j)
}

// warmFirst gives a slot the warmest job that fits, else any job that fits. Warmth counts in quarters
// of a job's bytes; fair share chooses among users whose jobs are equally warm, and then their warmest goes.
type warmFirst struct{}

func (warmFirst) post(j *job, r *region) (tier, float64) {
	missing := j.spots[r.index].missing
	switch {
	case j.resume == r:
		return 0, arrivalRank(j)
	case missing == 0:
		return 1, arrivalRank(j)
	case missing == j.bytes:
		return 6, arrivalRank(j)
	}
	cold := float64(missing) / float64(j.bytes)
	return 2 + tier(min(cold*4, 3)), cold
}
