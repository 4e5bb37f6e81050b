package forecast

// Outputs is what a task's jobs have shown of their outputs' size.
type Outputs struct {
	jobs, pieces mean
}

// Learn takes the size of a whole job's output.
func (o *Outputs) Learn(bytes int64) { o.jobs.add(float64(bytes), 1) }

// LearnPiece takes the size of the outputs of some share of a job's steps.
func (o *Outputs) LearnPiece(bytes int64, share float64) {
	o.pieces.add(float64(bytes)/max(share, 1e-6), 1)
}

// Size is what a whole job is expected to write, or 0 if nothing is known. Pieces count only until a job has
// finished, since a merge may add histograms up as well as join files.
func (o *Outputs) Size() float64 { return o.jobs.or(o.pieces.or(0)) }

// Known reports whether a whole job has finished.
func (o *Outputs) Known() bool { return o.jobs.n > 0 }
