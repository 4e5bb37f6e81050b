package peer

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// The ways to say where a job may run. HTCondor knows nothing of caches, so its users add one of these.
const (
	// Blind lets any job run anywhere.
	Blind = "blind"
	// Local requires, at submission, a region that holds over half of the inputs, if one does.
	Local = "local"
	// Placed requires the regions that hold most. It divides new datasets among regions, and has their data fetched ahead.
	Placed = "placed"
	// Managed looks at all waiting jobs again and again. It copies their data to regions with shorter queues, and edits their requirements.
	Managed = "managed"
)

// Policies lists them.
func Policies() []string { return []string{Managed, Placed, Local, Blind} }

// A region is what the broker knows of one.
type region struct {
	*scenario.Region
	pilots   []scenario.Pilot            // that are up
	held     map[*scenario.File]*big.Int // blocks
	fetching map[*scenario.File]bool
	emptiedS float64   // when a pilot was last emptied
	orders   []*queued // the jobs whose inputs it is to fetch, in turn

	lacking map[*queued]float64
	readers map[*scenario.File][]*queued // those in lacking
}

func (r *region) slots() (n float64) {
	for _, p := range r.pilots {
		n += float64(p.Slots)
	}
	return n
}

func (r *region) fits(j *queued) bool {
	return slices.ContainsFunc(r.pilots, func(p scenario.Pilot) bool { return p.Fits(j.Job) })
}

// lacks is how many bytes of the read's blocks the region has yet to fetch.
func (r *region) lacks(want read) float64 { return want.without(r.held[want.file]).bytes() }

// lacksOf is the same for all of a job's reads. It is asked for every job and region in each cycle, and so remembered.
func (r *region) lacksOf(j *queued) float64 {
	bytes, known := r.lacking[j]
	if !known {
		for _, want := range j.reads {
			bytes, r.readers[want.file] = bytes+r.lacks(want), append(r.readers[want.file], j)
		}
		r.lacking[j] = bytes
	}
	return bytes
}

// hold notes that the region has fetched something.
func (r *region) hold(got read) {
	r.held[got.file] = new(big.Int).Or(cmp.Or(r.held[got.file], got.blocks), got.blocks)
	for _, j := range r.readers[got.file] {
		delete(r.lacking, j)
	}
	delete(r.readers, got.file)
}

// next returns what the region should begin to fetch from an origin, and forgets the orders that are done.
func (r *region) next(origin string) (read, bool) {
	for len(r.orders) > 0 && r.lacksOf(r.orders[0]) == 0 {
		r.orders = r.orders[1:]
	}
	for _, j := range r.orders {
		for _, want := range j.reads {
			if want.file.Origin == origin && !r.fetching[want.file] && r.lacks(want) > 0 {
				return want.without(r.held[want.file]), true
			}
		}
	}
	return read{}, false
}

// A route is where a job may run, and how soon.
type route struct {
	regions  string // separated by commas
	priority int
}

// A broker stands for the workload and data managers that collaborations put in front of HTCondor.
// It knows users' estimates and not jobs' lengths, and has no clock or socket.
type broker struct {
	policy   string
	regions  []*region
	origins  []string
	meanS    float64 // of a job
	datasets map[scenario.Label][]*scenario.File
}

func newBroker(s *scenario.Scenario, policy string) *broker {
	b := &broker{policy: policy, meanS: s.MeanComputeS(), datasets: map[scenario.Label][]*scenario.File{}}
	for i := range s.Regions {
		b.regions = append(b.regions, &region{
			Region: &s.Regions[i], held: map[*scenario.File]*big.Int{}, fetching: map[*scenario.File]bool{},
			lacking: map[*queued]float64{}, readers: map[*scenario.File][]*queued{},
		})
	}
	for _, o := range s.Origins {
		b.origins = append(b.origins, o.Name)
	}
	for i, f := range s.Files {
		b.datasets[f.Dataset] = append(b.datasets[f.Dataset], &s.Files[i])
	}
	return b
}

func (b *broker) region(name string) *region {
	return b.regions[slices.IndexFunc(b.regions, func(r *region) bool { return r.Name == name })]
}

func (b *broker) where(accept func(*region) bool) []*region {
	return slices.DeleteFunc(slices.Clone(b.regions), func(r *region) bool { return !accept(r) })
}

