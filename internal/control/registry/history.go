package registry

import (
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
)

// Mark is the newest point in the history that log has reached as leader.
func Mark(log *replica.Replica) *api.Mark {
	m := log.Mark()
	return &api.Mark{Group: m.Group, Term: m.Term, Index: m.Index, Run: m.Run}
}

// date signs a new token again with the present point in the history. Whoever holds
// the token then shows a matchmaker with an older disk that the grid has gone on without it.
// Its life counts from the group's time, which overrules this member's clock.
func (s *Service) date(state *State, issued *api.IssueTokenResponse) error {
	claims, err := auth.Peek(issued.Token)
	if err != nil {
		return err
	}
	claims.Id = issued.Id
	if now := Mark(s.log); now.Term != 0 {
		claims.IssuedAt = now
	}
	if claims.ExpiresMs != 0 {
		claims.ExpiresMs += time.Until(s.log.Now()).Milliseconds()
	}
	issued.Token = state.Keyring().Sign(auth.Control, claims)
	return nil
}
