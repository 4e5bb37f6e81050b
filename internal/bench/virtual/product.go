package virtual

import (
	"cmp"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/content"
)

// This file has what tess does with the things that a scenario describes, outside the scheduler: what it
// tells the scheduler, what pilots fetch and where they upload. The other files have what no product could change.
// Nothing here may tell the scheduler what a real grid could not know: a job's length, crashes, output or tag,
// a file's cost, a machine's speed, or anything of a task that has yet to be submitted.

// Product has the switches that ask what a feature would be worth before it is built. The zero value is today's tess.
type Product struct {
	// BlockBytes is the unit in which columns are fetched and served, in place of content.BlockSize.
	BlockBytes int64
}

func (p Product) blocks() blocks { return blocks(max(1, cmp.Or(p.BlockBytes, content.BlockSize))) }

// The grid's timers, in leases.
const (
	cacheSilence  = 2  // until a cache counts as lost
	regionSilence = 5  // until pilots do, if none of their region's relays is heard
	readPatience  = 10 // until a job whose read gets nothing gives up its slot, at least
	savePatience  = 5  // until a job gives up progress that it cannot reach, at least
	// takeover is from the loss of the leader until its successor binds. It is that of a very large grid, whose running jobs take long to read.
	takeover = 1
)

// congestedBytes is the backlog of inputs from which a pilot says that its network is full.
const congestedBytes = 100 << 20

func needs(j *scenario.Job) schedule.Needs {
	return schedule.Needs{Resources: schedule.Resources{Cores: j.Cores, Memory: j.MemoryMB << 20, GPUs: j.GPUs}}
}

func (p *pilot) machine() schedule.Machine {
	return schedule.Machine{
		Region: p.region.name, Place: p.place(), Resources: schedule.Resources{Cores: p.Slots, Memory: p.MemoryMB << 20, GPUs: p.GPUs},
		Reclaimable: p.reclaimable, Site: p.Site, Class: p.class(), Keeps: int64(p.shelf.room),
	}
}

// Origin implements schedule.Source.
func (w *world) Origin(file uint64) string {
	return strings.Join(slices.Sorted(slices.Values(w.Holders(w.files[file].origin.name))), " ")
}

// planReads lists what a's pilot asks of the caches. It copies each input whole before the program that is given
// it starts, the next while a step runs. For a job that streams it fetches only the blocks that are read, when they are.
func (w *world) planReads(a *attempt) (reads []read) {
	j := a.job
	if w.tasks[a.id.Task].spec.Streams {
		return w.programReads(a)
	}
	for i, id := range j.inputs {
		r := read{file: id, portion: portion{parts: schedule.Whole}, bytes: float64(w.files[id].size), copies: true}
		if j.Divisible() {
			if a.steps.begin((i+1)*j.Slices) <= a.from || i*j.Slices >= int(j.end) {
				continue
			}
			r.needed = a.steps.begin(i * j.Slices)
		}
		if len(reads) > 0 {
			r.from = reads[len(reads)-1].needed
		}
		reads = append(reads, r)
	}
	return reads
}

// keepers returns the two stores for an output, or fewer while fewer are up, and whether one of them is central.
// They are at two sites of its region if they can be, or else at one and the centre.
func (w *world) keepers(a *attempt) (stores []*store, central bool) {
	for _, all := range [][]*store{a.pilot.region.stores, w.central} {
		for _, s := range content.Rendezvous(a.id.Task<<32|uint64(a.id.Job), all, func(s *store) (string, int64) { return s.name, 1 }) {
			if s.reachable() && (len(stores) == 0 || len(stores) == 1 && (s.site == "" || s.site != stores[0].site)) {
				stores, central = append(stores, s), s.site == ""
			}
		}
	}
	return stores, central
}

// keeps reports whether r has stores at two sites.
func (r *region) keeps() bool {
	return slices.ContainsFunc(r.stores, func(s *store) bool { return s.site != r.stores[0].site })
}

// skipsQueue reports whether a pilot sends an output beside one that is under way. Others go one after another.
func skipsQueue(bytes, underWay int64) bool { return bytes <= 64<<10 || bytes < underWay/16 }

// judge has the leader's retry policy take an attempt that has ended unfinished, and reports whether its job may run again.
func (w *world) judge(a *attempt, cause api.Cause) bool {
	usage := &api.Usage{WallS: a.computedS(a.done) + a.stalledS, StalledS: a.stalledS, SavedS: a.job.saved}
	if a.job.imaged {
		usage.Saves, usage.SavedS = 1, a.job.saved+a.job.savedLag
		if a.job.saved > 0 {
			usage.SaveNeeds = api.ClassTag + a.job.savedOn
		}
	}
	at := &api.Attempt{Site: a.pilot.Site, Host: a.pilot.Name, Pilot: a.pilot.Name}
	return a.job.past.End(at, &api.Report{Outcome: retry.Outcome(cause), Cause: cause, Usage: usage}).Fails == ""
}

func (p *pilot) place() schedule.Place { return retry.Place(p.Site, p.Name, p.Name) }
