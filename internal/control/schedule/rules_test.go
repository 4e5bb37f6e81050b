package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

// Whoever gets in the way, and however:
//
//   - No core stays idle for mostIdle while a waiting job fits it, and its inputs can be had.
//   - In each period, every user with such work has at least leastShare of an equal part of the cores that it fits.
//   - The window stays within its bound.
const (
	mostIdle   = 15 * lease
	period     = 20 * jobS
	leastShare = 0.25
)

const (
	jobS      = 60  // about what a sound job takes
	forEverS  = 1e6 // and one that keeps its machine for the whole test
	tickS     = 10
	windowOf  = 240
	cacheGiBs = 64
)

// A commons is a grid of one region, with a cache and a link. It has four machines for anybody, and one that is busy and has a tag.
type commons struct {
	*rig
	random   *rand.Rand
	machines []uint64
	files    uint64
	owners   map[uint64]string // by task
	lengths  map[uint64]float64
	ends     map[AttemptID]float64
	cached   []uint64 // oldest first
	coming   []uint64
	limits   map[string]int

	blocked int             // cores that long jobs keep
	users   map[string]bool // those with work for the four machines, and whether it is sound
}

func newCommons(t *testing.T, seed uint64) *commons {
	g := &commons{
		rig: newRig(t, Config{Window: windowOf, Links: map[string]float64{"a": gib}}), random: rand.New(rand.NewPCG(seed, 85)),
		owners: map[uint64]string{}, lengths: map[uint64]float64{}, ends: map[AttemptID]float64{},
		limits: map[string]int{}, users: map[string]bool{},
	}
	g.hold("a")
	g.SetTraffic("a", Traffic{Capacity: cacheGiBs * gib})
	for i := range 4 {
		g.machines = append(g.machines, g.join(Machine{Resources: Resources{Cores: 4, Disk: 100 * gib}, Region: "a", Deadline: 86_400, Tags: []string{fmt.Sprint("m", i)}}))
	}
	g.join(Machine{Resources: Resources{Cores: 1, Disk: 100 * gib}, Region: "a", Tags: []string{"rare"}, Deadline: 86_400})
	g.add(Task{User: "hog"}, 1, forEverS, Job{Needs: Needs{Tags: []string{"rare"}}, Estimate: forEverS}, 0)
	g.tick()
	return g
}

// add submits so many jobs like j, which take so long and each read cold files of their own.
func (g *commons) add(t Task, jobs int, length float64, j Job, inputs int) {
	all := many(jobs, j)
	for i := range all {
		for range inputs {
			g.files++
			all[i].Inputs = append(all[i].Inputs, Input{File: g.files, Size: gib, End: 1})
		}
		if t.Streams {
			all[i].Inputs[0].Size = 2 * gib
		}
	}
	task := g.submit(t, all...)
	g.owners[task], g.lengths[task] = t.User, length
}

// tick lets the link carry what it can, ends jobs and starts others.
func (g *commons) tick() {
	g.Advance(g.state.Now + tickS)
	landed := g.coming[:min(len(g.coming), tickS)]
	g.coming = g.coming[len(landed):]
	for _, f := range landed {
		if rank := func(f uint64) Rank { return cmp.Or(g.ranks["a"][f], Ordinary) }; len(g.cached) == cacheGiBs {
			gone := slices.MinFunc(g.cached, func(a, b uint64) int { return cmp.Compare(rank(a), rank(b)) })
			g.cached = slices.DeleteFunc(g.cached, func(f uint64) bool { return f == gone })
			g.SetWarmth("a", gone, 0)
		}
		g.cached = append(g.cached, f)
		g.SetWarmth("a", f, Whole)
		g.match()
	}
	g.SetTraffic("a", Traffic{Capacity: cacheGiBs * gib, Fetched: int64(tickS * gib * min(len(landed), 1))})
	g.Limit(g.limits)
	g.running = slices.DeleteFunc(g.running, func(b Binding) bool {
		end, known := g.ends[b.ID]
		if known && end <= g.state.Now {
			g.End(b.ID, &Usage{Computed: g.lengths[b.ID.Task], Read: gib / 100})
		}
		return known && end <= g.state.Now
	})
	g.match()
	for _, b := range g.running {
		if g.ends[b.ID] == 0 {
			g.ends[b.ID] = g.state.Now + g.lengths[b.ID.Task]*(0.5+g.random.Float64())
		}
	}
	for _, f := range g.ordered("a") {
		if !slices.Contains(g.coming, f) {
			g.coming = append(g.coming, f)
		}
	}
}

