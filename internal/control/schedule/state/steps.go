package state

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// Steps is the part of a job that a unit is. Its first step is in its id.
type Steps struct {
	Next    uint32 // the first that is not saved; the unit's inputs and share are of those from here
	End     uint32
	All     uint32  // of the whole job
	CutFrom uint32  // the first at which it may be cut
	Untold  bool    // as in spec.Job
	Sparse  bool    // as in spec.Job
	Share   float32 // of the whole job's run time
	Room    int64   // the part of its disk that is for its inputs
}

// MaxCuts bounds the cuts of a job that are between inputs, and those that are not. Together they are within api.MaxPieces.
const MaxCuts = 127

// Divisible reports whether j may be cut.
func (j *Job) Divisible() bool { return j.CutFrom < j.End }

// ManyInputs reports whether j has too many to go through for each of them.
func (j *Job) ManyInputs() bool { return len(j.Inputs) > 128 }

// Copies reports whether all of j's steps are reused. It is then not worth cutting, and tells nothing of how long others take.
func (j *Job) Copies() bool { return j.Sparse && len(j.Inputs) == 0 }

// Merge reports whether j joins the parts of a job's pieces.
func (j *Job) Merge() bool { return j.All > 0 && j.ID.Piece == j.All }

// Overlap is the bytes of an input that the steps from first up to end read.
func (in Input) Overlap(first, end uint32) float64 {
	first, end = max(first, in.First), min(end, in.End)
	if first >= end {
		return 0
	}
	return float64(in.File.Size+1) * float64(end-first) / float64(in.End-in.First)
}

// BytesOf is what the steps from first up to end read, or their number if there are no inputs.
func (j *Job) BytesOf(first, end uint32) (bytes float64) {
	if len(j.Inputs) == 0 {
		return float64(end - first)
	}
	return overlap(j.Inputs, first, end)
}

func overlap(inputs []Input, first, end uint32) (bytes float64) {
	for _, in := range inputs {
		bytes += in.Overlap(first, end)
	}
	return bytes
}

// byStep yields the runs of inputs that the same steps read.
func byStep(inputs []Input) iter.Seq[[]Input] {
	return func(yield func([]Input) bool) {
		for from, to := 0, 1; from < len(inputs); to++ {
			if to < len(inputs) && inputs[to].End == inputs[from].End {
				continue
			}
			if !yield(inputs[from:to]) {
				return
			}
			from = to
		}
	}
}

// Part is the share of j's run time that the steps from first up to end are expected to take.
func (j *Job) Part(first, end uint32) float64 {
	part := j.BytesOf(first, end) / max(j.BytesOf(j.Next, j.End), 1e-9)
	if j.Sparse && first < end { // reused steps read nothing, yet take some time, and callers divide by it
		return max(part, 1e-6)
	}
	return part
}

// apart divides j's inputs into those of only some of the job's steps, which are in step order, and those after them that every step reads.
func (j *Job) apart() (own, common []Input) {
	n := len(j.Inputs)
	if n == 0 || j.Inputs[0].End-j.Inputs[0].First >= j.All {
		return j.Inputs, nil
	}
	for j.Inputs[n-1].End-j.Inputs[n-1].First >= j.All {
		n--
	}
	return j.Inputs[:n], j.Inputs[n:]
}

// LongestStep is the share of j's run time that the longest of its steps is expected to take.
func (j *Job) LongestStep() float64 {
	own, common := j.apart()
	if n := len(own); n == 0 || !j.Sparse && own[0].End == own[n-1].End { // all its steps are alike
		return 1 / float64(max(j.End-j.Next, 1))
	}
	var most float64
	for group := range byStep(own) {
		first := max(group[0].First, j.Next)
		most = max(most, overlap(group, first, first+1))
	}
	most += overlap(common, j.Next, j.Next+1)
	return most / max(j.BytesOf(j.Next, j.End), 1e-9)
}

// Stride is the distance between the cuts within an input.
func (j *Job) Stride() uint32 { return (j.All + MaxCuts - 1) / MaxCuts }

// CutAfter returns where to end a piece that begins at first, so that it is about a part of j. It has at least one step that is not saved.
func (j *Job) CutAfter(first uint32, part float64) uint32 {
	first = max(first, j.Next)
	want, stride := part*j.BytesOf(j.Next, j.End), j.Stride()
	at := first + uint32(min(math.Round(want), float64(j.End)))
	own, common := j.apart()
	switch n := len(own); {
	case n > 0 && !j.Sparse && own[0].End == own[n-1].End: // all its steps are alike
		at = first + uint32(math.Round(min(part, 1)*float64(j.End-j.Next)))
	case n > 0:
		at = j.End
		perStep := overlap(common, 0, 1)
		for group := range byStep(own) {
			in := group[0]
			from := max(first, in.First)
			bytes := overlap(group, first, j.End) + perStep*float64(max(min(in.End, j.End), from)-from)
			if want < bytes {
				at = from + uint32(math.Round(want/bytes*float64(min(in.End, j.End)-from)))
				break
			}
			want -= bytes
		}
	}
	at = max(at-min(at, stride/2), first+1, j.CutFrom)
	if j.Sparse {
		return j.cutSparse(own, first, at)
	}
	return min((at+stride-1)/stride*stride, j.End)
}

