package staging

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A tally is a file's value to one region, while its readers are being added up. Each counts its gain for each byte that it lacks.
type tally struct {
	whole, sparse float64    // of readers that need all of it, and of those that could do with some unknown part
	sparseShare   float64    // how many times the latter would fetch it
	claims        []claim    // of those that read known columns
	scale         float64    // of all those
	want          state.Want // room for that of its choice, which lasts until the next
}

type claim struct {
	columns *state.Selection
	value   float64
}

// add counts a reader that would fetch a ratio of what it lacks, and that stands for so many.
func (t *tally) add(columns *state.Selection, value, ratio float64, readers int) {
	switch at := slices.IndexFunc(t.claims, func(c claim) bool { return columns != nil && c.columns.ID == columns.ID }); {
	case at >= 0:
		t.claims[at].value += value
	case columns != nil:
		t.claims = append(t.claims, claim{columns, value})
	case ratio < 1:
		t.sparse, t.sparseShare = t.sparse+value, t.sparseShare+ratio*float64(readers)
	default:
		t.whole += value
	}
}

func (t *tally) empty() bool { return t.whole+t.sparse == 0 && len(t.claims) == 0 }

// A choice is an order that a link might take.
type choice struct {
	state.Candidate
	want  state.Want
	bytes int64
}

// choose returns the order that gains most for each byte: the whole file, or the columns of the first few claims, which share blocks.
// The others' can be ordered afterwards for no more bytes.
func (t *tally) choose(f *state.File, r *state.Region) choice {
	best := choice{Candidate: state.Candidate{File: f}, bytes: f.Size}
	all := t.whole > 0 || t.sparseShare > 2
	if all {
		best.Value = (t.whole + t.sparse) * t.scale
	}
	if len(t.claims) == 0 {
		return best
	}
	held := f.In(r)
	if c := t.claims[0]; len(t.claims) == 1 && !all && !held.Covers(c.columns) { // as most are, so it is worth sparing the sketches
		t.want, best.bytes = append(t.want[:0], c.columns), held.Lack(f, c.columns)
		best.want, best.Value = t.want, c.value*t.scale*float64(best.bytes)/float64(best.bytes)
		return best
	}
	slices.SortStableFunc(t.claims, func(a, b claim) int { return cmp.Compare(b.value, a.value) })
	next, some, goal, gain := choice{Candidate: best.Candidate, want: t.want[:0]}, choice{}, held.Grow(f), 0.0
	for _, c := range t.claims {
		if held.Covers(c.columns) {
			continue
		}
		gain += c.value * t.scale * float64(held.Lack(f, c.columns))
		next.want, next.bytes = append(next.want, c.columns), next.bytes+goal.Add(c.columns)
		if next.Value = gain / float64(next.bytes); next.Value > some.Value {
			some = next
		}
	}
	t.want = next.want
	if best.Value += gain / float64(held.Lack(f, nil)); all && best.Value >= some.Value {
		return best
	}
	return some
}