// route says where the job may run. Under Placed it also orders a new job's data, so it is then asked only once.
func (b *broker) route(j *queued) route {
	if b.policy == Blind {
		return b.through(j, b.regions, true)
	}
	able, size, least := b.where(func(r *region) bool { return r.fits(j) }), j.bytes, math.Inf(1)
	for _, r := range able {
		least = min(least, r.lacksOf(j))
	}
	most := size / 2 // that a home may lack
	switch b.policy {
	case Placed:
		most = min(most, least+0.02*size)
	case Managed:
		most = 0
	}
	homes := b.where(func(r *region) bool { return r.fits(j) && r.lacksOf(j) <= most })
	switch {
	case len(homes) > 0:
		return b.through(j, homes, true)
	case b.policy == Local || len(able) == 0:
		return b.through(j, b.regions, true)
	case b.policy == Placed:
		middle := j.reads[(len(j.reads)-1)/2].file
		files := b.datasets[middle.Dataset]
		home := able[slices.Index(files, middle)*len(able)/len(files)]
		home.orders = append(home.orders, j)
	}
	return b.through(j, b.where(func(r *region) bool { return slices.Contains(r.orders, j) }), false)
}

// through puts small tasks first, in place of fair share. Then come wide jobs and those for GPUs, which fewer machines fit, those with few regions, and long ones.
// A job whose data is still on its way comes last.
func (b *broker) through(j *queued, homes []*region, ready bool) (to route) {
	for i, r := range homes {
		to.regions += ","[:min(i, 1)] + r.Name
	}
	length, width := int(10*j.EstimateS/b.meanS), j.Cores+j.GPUs
	switch {
	case !ready:
		to.priority = length - 10_000
	case j.small:
		to.priority = 1_000_000
	case b.policy == Managed: // copies even out the queues, so length counts for more
		to.priority = 10_000*width + 60/len(homes) + length
	default:
		to.priority = 10_000*width - 100*len(homes) + length
	}
	return to
}

// queues estimates how long each region's slots are spoken for, with every waiting job in the shortest queue that has its data.
func (b *broker) queues(jobs []*queued, nowS float64) map[*region]float64 {
	seconds, homes, chosen := map[*region]float64{}, map[*queued][]*region{}, map[*queued]*region{}
	add := func(r *region, j *queued, lengthS float64) {
		seconds[r] += lengthS * float64(j.Cores) / max(r.slots(), 1)
	}
	for _, j := range jobs {
		if a := j.running(); a != nil {
			add(b.region(a.Region), j, max(j.EstimateS-(nowS-a.BoundS), j.EstimateS/5))
		} else {
			homes[j] = b.where(func(r *region) bool { return r.fits(j) && (r.lacksOf(j) == 0 || slices.Contains(r.orders, j)) })
		}
	}
	for range 4 {
		for _, j := range jobs {
			if r := chosen[j]; r != nil {
				add(r, j, -j.EstimateS)
			}
			if len(homes[j]) > 0 {
				chosen[j] = slices.MinFunc(homes[j], func(x, y *region) int { return cmp.Compare(seconds[x], seconds[y]) })
				add(chosen[j], j, j.EstimateS)
			}
		}
	}
	return seconds
}

// replicate gives an order to each region that has nothing more to fetch from some origin. Origins count apart, since each has an egress of its own.
func (b *broker) replicate(jobs []*queued, nowS float64) {
	waiting := slices.DeleteFunc(slices.Clone(jobs), func(j *queued) bool { return j.running() != nil })
	rests := func(r *region, origin string) bool {
		_, busy := r.next(origin)
		return !busy
	}
	free := b.where(func(r *region) bool {
		r.orders = slices.DeleteFunc(r.orders, func(j *queued) bool { // one that has started here keeps the link, or cold jobs would pile onto it
			a := j.running()
			return j.record.Ended() || !r.fits(j) || a != nil && a.Region != r.Name
		})
		return slices.ContainsFunc(b.origins, func(o string) bool { return rests(r, o) })
	})
	if len(free) == 0 {
		return
	}
	queueS := b.queues(jobs, nowS)
	slices.SortStableFunc(free, func(x, y *region) int { return cmp.Compare(queueS[x], queueS[y]) })
	for _, r := range free {
		for _, origin := range b.origins {
			if !rests(r, origin) {
				continue
			}
			if j := b.choose(waiting, r, origin, queueS); j != nil {
				r.orders = append(r.orders, j)
			}
		}
	}
}

