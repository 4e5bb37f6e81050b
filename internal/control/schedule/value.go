package schedule

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// A stake is a region's interest in a file, beyond holding it.
type stake struct {
	region *region
	runs   int32 // attempts there that read it
	pins   int32 // of those, the ones whose inputs the caches can keep
	flight *flight
	// fed is the bytes of it that those are expected to fetch yet, which are set aside in cache.
	fed   int64
	cache *cache
}

// feed changes what is set aside.
func (st *stake) feed(bytes int64) {
	if bytes != 0 {
		st.fed += bytes
		st.cache.fed += bytes
	}
}

// count adds an attempt of j, or with a sign of -1 takes it off.
func (st *stake) count(j *job, sign int32) {
	if st.runs += sign; !j.passes {
		st.pins += sign
	}
}

// least is the lowest rank that the file may have in the region.
func (st *stake) least() Rank {
	switch {
	case st == nil:
	case st.pins > 0:
		return Pinned
	case st.flight != nil:
		return NeededSoon
	}
	return 0
}

func (f *file) find(r *region) *stake {
	for i := range f.stakes {
		if f.stakes[i].region == r {
			return &f.stakes[i]
		}
	}
	return nil
}

func (f *file) stake(r *region) *stake {
	if st := f.find(r); st != nil {
		return st
	}
	f.stakes = append(f.stakes, stake{region: r})
	return &f.stakes[len(f.stakes)-1]
}

// lacks reports whether r neither holds all of f nor has ordered it.
func (f *file) lacks(r *region) bool {
	st := f.find(r)
	return f.size > 0 && f.parts(r) != Whole && (st == nil || st.flight == nil)
}

// maxSample is how many of a file's readers stand for all of them.
const maxSample = 96

// sample returns the step at which to go through f's readers.
func (f *file) sample() int { return len(f.readers)/maxSample + 1 }

// value is what a byte of f is worth to r. Each reader spreads its gain over all that it lacks there, so a
// file is worth more the nearer it brings jobs to being ready, and staging grows along a dataset.
//
// Bytes that no region has must cross some link whatever the prices are, so they get a bonus. It is measured
// against the value at which r's link could just feed an average region's cores.
func (p *planner) value(f *file, r *region) float64 {
	p.tally(f, p.regions[r.index:r.index+1])
	return r.tally.value(f, r)
}

// A tally is a file's value to one region, while its readers are being added up.
type tally struct {
	whole, thin float64 // the gains per byte of readers that need all of it, and of those that could do with a part
	thinShare   float64 // how many times the latter would fetch it
	first       float64 // how much of the bonus for a first copy it earns
}

// tally adds up f's readers for some regions at once, since most of the cost is in visiting the readers.
func (p *planner) tally(f *file, regions []*region) {
	for _, r := range regions {
		r.tally = tally{}
	}
	step := f.sample()
	for i := 0; i < len(f.readers); i += step {
		j := f.readers[i].job
		if j.thin != nil || j.home == nil && j.nearest == nil {
			continue
		}
		ratio, lag, reach, late := p.ratio(j), p.lag(j.task.user), p.reach(j.class), min(p.pressure(j), 3)
		for _, r := range regions {
			lack := float64(j.spots[r.index].lack)
			if lack <= 0 || !reach.fits(j, r, p.now) || j.spots[r.index].overflows || j.spots[r.index].barred {
				continue
			}
			t, kept, held := &r.tally, (1-p.discount(j, r))*j.thrift(r), 1-lack/float64(j.bytes)
			v := kept * p.gain(j, r, lag) * j.work() / lack * (1 + finishing*held)
			if ratio < 1 {
				t.thin, t.thinShare = t.thin+v, t.thinShare+ratio*float64(step)
				continue
			}
			t.whole += v
			if j.home == nil {
				near := j.nearness(r) // squared, since two regions that fetch the same first copy gain nothing
				done := (1 + firstDone*float64(f.size)/lack) * (1 + finishing*(1-p.slack)*held)
				t.first = max(t.first, kept*near*near*done*(1+late/2+lateGain*late*late))
			}
		}
	}
}

func (t *tally) value(f *file, r *region) float64 {
	value := t.whole
	if value > 0 || t.thinShare > 2 {
		value += t.thin
	}
	return value*float64(f.sample()) + t.first*r.bonus
}

func (p *planner) firstCopyBonus(r *region) float64 {
	ease := max(min(1, r.level/p.horizon), strainShare*p.strain*p.strain)
	return firstCopy * math.Pow(ease, easeCurve) * math.Pow(max(p.strain, 0.05), strainCurve) * p.capacity / float64(len(p.regions)) / r.rate()
}

