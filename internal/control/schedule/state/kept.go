package state

import (
	"iter"
	"math"
	"slices"
)

// A pilot keeps the inputs of its last jobs, and says only how many bytes it has room for. The leader works out the rest from what it has
// bound there. If that is wrong, or a new leader knows nothing, a job fetches its inputs as any other does.

// A kept is the inputs of a job that a pilot has been given while others waited to read the same.
type kept struct {
	inputs    []Input
	low, high uint64 // their files' ids lie between these
	columns   *Selection
	copied    bool  // they are whole copies, which serve only jobs that get such
	after     int64 // so many bytes were sent to the pilot before them
}

// compared is how many of a pilot's jobs, a job's inputs and a file's readers are looked at.
const compared = 16

// Remember notes that j, which has yet to leave the window, is bound to p.
func (s *Grid) Remember(p *Pilot, j *Job) {
	if p.Machine.Keeps == 0 || j.Wants == 0 {
		return
	}
	low, high := idRange(j.compared())
	k, spared := kept{slices.Clone(j.compared()), low, high, j.Columns, !s.streamsOn(j, p), p.sent}, s.Spared(p, j)
	j.Shared = slices.ContainsFunc(k.inputs, func(in Input) bool { return len(in.File.Readers) > 1 })
	if k.copied {
		p.sent += int64((1 - spared) * float64(j.Bytes))
	} else if j.Shared {
		p.sent += int64((1 - spared) * float64(j.Wants))
	}
	if j.Shared {
		p.kept = append(p.kept, k)
	}
	p.kept = slices.DeleteFunc(p.kept, func(k kept) bool {
		return p.sent-k.after > p.Machine.Keeps || !slices.ContainsFunc(k.inputs, func(in Input) bool { return len(in.File.Readers) > 0 })
	})
	p.kept = slices.Delete(p.kept, 0, max(len(p.kept)-compared, 0))
}

func (j *Job) compared() []Input { return j.Inputs[:min(len(j.Inputs), compared)] }

func idRange(inputs []Input) (low, high uint64) {
	low = math.MaxUint64
	for _, in := range inputs {
		low, high = min(low, in.File.ID), max(high, in.File.ID)
	}
	return low, high
}

func (s *Grid) streamsOn(j *Job, p *Pilot) bool {
	return j.Task.Streams && (j.Task.StreamsOn == "" || slices.Contains(p.Machine.Tags, j.Task.StreamsOn))
}

// Spared is the part of what j reads that p is thought to have.
func (s *Grid) Spared(p *Pilot, j *Job) float64 {
	var most [compared]float64
	inputs, copied := j.compared(), !s.streamsOn(j, p)
	low, high := idRange(inputs)
	for i := range p.kept {
		k := &p.kept[i]
		if k.copied != copied || k.high < low || high < k.low {
			continue
		}
		covers := k.covers(j.Columns)
		for at, in := range inputs {
			if covers > most[at] && slices.ContainsFunc(k.inputs, func(o Input) bool { return o.File == in.File }) {
				most[at] = covers
			}
		}
	}
	var had, all float64
	for at, in := range inputs {
		had, all = had+most[at]*float64(in.File.Size), all+float64(in.File.Size)
	}
	return had / max(all, 1)
}

// covers is the part of a selection of one of its files that k has. Streams whose columns are unknown are taken to read the same.
func (k *kept) covers(s *Selection) float64 {
	switch {
	case k.copied || k.columns == nil:
		return 1
	case s == nil:
		return k.columns.Share
	}
	return max(1-s.names.beyond(k.columns.names), 0)
}

// Rereaders yields waiting jobs that read some of what p is thought to have, its newest inputs first. One may come several times.
func (p *Pilot) Rereaders() iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for _, k := range slices.Backward(p.kept) {
			for i := 0; i < len(k.inputs); i += max(len(k.inputs)-1, 1) { // the first and the last
				readers := k.inputs[i].File.Readers
				for _, rd := range readers[:min(len(readers), compared)] {
					if !yield(rd.Job) {
						return
					}
				}
			}
		}
	}
}
