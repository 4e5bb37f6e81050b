package job

import (
	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// leavesPart reports whether the attempt runs only some of the job's steps.
func (a *Attempt) leavesPart() bool {
	_, trimmed := a.span.Limit()
	return trimmed || a.b.GetPiece() != nil && !a.plan.Gathers()
}

// fullParcel is the share of a parcel's list that outputs may take. The rest is for the logs and the note.
const fullParcel = 0.99

// parcelShare is how much of a parcel's list of files these take.
func parcelShare(files []outputs.File) (share float64) {
	const perName = 100 // bytes, besides the name
	for _, f := range files {
		share += max(1.0/parcel.MaxFiles, float64(len(f.Name)+perName)/parcel.MaxManifest)
	}
	return share
}

// fitPart follows a step. A part is one parcel, though a whole job may merge any number of files. So a piece that has
// half filled one gives up its other steps, and a whole job keeps all of them from being given up.
func (a *Attempt) fitPart(files []outputs.File) {
	if a.filled += parcelShare(files); a.filled < 0.5 || !a.plan.Merges() || a.plan.Gathers() {
		return
	}
	if a.leavesPart() {
		a.span.Trim(a.progress.Next())
	} else {
		a.span.Claim(a.plan.Steps())
	}
}

// giveBack reports whether a step's outputs would overfill the piece's part. The piece then ends before that step.
func (a *Attempt) giveBack(files []outputs.File) bool {
	if len(a.progress.Done) == 0 || a.filled+parcelShare(files) < fullParcel || !a.plan.Merges() || !a.leavesPart() {
		return false
	}
	last := a.progress.Done[len(a.progress.Done)-1]
	if last.Printed[0] == saves.Unknown {
		return false
	}
	a.stdout.Truncate(last.Printed[0])
	a.stderr.Truncate(last.Printed[1])
	a.progress.Ran = last.Ran
	a.progress.SetState(nil)
	a.span.Retract()
	return true
}

// packPart makes the part of a piece whose steps are all done, and describes it in the report.
func (a *Attempt) packPart(report *api.Report) (*parcel.Parcel, error) {
	var files []outputs.File
	if !a.plan.Merges() { // or else only the result counts
		for _, done := range a.progress.Done {
			files = append(files, done.Outputs...)
		}
	}
	p, err := a.packWith(files, func() (*parcel.Parcel, error) { return a.snapshot().Parcel(nil) })
	if err != nil {
		return nil, err
	}
	report.Outcome = api.Outcome_OUTCOME_PIECE_DONE
	report.Part = &api.Part{
		Piece: uint32(a.progress.First), EndStep: uint32(a.progress.Next()), Attempt: a.b.GetId().GetAttempt(),
		Hash: p.Hash[:], Size: p.Size, RanS: a.progress.Ran.Seconds(),
	}
	return p, nil
}