// check runs the grid for a period to settle and then for three more, and returns the first breach of a rule.
func (g *commons) check() error {
	idleSince := map[uint64]float64{}
	for round := range 4 {
		had := map[string]float64{}
		for range period / tickS {
			g.tick()
			busy := map[uint64]int{}
			for _, b := range g.running {
				if busy[b.Pilot] += b.Cores; slices.Contains(g.machines, b.Pilot) {
					had[g.owners[b.ID.Task]] += float64(b.Cores) * tickS / period
				}
			}
			for _, p := range g.machines {
				if busy[p] == 4 || idleSince[p] == 0 {
					idleSince[p] = g.state.Now
				} else if g.state.Now-idleSince[p] > mostIdle {
					return fmt.Errorf("at %g s, a machine has had %d cores idle since %g s", g.state.Now, 4-busy[p], idleSince[p])
				}
			}
			if n := len(g.state.Window); n > 3*windowOf/2 {
				return fmt.Errorf("the window holds %d jobs", n)
			}
		}
		for user, sound := range g.users {
			if equal := float64(16-g.blocked) / float64(len(g.users)); round > 0 && sound && had[user] < leastShare*equal {
				return fmt.Errorf("in period %d, %s had %.2f cores of an equal part of %.2f: %v", round, user, had[user], equal, had)
			}
		}
	}
	g.audit()
	return nil
}

// soundWork has enough to keep the four machines busy throughout.
func soundWork() map[string]func(g *commons, user string) {
	return map[string]func(g *commons, user string){
		"plain": func(g *commons, user string) { g.add(Task{User: user}, 2500, jobS, Job{Estimate: jobS}, 0) },
		"cold":  func(g *commons, user string) { g.add(Task{User: user}, 2500, jobS, Job{Estimate: jobS}, 1) },
		"streams": func(g *commons, user string) {
			g.add(Task{User: user, Streams: true}, 2500, jobS, Job{Estimate: jobS}, 1)
		},
	}
}

// An obstacle is something that a user does, and the bugs that 0.9.0 had with it. Some compete for the four machines, as a user of their own.
type obstacle struct {
	competes bool
	do       func(g *commons, user string)
}

func obstacles() map[string]obstacle {
	return map[string]obstacle{
		"6501 more time than any pilot has": {do: func(g *commons, user string) {
			g.add(Task{User: user}, 2*windowOf, jobS, Job{Needs: Needs{Time: 172_800}, Estimate: 172_800}, 0)
		}},
		"6502 more disk than any pilot has, and many inputs": {do: func(g *commons, user string) {
			g.add(Task{User: user}, 50, jobS, Job{Needs: Needs{Resources: Resources{Disk: 500 * gib}}}, 100)
		}},
		"6509 small tasks that fit nothing": {do: func(g *commons, user string) {
			for range 100 {
				g.add(Task{User: user}, 20, jobS, Job{Needs: Needs{Time: 172_800}}, 0)
			}
		}},
		"6509 small tasks for a busy machine": {do: func(g *commons, user string) {
			for range 100 {
				g.add(Task{User: user}, 20, jobS, Job{Needs: Needs{Tags: []string{"rare"}}}, 0)
			}
		}},
		"7302 inputs for a busy machine": {do: func(g *commons, user string) {
			g.add(Task{User: user}, 2*windowOf, 100*jobS, Job{Needs: Needs{Tags: []string{"rare"}}, Estimate: 100 * jobS}, 1)
		}},
		"7302 inputs of a user who may run nothing": {do: func(g *commons, user string) {
			g.limits[user+"'s twin"] = 0
			g.Limit(g.limits)
			g.add(Task{User: user + "'s twin"}, 2*windowOf, 100*jobS, Job{Estimate: 100 * jobS}, 1)
		}},
		"7303 streams for a busy machine": {do: func(g *commons, user string) {
			g.add(Task{User: user, Streams: true}, 2*windowOf, 10*jobS, Job{Needs: Needs{Tags: []string{"rare"}}, Estimate: jobS}, 1)
		}},
		"7304 a priority for a busy machine": {do: func(g *commons, user string) {
			g.add(Task{User: user, Priority: 1}, 1, jobS, Job{Needs: Needs{Tags: []string{"rare"}}}, 0)
		}},
		"7307 wide jobs behind long ones": {do: func(g *commons, user string) {
			for i := range g.machines {
				g.add(Task{User: "hog"}, 1, forEverS, Job{Needs: Needs{Tags: []string{fmt.Sprint("m", i)}}, Estimate: 40_000}, 0)
			}
			g.blocked += len(g.machines)
			g.tick()
			g.add(Task{User: user}, 4, jobS, Job{Needs: Needs{Resources: Resources{Cores: 4}}, Estimate: jobS}, 0)
		}},
		"7310 jobs that only another's desktop has the time for": {do: func(g *commons, user string) {
			g.join(Machine{Resources: Resources{Cores: 4, Disk: 100 * gib}, Region: "a", OneUser: true, User: "absent"})
			g.add(Task{User: user}, 2*windowOf, jobS, Job{Needs: Needs{Time: 172_800}, Estimate: 172_800}, 1)
		}},
		"7301 a huge stream": {competes: true, do: soundWork()["streams"]},
		"7305 a task for each few jobs": {competes: true, do: func(g *commons, user string) {
			for range 120 {
				g.add(Task{User: user}, 21, jobS, Job{Estimate: jobS}, 0)
			}
		}},
		"6509 a task for each job": {competes: true, do: func(g *commons, user string) {
			for range 2500 {
				g.add(Task{User: user}, 1, jobS, Job{Estimate: jobS}, 0)
			}
		}},
	}
}

