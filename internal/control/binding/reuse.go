package binding

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// reuse offers a piece what was planned for it and is still to be had. What has been removed since, cannot be looked up now, or was made
// with a token that has been revoked or retired, is left out, and so is run.
func (b *Builder) reuse(p *queue.Piece) (*api.Reuse, error) {
	info := p.Job.Task.Info
	if !info.Reuses() {
		return nil, nil //nolint:nilnil // the binding then has none
	}
	reuse := &api.Reuse{KeepSteps: !info.GetSpec().GetKeeping().GetDropCopies()} // a destination holds only outputs
	for _, work := range p.Job.Plan.GetReused() {
		if !slices.ContainsFunc(work.GetSteps(), func(s *api.SameSteps) bool { return s.GetFirst() < p.End && p.First < s.GetEnd() }) {
			continue
		}
		if work.GetJob() != p.Job.Number && !info.GetSpec().GetNoJobNumber() { // as release 0.8 may have planned
			continue
		}
		v, err := b.view(work.GetTask())
		if errors.Is(err, record.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		job, err := v.Job(work.GetJob())
		if errors.Is(err, queue.ErrArchived) {
			continue
		} else if err != nil {
			return nil, err
		}
		distrusted, err := b.distrusted()
		if err != nil {
			return nil, err
		}
		winner, _ := job.Reusable(distrusted)
		if winner == nil {
			continue
		}
		work = proto.CloneOf(work)
		work.Task = cmp.Or(v.Info.GetRetryOf(), v.ID) // as users know it
		reuse.Offers = append(reuse.Offers, &api.Offer{
			Work: work, Stored: winner.GetStored(), ResumedLog: winner.GetUsage().GetResumedLog(), Vetted: winner.GetUsage().GetVetted(),
			Untraced:   winner.GetUsage().GetUntraced(),
			Capability: b.keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: winner.GetStored().GetObject()}),
		})
	}
	return reuse, nil
}

// withheld lists the numbers that a task's programs are not told. A step may depend on whatever it is told, so package reuse keys on the others.
func withheld(info *queue.Info) (names []string) {
	if info.Reuses() && !info.ToldItsNumber() {
		names = append(names, api.TaskVariable)
	}
	if info.GetSpec().GetNoJobNumber() {
		names = append(names, api.JobVariable)
	}
	return names
}