// choose returns the job whose files a region should ask an origin for, or nil. That is a small task's that can run
// nowhere yet, or else the one whose missing files save most waiting for their size.
func (b *broker) choose(waiting []*queued, r *region, origin string, queueS map[*region]float64) (best *queued) {
	worth, wanted := map[*scenario.File]float64{}, []*queued{} // of a byte
	for _, j := range waiting {
		if !slices.ContainsFunc(j.reads, func(want read) bool { return want.file.Origin == origin }) || slices.Contains(r.orders, j) {
			continue
		}
		if gain, homeless := b.gain(j, r, queueS); gain > 0 {
			if homeless && j.small {
				return j
			}
			wanted = append(wanted, j)
			for _, want := range j.reads {
				worth[want.file] += gain * j.EstimateS * float64(j.Cores) / r.lacksOf(j)
			}
		}
	}
	most := 0.0
	for _, j := range wanted {
		var score, share float64 // the latter is the origin's
		for _, want := range j.reads {
			part := r.lacks(want) / r.lacksOf(j)
			if score += worth[want.file] * part; want.file.Origin == origin {
				share += part
			}
		}
		if score > most && share*float64(len(b.origins)) > 0.99 {
			best, most = j, score
		}
	}
	return best
}

// gain is how much sooner the job could start if the region fetched its data. A job is homeless if no region has it all, or is fetching it.
func (b *broker) gain(j *queued, to *region, queueS map[*region]float64) (seconds float64, homeless bool) {
	lack := to.lacksOf(j)
	if lack == 0 || !to.fits(j) {
		return 0, false
	}
	start := func(r *region, lack float64) float64 { return max(queueS[r], lack/r.LinkBytesPerS) }
	now, longest, least, fetchS := math.Inf(1), 0.0, lack, lack/to.LinkBytesPerS
	quickest := fetchS
	for _, r := range b.regions {
		if there := r.lacksOf(j); r.fits(j) {
			longest, least, quickest = max(longest, queueS[r]), min(least, there), min(quickest, there/r.LinkBytesPerS)
			if there == 0 || slices.Contains(r.orders, j) {
				now = min(now, start(r, there))
			}
		}
	}
	switch {
	case !math.IsInf(now, 1):
		return now - start(to, lack) - b.meanS/4, false
	case lack > 1.1*least && fetchS > 1.1*quickest: // it has no home yet, and another region is nearer to being one
		return 0, true
	case fetchS > 2*max(b.meanS, quickest): // a thin link would hold it for long
		return 0, true
	}
	return 8*b.meanS + longest - queueS[to], true // a night's worth, so that new data goes before second copies
}

// reroute calls edit for each waiting job whose route has changed.
func (b *broker) reroute(jobs []*queued, edit func(*queued, route)) {
	for _, j := range jobs {
		if j.running() == nil {
			if to := b.route(j); to != j.route {
				edit(j, to)
			}
		}
	}
}

// crowded names pilots to be emptied, for jobs that need more than one core's share and have waited long. Claims pass
// only among jobs of one shape, so these would else wait until all narrow ones are done. It spares jobs that cannot save.
func (b *broker) crowded(jobs []*queued, nowS float64) (pilots []string) {
	kept, using := map[string]bool{}, map[string]bool{}
	for _, j := range jobs {
		if a := j.running(); a != nil {
			using[a.Pilot], kept[a.Pilot] = true, kept[a.Pilot] || !j.Checkpoints || j.Cores > 1
		}
	}
	for _, r := range b.regions {
		if nowS < r.emptiedS+b.meanS/4 {
			continue
		}
		for _, p := range r.pilots {
			if using[p.Name] && !kept[p.Name] && slices.ContainsFunc(jobs, func(j *queued) bool {
				return j.running() == nil && j.Cores > 1 && p.Fits(j.Job) && nowS > j.idleS+b.meanS/4 && r.lacksOf(j) == 0
			}) {
				pilots, r.emptiedS = append(pilots, p.Name), nowS
				break
			}
		}
	}
	return pilots
}
