package schedule

import "slices"

// A file's value (value.go) is the work that it lets start, and says nothing of how long the file must then be kept.
// Where room is what a region lacks, its link instead takes whole jobs, in the order that lets most bytes go for good.

// frugal reports whether r has begun to refetch, or is likely to, since its part of the night is far more than its caches hold.
func (p *planner) frugal(r *region) bool {
	return !r.ledger.thrifty() || p.alone()*(1-float64(r.space)/p.distinct(r)) > crampedShare
}

// A choice is the job that a frugal link should take next, if any. It stands for a while, since the link may wait long for room.
type choice struct {
	job   *job
	until float64
}

// leanSearch bounds the readers and inputs that one search for the leanest job visits.
const leanSearch = 20_000

// leanest returns the job with no home that retires most for each byte that r lacks of it, among the readers of a list's files.
// Of those that are about equal, it takes a reader of the more valuable file.
func (p *planner) leanest(r *region, l *wishList) *job {
	open := func(j *job) bool {
		return j.waiting && j.home == nil && j.nearest != nil && p.completes(r, j) && p.ratio(j) == 1
	}
	if c := r.lean; p.now < c.until && (c.job == nil || open(c.job)) {
		return c.job
	}
	r.lean = choice{until: p.now + sweepPeriod/5}
	search := retiring{region: r, weighed: map[*job]bool{}, covered: map[*job]int64{}}
	stuck := func(in input) bool { return in.file.lacks(r) && r.shuns(p.shelf(in.file)) }
	var most float64
	for _, w := range l.wishes {
		for i := 0; i < len(w.file.readers) && search.visits < leanSearch; i += w.file.sample() {
			j := w.file.readers[i].job
			if search.visits++; search.weighed[j] || !open(j) {
				continue
			}
			v := search.weigh(j) * j.nearness(r) / float64(j.spots[r.index].lack)
			if v > most*leanMargin && !slices.ContainsFunc(j.inputs, stuck) {
				r.lean.job, most = j, v
			}
		}
	}
	return r.lean.job
}

// retiring is one search for the leanest job.
type retiring struct {
	region  *region
	weighed map[*job]bool
	covered map[*job]int64 // the bytes that each lacks, of those that would come for the job being weighed
	visits  int
}

// weigh returns the bytes that fetching j's inputs would retire, for j and for the other jobs that they complete.
func (s *retiring) weigh(j *job) (retired float64) {
	s.weighed[j] = true
	clear(s.covered)
	retired = s.retires(j)
	for _, in := range j.inputs {
		f := in.file
		if !f.lacks(s.region) {
			continue
		}
		bytes := f.bytes(^f.parts(s.region))
		for i := 0; i < len(f.readers); i += f.sample() {
			other := f.readers[i].job
			if s.visits++; other == j || other.home != nil {
				continue
			}
			left := other.spots[s.region.index].lack - s.covered[other]
			if s.covered[other] += bytes; 0 < left && left <= bytes {
				retired += s.retires(other)
			}
		}
	}
	return retired
}

// retires is j's part of its files. A file can go for good once all its readers have run.
func (s *retiring) retires(j *job) (bytes float64) {
	s.visits += len(j.inputs)
	for _, in := range j.inputs {
		bytes += float64(in.file.size) / float64(len(in.file.readers))
	}
	return bytes
}