// meet lets an obstacle take what it can. It is the first sound user's own doing, or else another's.
func (g *commons) meet(name string, own bool) {
	o, user := obstacles()[name], name
	if o.competes {
		g.users[user] = false
	} else if own {
		user = "sound0"
	}
	o.do(g, user)
	for range 30 {
		g.tick()
	}
}

func TestTheRulesHoldBesideEachObstacle(t *testing.T) {
	for name := range obstacles() {
		for kind, work := range soundWork() {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				g := newCommons(t, 1)
				g.meet(name, true)
				g.users["sound0"] = true
				work(g, "sound0")
				if name[:4] == "7304" { // it shows only beside another's work
					g.users["sound1"] = true
					soundWork()["plain"](g, "sound1")
				}
				if err := g.check(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// TESS_SEEDS=1000-1999 tries others.
func TestTheRulesHoldAmongUsersWhoGetInTheWay(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(cmp.Or(os.Getenv("TESS_SEEDS"), "1-12"), "%d-%d", &first, &last); err != nil {
		t.Fatal(err)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := crowded(t, seed).check(); err != nil {
				t.Error(err)
			}
		})
	}
}

// Each of these seeds broke an earlier version of the rules.
func TestTheRulesHoldWhereStuckInputsMeetOrWideJobsWait(t *testing.T) {
	for _, seed := range []uint64{910892, 910773, 910509, 910141} {
		if err := crowded(t, seed).check(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestKnownTheEarlyTurnsOfManyUsersFillASmallGrid(t *testing.T) {
	err := crowded(t, 910465).check()
	bugtest.Shows(t, err != nil && strings.Contains(err.Error(), "in period 1, sound2 had"), "7305: five users' early turns together keep a sixth waiting", err)
}

// crowded has up to five obstacles, and up to three users with sound work.
func crowded(t *testing.T, seed uint64) *commons {
	names, kinds := slices.Sorted(maps.Keys(obstacles())), slices.Sorted(maps.Keys(soundWork()))
	g := newCommons(t, seed)
	chosen := g.random.Perm(len(names))[:1+g.random.IntN(5)]
	slices.SortStableFunc(chosen, func(a, b int) int { return cmp.Compare(obstacles()[names[a]].order(), obstacles()[names[b]].order()) })
	for _, at := range chosen {
		own := g.random.IntN(3) == 0
		t.Log(names[at], own)
		g.meet(names[at], own)
	}
	for i := range 1 + g.random.IntN(3) {
		user, kind := fmt.Sprint("sound", i), kinds[g.random.IntN(len(kinds))]
		t.Log(user, kind)
		g.users[user] = true
		soundWork()[kind](g, user)
	}
	return g
}

// order puts those that compete last, so that the others find the machines empty.
func (o obstacle) order() int {
	if o.competes {
		return 1
	}
	return 0
}
