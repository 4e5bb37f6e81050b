package spent

import (
	"cmp"
	"maps"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// Room is what a pilot has free, or what a job needs.
type Room struct {
	Cores, GPUs int
	MemoryMB    int64
	Steady      bool
}

// Take returns what is left of r once it holds n jobs that need so much.
func (r Room) Take(n int, needs Room) Room {
	return Room{r.Cores - n*needs.Cores, r.GPUs - n*needs.GPUs, r.MemoryMB - int64(n)*needs.MemoryMB, r.Steady}
}

// RoomOf is that of an empty pilot.
func RoomOf(p scenario.Pilot, reclaimable bool) Room {
	return Room{p.Slots, p.GPUs, p.MemoryMB, !reclaimable}
}

// Needs is what a job takes. It needs a steady machine if it would go longer than mostUnsavedS without a save.
func Needs(j *scenario.Job, mostUnsavedS float64) Room {
	return Room{j.Cores, j.GPUs, j.MemoryMB, !j.Saves() && j.ComputeS > mostUnsavedS}
}

func (r Room) holds(needs Room) bool {
	return r.Cores >= needs.Cores && r.GPUs >= needs.GPUs && r.MemoryMB >= needs.MemoryMB && (r.Steady || !needs.Steady)
}

// A Census has the empty slots and the queued jobs of one moment.
type Census struct {
	rooms   []Room
	regions []string
	queues  map[Room]*queue
}

type queue struct {
	jobs, warmSomewhere int
	warm                map[string]int // by region
}

// Free adds what a pilot has free.
func (c *Census) Free(region string, r Room) {
	if r.Cores > 0 {
		c.rooms, c.regions = append(c.rooms, r), append(c.regions, region)
	}
}

// Queued adds n like jobs, and the regions that have all their inputs.
func (c *Census) Queued(n int, needs Room, warmIn []string) {
	if c.queues == nil {
		c.queues = map[Room]*queue{}
	}
	if c.queues[needs] == nil {
		c.queues[needs] = &queue{warm: map[string]int{}}
	}
	q := c.queues[needs]
	q.jobs, q.warmSomewhere = q.jobs+n, q.warmSomewhere+n*min(len(warmIn), 1)
	for _, region := range warmIn {
		q.warm[region] += n
	}
}

// Idle counts the census's empty slots for a span. It deals the queued jobs out to them, first where their inputs are and then anywhere,
// so that each job explains only as many slots as it would fill. miss gives a region's Miss.
func (s *Sheet) Idle(c *Census, miss func(region string) Use, during scenario.Span) {
	shapes := slices.SortedFunc(maps.Keys(c.queues), func(a, b Room) int {
		steady := map[bool]int{true: 1}
		return cmp.Or(b.GPUs-a.GPUs, b.Cores-a.Cores, cmp.Compare(b.MemoryMB, a.MemoryMB), steady[b.Steady]-steady[a.Steady])
	})
	for _, anywhere := range []bool{false, true} {
		filled := map[string]int{}
		for _, needs := range shapes {
			q := c.queues[needs]
			for i := 0; i < len(c.rooms) && q.jobs > 0; i++ {
				for q.jobs > 0 && c.rooms[i].holds(needs) && (anywhere || min(q.warm[c.regions[i]], q.warmSomewhere) > 0) {
					c.rooms[i] = c.rooms[i].Take(1, needs)
					filled[c.regions[i]] += needs.Cores
					q.warm[c.regions[i]]--
					q.jobs, q.warmSomewhere = q.jobs-1, q.warmSomewhere-1
				}
			}
		}
		for region, slots := range filled {
			use := Held
			if anywhere {
				use = map[Use]Use{Link: FullLink, Origin: FreeLink}[miss(region)]
			}
			s.Spend(use, float64(slots), during)
		}
	}
	free, wanted := 0, 0
	for _, r := range c.rooms {
		free += r.Cores
	}
	for needs, q := range c.queues {
		wanted += q.jobs * needs.Cores
	}
	s.Spend(NoFit, float64(min(free, wanted)), during)
	s.Spend(NoJob, float64(free-min(free, wanted)), during)
}
