package pilot

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/api/resource"
	"example.org/tess/internal/data/storeclient"
)

// free is what the pilot's attempts leave of its machine. The leader works that out for itself, and a relay cannot.
func (l *loop) free() *api.Resources {
	free := l.machine.GetTotal().Vector()
	for _, s := range l.slots {
		free = free.Plus(-1, s.takes())
	}
	return api.NewResources(free.Max(resource.Vector{}))
}

func (s *slot) takes() resource.Vector {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch all := s.binding.GetNeeds().Takes(); {
	case s.report != nil:
		return resource.Vector{}
	case s.result != nil:
		return resource.Vector{Disk: s.result.Parcel.Size}
	case s.phase == api.Held_PHASE_UPLOADING:
		return resource.Vector{Disk: all.Disk}
	default:
		return all
	}
}

// hear takes any reply, and reports whether it answers the newest request.
func (l *loop) hear(ctx context.Context, r reply) (newest bool) {
	l.custody.Answered(r.relay, r.resp)
	if r.err == nil {
		l.obey(ctx, r.resp)
	}
	if r.seq != l.seq {
		return false
	}
	l.custody.Count(r.resp, l.uplink.relayAddresses())
	l.health.mayPark.Store(l.custody.Alone() && l.custody.Possible())
	// An older request's were chosen for room that may have been filled since.
	for _, b := range r.resp.GetHandouts() {
		l.accept(ctx, b)
	}
	return true
}

// entrusted reports whether the pilot holds only reports, and its relays have them all.
func (l *loop) entrusted() bool {
	for _, s := range l.slots {
		if !l.custody.Kept(s.binding.GetId()) {
			return false
		}
	}
	return true
}

// park puts an output on the region's caches once neither a leader nor the stores answer. It returns nil if ctx ends first.
func (p *Pilot) park(ctx context.Context, b *api.Binding, result *storeclient.Letter) *api.Parked {
	for wait := p.uplink.lease() / 60; b.GetCheckpointCapability() != "" && pause(ctx, wait); wait = min(2*wait, p.uplink.lease()/looksPerLease) {
		if !p.health.mayPark.Load() || !p.storesAway(ctx) {
			continue
		}
		region := p.uplink.region
		if p.checkpoints.PutPart(ctx, b.GetCheckpointCapability(), b.GetId(), region, p.uplink.directory().Servers(api.Role_ROLE_CACHE, region), result.Parcel) == nil {
			return &api.Parked{
				Hash: result.Parcel.Hash[:], Size: result.Parcel.Size,
				CheckpointCapability: b.GetCheckpointCapability(), OutputCapability: b.GetOutputCapability(),
			}
		}
		pause(ctx, p.uplink.lease()) // they are full or away
	}
	return nil
}

// yieldSaves is for a job whose output is safe while no leader can say that it has committed.
func (p *Pilot) yieldSaves(ctx context.Context, b *api.Binding, report *api.Report) {
	if report.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && report.GetUsage().GetSaves() > 0 && p.health.mayPark.Load() {
		p.checkpoints.Finished(ctx, b)
	}
}

func (p *Pilot) storesAway(ctx context.Context) bool {
	p.health.mu.Lock()
	known := p.health.noStores
	p.health.mu.Unlock()
	return known || !p.storeAnswers(ctx)
}
