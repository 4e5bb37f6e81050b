package pilot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/site/job"
)

func didItsWork(report *api.Report) bool {
	return report.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED || report.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE
}

// store uploads an attempt's result and notes that in its report. While the stores are away
// or full, outputs are held for as long as a job may wait; a failure's logs only for a lease.
func (p *Pilot) store(ctx context.Context, b *api.Binding, report *api.Report, result *storeclient.Letter) {
	succeeded, whole := didItsWork(report), report.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	ctx, cancel := p.notice.forJobs().Before(ctx, 0.1)
	defer cancel(nil)
	if report.GetPart() != nil && !b.GetPiece().GetToStores() && p.cachePart(ctx, b, report.GetPart(), result) {
		return
	}
	hold := p.leastHold()
	if succeeded {
		hold = p.longestHold()
	}
	defer time.AfterFunc(hold, func() { cancel(errors.New("no two stores took its outputs within the grid's max_wait")) }).Stop()
	defer p.health.callStores(b.GetId())()
	result.ToCentre = report.GetPart() != nil && b.GetPiece().GetToStores() || p.health.toCentre.Load()
	parked := make(chan *api.Parked, 1)
	parking := time.AfterFunc(p.uplink.lease()/60, func() {
		defer close(parked)
		if !whole {
			return
		}
		if where := p.park(ctx, b, result); where != nil {
			parked <- where
			cancel(nil)
		}
	})
	stored, err := result.Put(ctx, b.GetOutputCapability(), api.AttemptObject(b.GetId()), func(broke bool) { p.health.noteTry(b.GetId(), broke) })
	stopped := context.Cause(ctx)
	if cancel(nil); !parking.Stop() {
		report.Parked = <-parked
	}
	switch {
	case err == nil:
		report.Stored, report.Parked = stored, nil
	case !succeeded, report.GetParked() != nil:
	case stopped != nil:
		explained(report, job.GridFault(stopped))
	case errors.Is(err, storeclient.ErrTooLarge):
		explained(report, job.GridFault(err)).Outcome = api.Outcome_OUTCOME_FAILED
	default:
		explained(report, job.GridFault(fmt.Errorf("store the outputs: %w", err)))
	}
}

// awaitStores returns once a store answers, a job has waited for as long as it may, or a context ends.
// Meanwhile the attempt counts as stuck, so that it can move on without having been run.
func (p *Pilot) awaitStores(ctx, notice context.Context, id *api.AttemptID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(notice, cancel)()
	defer time.AfterFunc(p.longestHold(), cancel).Stop()
	defer p.health.callStores(id)()
	for !p.storeAnswers(ctx) {
		if !pause(ctx, p.uplink.lease()/looksPerLease) {
			return
		}
	}
}

// leastHold is how long anything is held for the stores.
func (p *Pilot) leastHold() time.Duration { return max(p.uplink.lease(), 10*time.Second) }

func (p *Pilot) longestHold() time.Duration {
	return max(p.leastHold(), api.Duration(p.uplink.directory().GetLayout().GetSettings().GetMaxWaitS()))
}

// cachePart puts a piece's part on the caches of its job's home, where the merge will run, or else on the pilot's own.
// After a notice the link gets only half of the time. It reports whether any took it, and notes which.
func (p *Pilot) cachePart(ctx context.Context, b *api.Binding, part *api.Part, result *storeclient.Letter) bool {
	put := func(ctx context.Context, region string, caches []*api.Node) bool {
		err := p.checkpoints.PutPart(ctx, b.GetCheckpointCapability(), b.GetId(), region, caches, result.Parcel)
		if err != nil {
			p.log.Info("a region's caches did not take a piece's outputs", "region", region, "error", err)
			return false
		}
		part.Region = region
		return true
	}
	if home := b.GetPiece().GetHome(); home != "" && home != p.uplink.region {
		crossing, cancel := p.notice.forJobs().Before(ctx, 0.5)
		defer cancel(nil)
		if result.Abroad(crossing, func() bool { return put(crossing, home, b.GetPiece().GetCaches()[home].GetNodes()) }) {
			return true
		}
	}
	return put(ctx, p.uplink.region, p.uplink.directory().Servers(api.Role_ROLE_CACHE, p.uplink.region))
}

// loadPart is a job.PartLoader.
func (p *Pilot) loadPart(ctx context.Context, merge *api.Binding, part *api.Part, dir string, began time.Time) (*parcel.Manifest, error) {
	id, piece := merge.GetId(), merge.GetPiece()
	if region := part.GetRegion(); region != "" {
		return p.checkpoints.LoadPart(ctx, merge.GetCheckpointCapability(), id, part, piece.GetCaches()[region].GetNodes(), dir, began)
	}
	object := api.AttemptObject(&api.AttemptID{Task: id.GetTask(), Job: id.GetJob(), Piece: part.GetPiece(), Attempt: part.GetAttempt()})
	defer p.health.callStores(id)()
	stores, d := *p.stores, p.uplink.directory()
	if heard := len(part.GetHeard()); heard > 0 && heard >= len(placement.AtCentre(d))-1 { // so one that has it is up
		stores.GiveUpAfter = checkpoint.WaitLeases * d.Lease()
	}
	manifest, err := stores.Extract(ctx, piece.GetPartsCapability(), &api.Stored{Object: object, ManifestHash: part.GetHash()}, dir)
	switch {
	case errors.Is(err, storeclient.ErrUnreachable):
		return nil, checkpoint.ErrOutOfReach
	case errors.Is(err, storeclient.ErrGone), errors.Is(err, parcel.ErrCorrupt):
		return nil, checkpoint.ErrLost
	case err != nil && !errors.Is(err, parcel.ErrLocal):
		return nil, job.GridFault(err)
	}
	return manifest, err
}
