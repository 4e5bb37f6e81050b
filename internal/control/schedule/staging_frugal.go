package schedule

import "slices"

// A file's value (value.go) is the work that it lets start, and says nothing of how long the file must then be kept.
// Where room is what a region lacks, its link instead takes whole jobs, in the order that lets most bytes go for good.

// frugal reports whether r has begun to refetch, or is likely to, since its part of the night is far more than its caches hold.
// With more regions that is less likely: another usually has a copy, or has yet to fetch one.
func (p *stager) frugal(r *region) bool {
	regions := max(p.capacity/max(r.capacity(), 1), 1)
	distinct := float64(r.ledger.total().first) + p.fresh/regions + 1
	return !p.thrifty(r) || (1-float64(r.space)/distinct)/regions/regions > 0.3
}

// countFresh adds f to what is to come if it has yet to be fetched for the first time.
func (p *stager) countFresh(f *file, standsFor int) {
	if f.staged || len(f.held) > 0 || p.evicting && p.fetched(f) {
		return
	}
	var share float64
	for i := 0; i < len(f.readers) && share < 1; i += f.sample() {
		share = max(share, p.ratio(f.readers[i].job))
	}
	p.freshSoFar += float64(standsFor) * share * float64(f.size)
}

// leanSearch bounds the readers and inputs that one search for the leanest job visits.
const leanSearch = 20_000

// leanest returns the job with no home that retires most for each byte that r lacks of it, among the readers of a list's files.
// Of those that are about equal, it takes a reader of the more valuable file.
func (p *stager) leanest(r *region, l *candidates) *job {
	open := func(j *job) bool {
		return j.waiting && j.home == nil && j.nearest != nil && p.mayStage(j, r) && p.ratio(j) == 1
	}
	if p.now < r.leanUntil && (r.lean == nil || open(r.lean)) {
		return r.lean
	}
	r.lean, r.leanUntil = nil, p.now+p.lookahead(r)/4
	search := retiring{region: r, weighed: map[*job]bool{}, covered: map[*job]int64{}}
	stuck := func(in input) bool { return in.file.lacks(r) && givesUpOn(r, p.listing(in.file)) }
	var most float64
	for _, w := range l.files {
		for i := 0; i < len(w.file.readers) && search.visits < leanSearch; i += w.file.sample() {
			j := w.file.readers[i].job
			search.visits++
			if search.weighed[j] || !open(j) {
				continue
			}
			v := search.weigh(j) * p.nearness(j, r) / float64(j.spots[r.index].lack)
			if v > most*1.01 && !slices.ContainsFunc(j.inputs, stuck) {
				r.lean, most = j, v
			}
		}
	}
	return r.lean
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
			s.visits++
			if other == j || other.home != nil {
				continue
			}
			left := other.spots[s.region.index].lack - s.covered[other]
			s.covered[other] += bytes
			if 0 < left && left <= bytes {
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
