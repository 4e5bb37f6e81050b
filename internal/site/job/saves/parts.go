package saves

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
)

// partsAtOnce is how many parts a merge fetches at a time.
const partsAtOnce = 16

// A PartLoader unpacks one of the parts that a merge's binding lists into dir. It fails with
// checkpoint.ErrLost if the piece must run again, and with checkpoint.ErrOutOfReach if another pilot is to try.
// Its wait for servers that are away counts from began.
type PartLoader func(ctx context.Context, merge *api.Binding, part *api.Part, dir string, began time.Time) (*parcel.Manifest, error)

// Gather returns the progress of all the pieces that a merge lists, which is as if one attempt had run every step, and adds to the logs what they printed.
func Gather(ctx context.Context, merge *api.Binding, load PartLoader, spool *outputs.Spool, stdout, stderr *outputs.Log) (all Progress, _ error) {
	parts, began := merge.GetPiece().GetParts(), time.Now()
	loaded := make([]*Save, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for i, part := range parts {
		group.Go(func() (err error) {
			loaded[i], err = loadPart(ctx, merge, load, spool, part, began)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return all, err
	}
	var lost fault.LostParts
	for i, s := range loaded {
		if s == nil {
			lost = append(lost, parts[i].GetPiece())
		}
	}
	if lost != nil {
		return all, fault.OfGrid(lost)
	}
	for _, s := range loaded {
		if s.First != all.Next() {
			return all, fmt.Errorf("after the steps up to %d comes a part that starts at %d", all.Next(), s.First)
		}
		for i := range s.Done { // from now on they count from the start of the job's logs
			s.Done[i].Printed[0] += stdout.Mark().Written
			s.Done[i].Printed[1] += stderr.Mark().Written
		}
		all.Done, all.Resumed = append(all.Done, s.Done...), all.Resumed || s.Resumed
		all.Unvetted, all.Untraced = all.Unvetted || s.Unvetted, all.Untraced || s.Untraced
		if err := s.AppendLogs(stdout, stderr); err != nil {
			return all, err
		}
	}
	if all.Next() != int(merge.GetPiece().GetSteps()) {
		return all, fmt.Errorf("the parts cover %d steps of %d", all.Next(), int(merge.GetPiece().GetSteps()))
	}
	return all, nil
}

// loadPart returns nil for a part that is lost, or does not hold the steps that the log has it down for.
func loadPart(ctx context.Context, merge *api.Binding, load PartLoader, spool *outputs.Spool, part *api.Part, began time.Time) (*Save, error) {
	dir, err := spool.NewPath()
	if err != nil {
		return nil, err
	}
	manifest, err := load(ctx, merge, part, dir, began)
	if errors.Is(err, checkpoint.ErrLost) {
		return nil, nil //nolint:nilnil // see above
	} else if errors.Is(err, checkpoint.ErrOutOfReach) {
		return nil, fault.OfGrid(err)
	} else if err != nil {
		return nil, err
	}
	s, err := Read(manifest, dir)
	if err != nil || s.First != int(part.GetPiece()) || s.Next() != int(part.GetEndStep()) {
		return nil, err
	}
	return s, nil
}
