package binding

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// addFork tells an attempt where the racers among some earlier ones have saved, and a racer where it is to.
func (b *Builder) addFork(binding *api.Binding, p *queue.Piece, earlier []*queue.Run, floor uint32) {
	if !slices.ContainsFunc(earlier, (*queue.Run).Racer) {
		return
	}
	capability := b.keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Attempt: binding.GetId().Forked()})
	if race, fork := binding.GetRace(), p.Fork(); race != nil {
		race.ForkCapability, race.ResumesFork = capability, fork.MayLead(race.GetFromStep())
		if race.GetResumesFork() {
			floor = max(floor, fork.Oldest)
		}
	}
	if len(earlier) < len(p.Earlier) { // a racer may have gone on from a save that is no longer trusted
		return
	}
	for _, run := range slices.Backward(earlier) {
		if a := run.GetAttempt(); run.Racer() && a.GetId().GetAttempt() < binding.GetId().GetAttempt() {
			binding.Fork = append(binding.Fork, &api.Resume{
				Attempt: a.GetId().GetAttempt(), Caches: b.directory.Servers(api.Role_ROLE_CACHE, a.GetRegion()), Oldest: floor, ForkCapability: capability,
			})
		}
	}
}
