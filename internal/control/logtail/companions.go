package logtail

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/tess/internal/control/replica"
)

// A small group's doubt is about its disks at a start, and an election is none. No entry commits without every voter of such a group.
// So a voter that has run beside a leader has all that this one had, and what the stores have settled for that one holds for it too.

// companions are the runs of the leaders that this process has been, or has followed as a voter.
type companions map[uint64]bool

// takeOver takes over what an office of one of those has settled.
func (o *office) takeOver(c companions) {
	by := o.ledger.GetWaivedBy()
	o.companions, o.bequeathed = c, by != 0 && c[by]
}

// noteCompanion returns all so far.
func (s *Service) noteCompanion(run uint64) companions {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.companions[run] = true
	return maps.Clone(s.companions)
}

// Accompany notes whom this member follows, until ctx ends.
func (s *Service) Accompany(ctx context.Context) error {
	for ticker := time.NewTicker(2 * review); ; {
		reigns := s.Machine.Ledger().GetReigns()
		if n := len(reigns); n > 0 && s.Log.FewVoters() && votesIn(s.Log.Status(), reigns[n-1].Term) {
			s.noteCompanion(reigns[n-1].Run)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// votesIn reports whether a member has heard the leader of a term since its start, and has caught up.
func votesIn(s replica.Status, term uint64) bool {
	return s.Term == term && s.Leader != "" && s.Waiting == "" &&
		slices.ContainsFunc(s.Members, func(m replica.Member) bool { return m.ID == s.ID && m.Voter && !m.Behind })
}
