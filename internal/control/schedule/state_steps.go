package schedule

import "math"

// steps is the part of a job that a unit is. Its first step is in its id.
type steps struct {
	next    uint32 // the first that is not saved; the unit's inputs and share are of those from here
	end     uint32
	all     uint32  // of the whole job
	cutFrom uint32  // the first at which it may be cut
	share   float32 // of the whole job's run time
	room    int64   // the part of its disk that is for its inputs
}

// maxCuts bounds the cuts of a job that are between inputs, and those that are not. Together they are within api.MaxPieces.
const maxCuts = 127

// divisible reports whether j may be cut.
func (j *job) divisible() bool { return j.cutFrom < j.end }

// merge reports whether j joins the parts of a job's pieces.
func (j *job) merge() bool { return j.all > 0 && j.id.Piece == j.all }

// overlap is the bytes of an input that the steps from first up to end read.
func (in input) overlap(first, end uint32) float64 {
	first, end = max(first, in.first), min(end, in.end)
	if first >= end {
		return 0
	}
	return float64(in.file.size+1) * float64(end-first) / float64(in.end-in.first)
}

// bytesOf is what the steps from first up to end read, or their number if there are no inputs.
func (j *job) bytesOf(first, end uint32) (bytes float64) {
	if len(j.inputs) == 0 {
		return float64(end - first)
	}
	for _, in := range j.inputs {
		bytes += in.overlap(first, end)
	}
	return bytes
}

// part is the share of j's run time that the steps from first up to end are expected to take.
func (j *job) part(first, end uint32) float64 {
	return j.bytesOf(first, end) / max(j.bytesOf(j.next, j.end), 1e-9)
}

// stride is the distance between the cuts within an input.
func (j *job) stride() uint32 { return (j.all + maxCuts - 1) / maxCuts }

// cutAfter returns where to end a piece that begins at first, so that it is about a part of j. It has at least one step that is not saved.
func (j *job) cutAfter(first uint32, part float64) uint32 {
	first = max(first, j.next)
	want, stride := part*j.bytesOf(j.next, j.end), j.stride()
	at := first + uint32(min(math.Round(want), float64(j.end)))
	switch n := len(j.inputs); {
	case n > 0 && j.inputs[0].end == j.inputs[n-1].end: // all its steps are alike
		at = first + uint32(math.Round(min(part, 1)*float64(j.end-j.next)))
	case n > 0:
		at = j.end
		for _, in := range j.inputs {
			bytes, from := in.overlap(first, j.end), max(first, in.first)
			if want < bytes {
				at = from + uint32(math.Round(want/bytes*float64(min(in.end, j.end)-from)))
				break
			}
			want -= bytes
		}
	}
	at = max(at-min(at, stride/2), first+1, j.cutFrom)
	return min((at+stride-1)/stride*stride, j.end)
}

// heldRun returns the first run of j's steps that r holds the inputs of, and that may be cut out. It is empty if there is none.
func (j *job) heldRun(r *region) (first, end uint32) {
	stride := j.stride()
	for at := 0; at < len(j.inputs); at++ {
		from := at
		for at < len(j.inputs) && j.inputs[at].file.heldIn(r) {
			at++
		}
		if at == from {
			continue
		}
		first, end = j.id.Piece, j.end
		if from > 0 {
			before := j.inputs[from-1]
			first = max(before.end, j.cutFrom)
			if before.end-before.first < stride {
				first = (first + stride - 1) / stride * stride
			}
		}
		if at < len(j.inputs) {
			after := j.inputs[at]
			end = after.first
			if after.end-after.first < stride {
				end = end / stride * stride
			}
		}
		if first < end && end >= j.cutFrom {
			return first, end
		}
	}
	return 0, 0
}

// piece describes the steps from first up to end of j, as a unit of their own.
func (j *job) piece(first, end uint32) Job {
	part := j.part(max(first, j.next), end)
	unit := Job{
		ID: j.id, Estimate: j.features.Estimate, Saves: j.saves, Avoid: j.avoid,
		Needs: Needs{Cores: j.need.cores, Memory: j.need.memory, Disk: j.need.disk - j.room, Tags: j.class.tags},
		End:   end, Steps: j.all, Next: max(first, j.next), CutFrom: max(first+1, j.cutFrom), Share: float64(j.share) * part,
		Interrupted: int(j.earlier), Preempted: int(j.preempted),
	}
	unit.ID.Piece = first
	if first == j.id.Piece && j.resume != nil {
		unit.Resume = j.resume.name
	}
	var bytes int64
	for _, in := range j.inputs {
		if in.first < end && in.end > first {
			unit.Inputs = append(unit.Inputs, Input{File: in.file.id, Size: in.file.size, First: in.first, End: in.end})
			bytes += in.file.size
		}
	}
	unit.Room = min(j.room, max(int64(float64(j.room)*float64(bytes)/float64(max(j.bytes, 1))), bytes))
	unit.Needs.Disk += unit.Room
	return unit
}

// shortest is the least run time that is worth starting a piece of j for. Someone may be waiting for a small task, and
// its length may be a mere guess, so that goes by the job.
func (s *grid) shortest(j *job) float64 {
	if j.task.small() && j.task.runTimes.Finished < int(j.task.Jobs) || j.task.Jobs == 1 {
		return float64(j.whole) / 64
	}
	return max(min(s.length/16, s.cfg.Lease), s.w.Shortest*s.start, float64(j.whole)/64)
}

// expectedBytes is the part of its inputs that j's own steps are for.
func (j *job) expectedBytes() float64 {
	if j.all <= 1 || len(j.inputs) == 0 {
		return float64(j.bytes)
	}
	return j.bytesOf(j.next, j.end)
}
