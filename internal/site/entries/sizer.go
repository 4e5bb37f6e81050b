package entries

import (
	"cmp"
	"time"

	"example.org/tess/internal/data/rootfile"
)

// probeShare is the part of a file that is run when nothing is known: one that takes up to
// this many intervals never has a run longer than one.
const probeShare = 256

// Run is how long a program took over some entries.
type Run struct {
	Entries int64
	Took    time.Duration
	// Warming is set if the time includes work that later runs will be spared, as with a program that stays up.
	Warming bool
	Output  int64 // bytes
}

// Sizer learns how many entries a program gets through in a given time. The zero value knows nothing.
type Sizer struct {
	// Slow is set once a run over all of a small range had to be given up.
	Slow bool
	// Since is when the first run was sized.
	Since time.Time

	least, last Run
	warming     Run           // the latest
	start       time.Duration // what a run costs however few its entries; zero until two runs differ enough to tell
	told        bool          // they have
}

// Observe takes note of a finished run.
func (s *Sizer) Observe(r Run) {
	if r.Entries == 0 {
		return
	}
	r.Took = max(r.Took, time.Microsecond)
	if r.Warming {
		s.last, s.warming = cmp.Or(s.last, r), r
		return
	}
	if few, many := order(s.least, r); few.Entries > 0 && many.Entries >= 2*few.Entries {
		each := float64(many.Took-few.Took) / float64(many.Entries-few.Entries)
		s.told = true
		s.start = max(min(few.Took-time.Duration(each*float64(few.Entries)), few.Took, many.Took), 0)
	}
	if s.least.Entries == 0 || r.Entries <= s.least.Entries {
		s.least = r
	}
	// The short run at the end of a file or piece is mostly start, and says less than the one before.
	if s.last.Warming || r.Entries >= s.last.Entries/2 || r.Took > s.last.Took/2 || r.Took-s.start > 2*s.last.scaled(r.Entries) {
		s.last = r
	}
}

// Knows reports whether any run has been observed.
func (s *Sizer) Knows() bool { return s.last.Entries > 0 }

func order(a, b Run) (few, many Run) {
	if a.Entries > b.Entries {
		return b, a
	}
	return a, b
}

func (r Run) scaled(entries int64) time.Duration {
	return time.Duration(float64(r.Took) * float64(entries) / float64(r.Entries))
}

// Want returns how many entries the next run should have, in a file of so many, to end within the interval.
// It scales the last run as if all its time had gone on entries, so a start makes it err short. Where
// starts would take more than half the time, runs are longer than the interval.
func (s *Sizer) Want(interval time.Duration, entries int64) int64 {
	if s.last.Entries == 0 {
		return max(entries/probeShare, 1)
	}
	aim := max(interval-interval/10, 2*s.start)
	want := float64(s.last.Entries) * float64(aim) / float64(s.last.Took)
	if s.last.Took > interval && s.start == 0 && s.last == s.least {
		want = min(want, float64(s.last.Entries/2)) // different enough to show the start
	}
	return int64(min(max(want, 1), rootfile.MaxEntries))
}

// WantEarly bounds the next run of a task whose results are watched as they come, and that began here so long ago.
// Runs last a second at first and then a third of that time, unless their start or their outputs would cost much.
func (s *Sizer) WantEarly(age time.Duration) int64 {
	const startShare, perByte = 50, 4 * time.Microsecond
	if !s.Knows() {
		return rootfile.MaxEntries
	}
	aim := max(time.Second, age/3, startShare*s.start, perByte*time.Duration(min(s.least.Output, s.last.Output)))
	want := float64(s.last.Entries) * float64(aim) / float64(s.last.Took)
	if !s.told { // its time may be all start
		want = max(want, 3*float64(s.last.Entries))
	}
	return int64(min(max(want, 1), rootfile.MaxEntries))
}

// WarmUp is what starting a program that stays up has cost.
func (s *Sizer) WarmUp() time.Duration {
	if !s.Knows() || s.last.Warming {
		return s.warming.Took
	}
	return max(s.warming.Took-s.last.scaled(s.warming.Entries), 0)
}

// Start is what a run costs however few its entries, if that is known.
func (s *Sizer) Start() (time.Duration, bool) { return s.start, s.told }