// cutSparse moves a cut so that there is work on both sides of it, and so that it divides no input whose steps are reused.
func (j *Job) cutSparse(own []Input, first, at uint32) uint32 {
	after := func(step uint32) int { return slices.IndexFunc(own, func(in Input) bool { return in.End > step }) }
	i, stride := after(first), j.Stride()
	if i < 0 {
		return j.End
	}
	at = (max(at, own[i].First+1) + stride - 1) / stride * stride
	if i = after(at); i < 0 {
		return j.End
	}
	return min(max(at, own[i].First), j.End)
}

// HeldRun returns the first run of j's steps that r holds the inputs of, and that may be cut out. It is empty if there is none.
func (j *Job) HeldRun(r *Region) (first, end uint32) {
	stride := j.Stride()
	own, common := j.apart()
	for _, in := range common {
		if !in.File.HeldIn(r, j.Columns) {
			return 0, 0
		}
	}
	for at := 0; at < len(own); at++ {
		from := at
		for at < len(own) && own[at].File.HeldIn(r, j.Columns) {
			at++
		}
		if at == from {
			continue
		}
		first, end = j.ID.Piece, j.End
		if from > 0 {
			before := own[from-1]
			first = max(before.End, j.CutFrom)
			if before.End-before.First < stride {
				first = (first + stride - 1) / stride * stride
			}
		}
		if at < len(own) {
			after := own[at]
			end = after.First
			if after.End-after.First < stride {
				end = end / stride * stride
			}
		}
		if first < end && end >= j.CutFrom {
			return first, end
		}
	}
	return 0, 0
}

// Piece describes the steps from first up to end of j, as a unit of their own.
func (j *Job) Piece(first, end uint32) spec.Job {
	part := j.Part(max(first, j.Next), end)
	unit := spec.Job{
		ID: j.ID, Estimate: j.Features.Estimate, Saves: j.Saves, Avoid: j.Avoid, Outgrew: j.Outgrew, Missed: j.Missed, AvoidsUntil: j.AvoidsUntil,
		Needs: spec.Needs{Resources: j.Need.WithDisk(j.Need.Disk - j.Room), Tags: j.Class.Tags},
		End:   end, Steps: j.All, Next: max(first, j.Next), CutFrom: max(first+1, j.CutFrom), Share: float64(j.Share) * part,
		Interrupted: int(j.Earlier), Preempted: int(j.Preempted), Sparse: j.Sparse, Starved: j.Starved, ReturnLeases: j.ReturnLeases,
	}
	unit.ID.Piece = first
	if first == j.ID.Piece && j.Resume != nil {
		unit.Resume, unit.Image = j.Resume.Name, j.Image
	}
	var bytes int64
	for _, in := range j.Inputs {
		if in.First < end && in.End > first {
			unit.Inputs = append(unit.Inputs, spec.Input{File: in.File.ID, Size: in.File.Size, First: in.First, End: in.End})
			bytes += in.File.Size
		}
	}
	unit.Room = min(j.Room, max(int64(float64(j.Room)*float64(bytes)/float64(max(j.Bytes, 1))), bytes))
	unit.Needs.Disk += unit.Room
	return unit
}

// Shortest is the least run time that is worth starting a piece of j for. Someone may be waiting for a small task, and
// its length may be a mere guess, so that goes by the job.
func (s *Grid) Shortest(j *Job) float64 {
	least := max(float64(j.Whole)*forecast.LeastPart, s.Weights.Shortest*s.Start)
	if j.Task.Small() {
		return least
	}
	return max(least, min(s.Length/16, s.Config.Lease))
}

// ExpectedBytes is the part of its inputs that j's own steps are for.
func (j *Job) ExpectedBytes() float64 {
	if j.All <= 1 || len(j.Inputs) == 0 {
		return float64(j.Bytes)
	}
	return j.BytesOf(j.Next, j.End)
}

// Bulky reports whether the outputs of j's steps are so large that those of all the slots would take over half of the links.
// Its pieces should then run in one region.
func (s *Grid) Bulky(j *Job) bool { return cmp.Or(j.Task.Parts, s.Parts)*s.Capacity > s.rate/2 }

// OfCutJob reports whether j is a piece of a job, or its merge.
func (j *Job) OfCutJob() bool { return j.ID.Piece > 0 || j.End < j.All }