// appraise offers f to each link that lacks it.
func (p *planner) appraise(f *file) {
	var density float64
	step := f.sample()
	for i := 0; i < len(f.readers); i += step {
		j := f.readers[i].job
		density += j.work() / float64(j.bytes+1)
	}
	if f.density = float32(density * float64(step)); len(f.readers) == 0 {
		return
	}
	var few [16]*region
	lacking := few[:0]
	for _, r := range p.regions {
		if r.capacity > 0 && len(r.caches) > 0 && f.lacks(r) {
			lacking = append(lacking, r)
		}
	}
	p.wish(f, lacking...)
}

func (p *planner) wish(f *file, regions ...*region) {
	if len(regions) == 0 {
		return
	}
	p.tally(f, regions)
	shelf := p.shelf(f)
	for _, r := range regions {
		if v := r.tally.value(f, r); v > 0 {
			r.wishList(shelf).add(wish{v, f})
		}
	}
}

// A wishList is the files of one outlet that a link might take next. Its values may be out of date,
// and a file may be in it more than once, so the head is valued again before it is ordered.
type wishList struct {
	wishes []wish
	floor  float64 // what a file must be worth to get in
	taken  int     // files ordered from it in this round of the sweep
	room   int     // to last through a round, going by the last one
}

type wish struct {
	value float64
	file  *file
}

// leastWishes is how many files a list keeps, at least, when it has grown to twice as many.
const leastWishes = 48

func (r *region) wishList(o *outlet) *wishList {
	for len(r.wishes) <= o.index {
		r.wishes = append(r.wishes, wishList{})
	}
	return &r.wishes[o.index]
}

func (l *wishList) add(w wish) {
	if w.value <= l.floor {
		return
	}
	l.wishes = append(l.wishes, w)
	keep := max(leastWishes, l.room)
	if heap.Fix(l, len(l.wishes)-1); len(l.wishes) < 2*keep {
		return
	}
	slices.SortFunc(l.wishes, func(a, b wish) int { return cmp.Or(cmp.Compare(a.file.id, b.file.id), cmp.Compare(b.value, a.value)) })
	l.wishes = slices.CompactFunc(l.wishes, func(a, b wish) bool { return a.file == b.file })
	slices.SortStableFunc(l.wishes, func(a, b wish) int { return cmp.Compare(b.value, a.value) })
	if len(l.wishes) > keep {
		l.floor = l.wishes[keep].value
		l.wishes = slices.Delete(l.wishes, keep, len(l.wishes))
	}
}

// best returns the list's most valuable file at its present value, and leaves it at the head.
func (p *planner) best(l *wishList, r *region) (wish, bool) {
	for len(l.wishes) > 0 {
		w := &l.wishes[0]
		now := 0.0
		if w.file.lacks(r) {
			now = p.value(w.file, r)
		}
		if now >= w.value*0.95 {
			w.value = now
			return *w, true
		}
		if w.value = now; now > 0 {
			heap.Fix(l, 0)
		} else {
			heap.Pop(l)
		}
	}
	l.floor = 0
	return wish{}, false
}

// tried is how many of a list's best files are tried for room.
const tried = 6

// bestThatFits returns the best of the list's first few files that r has room for, and the best that it has not.
func (p *planner) bestThatFits(l *wishList, r *region) (fit, unfit wish) {
	var passed []wish
	for len(passed) < tried {
		w, ok := p.best(l, r)
		if !ok || p.roomFor(r, []input{{file: w.file}}, w.file.size, 1, p.spared(r)) {
			fit = w
			break
		}
		if !slices.ContainsFunc(passed, func(o wish) bool { return o.file == w.file }) {
			passed = append(passed, w)
		}
		heap.Pop(l)
	}
	for _, w := range passed {
		heap.Push(l, w)
	}
	if len(passed) > 0 {
		unfit = passed[0]
	}
	return fit, unfit
}

func (l *wishList) Len() int { return len(l.wishes) }

func (l *wishList) Less(a, b int) bool {
	x, y := l.wishes[a], l.wishes[b]
	return x.value > y.value || x.value == y.value && x.file.id < y.file.id
}

func (l *wishList) Swap(a, b int) { l.wishes[a], l.wishes[b] = l.wishes[b], l.wishes[a] }
func (l *wishList) Push(x any)    { l.wishes = append(l.wishes, x.(wish)) }

func (l *wishList) Pop() any {
	l.wishes = slices.Delete(l.wishes, len(l.wishes)-1, len(l.wishes))
	return nil
}
