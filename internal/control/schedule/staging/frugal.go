package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A file's value (value.go) is the work that it lets start, and says nothing of how long the file must then be kept.
// Where room is what a region lacks, its link instead takes whole jobs, in the order that lets most bytes go for good.

// frugal reports whether r has begun to refetch, or is likely to, since its part of the night is far more than its caches hold.
// With more regions that is less likely: another usually has a copy, or has yet to fetch one.
func (p *Stager) frugal(r *state.Region) bool {
	regions := max(p.Capacity/max(r.Capacity(), 1), 1)
	distinct := float64(r.Ledger.Total().First) + p.fresh/regions + 1
	return !p.thrifty(r) || (1-float64(r.Space)/distinct)/regions/regions > 0.3
}

// countFresh adds f to what is to come if it has yet to be fetched for the first time.
func (p *Stager) countFresh(f *state.File, standsFor int) {
	if f.Staged || len(f.Held) > 0 || len(f.Readers) == 0 || p.evicting && p.fetched(f) {
		return
	}
	var share float64
	for i := 0; i < len(f.Readers) && share < 1; i += f.Sample() {
		j := f.Readers[i].Job
		share = max(share, p.Ratio(j)*(float64(j.Wants+1)/float64(j.Bytes+1)))
	}
	p.freshSoFar += float64(standsFor) * share * float64(f.Size)
}

// leanSearch bounds the readers and inputs that one search for the leanest job visits.
const leanSearch = 20_000

// leanest returns the job with no home that retires most for each byte that r lacks of it, among the readers of a list's files.
// Of those that are about equal, it takes a reader of the more valuable file.
func (p *Stager) leanest(r *state.Region, l *state.Candidates) *state.Job {
	open := func(j *state.Job) bool {
		return j.Waiting && j.Home == nil && j.Nearest != nil && p.mayStage(j, r) && p.Ratio(j) == 1
	}
	if p.Now < r.LeanUntil && (r.Lean == nil || open(r.Lean) && nextLacking(r.Lean, r) >= 0) {
		return r.Lean
	}
	r.Lean, r.LeanUntil = nil, p.Now+p.lookahead(r)/4
	search := retiring{region: r, weighed: map[*state.Job]bool{}, covered: map[*state.Job]int64{}}
	var most float64
	for _, w := range l.Files {
		for i := 0; i < len(w.File.Readers) && search.visits < leanSearch; i += w.File.Sample() {
			j := w.File.Readers[i].Job
			search.visits++
			if search.weighed[j] || !open(j) {
				continue
			}
			v := search.weigh(j) * p.nearness(j, r) / float64(j.Spots[r.Index].Lack)
			stuck := func(in state.Input) bool {
				return in.File.Lacks(r, j.Columns) && givesUpOn(r, p.listing(in.File, j.Columns.Want()))
			}
			// A file has one order at a time. A job that only awaits orders for other columns would hold the link up until they land.
			if v > most*1.01 && nextLacking(j, r) >= 0 && !slices.ContainsFunc(j.Inputs, stuck) {
				r.Lean, most = j, v
			}
		}
	}
	return r.Lean
}

// retiring is one search for the leanest job.
type retiring struct {
	region  *state.Region
	weighed map[*state.Job]bool
	covered map[*state.Job]int64 // the bytes that each lacks, of those that would come for the job being weighed
	visits  int
}

// weigh returns the bytes that fetching j's inputs would retire, for j and for the other jobs that they complete.
func (s *retiring) weigh(j *state.Job) (retired float64) {
	s.weighed[j] = true
	clear(s.covered)
	retired = s.retires(j)
	for _, in := range j.Inputs {
		f := in.File
		if !f.Lacks(s.region, j.Columns) {
			continue
		}
		held := f.In(s.region)
		for i := 0; i < len(f.Readers); i += f.Sample() {
			other := f.Readers[i].Job
			s.visits++
			if other == j || other.Home != nil || j.Columns != nil && j.Columns != other.Columns {
				continue
			}
			bytes, left := held.Lack(f, other.Columns), other.Spots[s.region.Index].Lack-s.covered[other]
			s.covered[other] += bytes
			if 0 < left && left <= bytes {
				retired += s.retires(other)
			}
		}
	}
	return retired
}

// retires is j's part of its files. A file can go for good once all its readers have run.
func (s *retiring) retires(j *state.Job) (bytes float64) {
	s.visits += len(j.Inputs)
	for _, in := range j.Inputs {
		bytes += float64(state.Blocks{}.Lack(in.File, j.Columns)) / float64(len(in.File.Readers))
	}
	return bytes
}
