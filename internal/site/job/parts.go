package job

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
)

// partsAtOnce is how many parts a merge fetches at a time.
const partsAtOnce = 16

// A PartLoader unpacks one of the parts that a merge's binding lists into dir. It fails with
// checkpoint.ErrLost if the piece must run again, and with checkpoint.ErrOutOfReach if another pilot is to try.
// Its wait for servers that are away counts from began.
type PartLoader func(ctx context.Context, merge *api.Binding, part *api.Part, dir string, began time.Time) (*parcel.Manifest, error)

// leavesPart reports whether the attempt runs only some of the job's steps.
func (a *Attempt) leavesPart() bool {
	_, trimmed := a.span.limit()
	return trimmed || a.b.GetPiece() != nil && !a.plan.gathers()
}

// parcelShare is how much of a parcel's list of files these take.
func parcelShare(outputs []file) (share float64) {
	const perName = 100 // bytes, besides the name
	for _, f := range outputs {
		share += max(1.0/parcel.MaxFiles, float64(len(f.name)+perName)/parcel.MaxManifest)
	}
	return share
}

// fitPart follows a step. A part is one parcel, though a whole job may merge any number of files. So a piece that has
// half filled one gives up its other steps, and a whole job keeps all of them from being given up.
func (a *Attempt) fitPart(outputs []file) {
	if a.filled += parcelShare(outputs); a.filled < 0.5 || !a.plan.merges() || a.plan.gathers() {
		return
	}
	if a.leavesPart() {
		a.span.trim(a.next())
	} else {
		a.span.claim(a.plan.steps())
	}
}

// giveBack reports whether a step's outputs would overfill the piece's part. The piece then ends before that step.
func (a *Attempt) giveBack(outputs []file) bool {
	const most = 0.99 // the rest is for the logs and the note
	if len(a.done) == 0 || a.filled+parcelShare(outputs) < most || !a.plan.merges() || !a.leavesPart() {
		return false
	}
	last := a.done[len(a.done)-1]
	if last.Printed[0] == unknown {
		return false
	}
	a.stdout.truncate(last.Printed[0])
	a.stderr.truncate(last.Printed[1])
	a.ran = last.Ran
	a.setState(nil)
	a.span.retract()
	return true
}

// packPart makes the part of a piece whose steps are all done, and describes it in the report.
func (a *Attempt) packPart(report *api.Report) (*parcel.Parcel, error) {
	var outputs []file
	if !a.plan.merges() { // or else only the result counts
		for _, done := range a.done {
			outputs = append(outputs, done.outputs...)
		}
	}
	p, err := a.packWith(outputs, func() (*parcel.Parcel, error) { return a.snapshot().parcel(nil) })
	if err != nil {
		return nil, err
	}
	report.Outcome = api.Outcome_OUTCOME_PIECE_DONE
	report.Part = &api.Part{
		Piece: uint32(a.first), EndStep: uint32(a.next()), Attempt: a.b.GetId().GetAttempt(),
		Hash: p.Hash[:], Size: p.Size, RanS: a.ran.Seconds(),
	}
	return p, nil
}

// gatherParts takes up all the pieces' progress, which is then as if this attempt had run every step.
func (a *Attempt) gatherParts(ctx context.Context) error {
	parts, began := a.b.GetPiece().GetParts(), time.Now()
	saves := make([]*save, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for i, part := range parts {
		group.Go(func() (err error) {
			saves[i], err = a.loadPart(ctx, part, began)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var lost lostParts
	for i, s := range saves {
		if s == nil {
			lost = append(lost, parts[i].GetPiece())
		}
	}
	if lost != nil {
		return ofGrid(lost)
	}
	a.first = 0
	for _, s := range saves {
		if s.first != a.next() {
			return fmt.Errorf("after the steps up to %d comes a part that starts at %d", a.next(), s.first)
		}
		a.done = append(a.done, s.done...)
		if err := s.appendLogs(a.stdout, a.stderr); err != nil {
			return err
		}
	}
	if a.next() != a.plan.steps() {
		return fmt.Errorf("the parts cover %d steps of %d", a.next(), a.plan.steps())
	}
	return nil
}

// loadPart returns nil for a part that is lost, or does not hold the steps that the log has it down for.
func (a *Attempt) loadPart(ctx context.Context, part *api.Part, began time.Time) (*save, error) {
	dir, err := a.spool.newPath()
	if err != nil {
		return nil, err
	}
	manifest, err := a.runner.cfg.LoadPart(ctx, a.b, part, dir, began)
	if errors.Is(err, checkpoint.ErrLost) {
		return nil, nil //nolint:nilnil // see above
	} else if errors.Is(err, checkpoint.ErrOutOfReach) {
		return nil, ofGrid(err)
	} else if err != nil {
		return nil, err
	}
	s, err := readSave(manifest, dir)
	if err != nil || s.first != int(part.GetPiece()) || s.next() != int(part.GetEndStep()) {
		return nil, err
	}
	return s, nil
}
