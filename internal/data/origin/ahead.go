package origin

import (
	"context"
	"fmt"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// HashAhead implements api.ArchiveHandler. It is a first read like any other, so every copy must agree.
func (s *server) HashAhead(ctx context.Context, req *api.HashAheadRequest) (*api.HashAheadResponse, error) {
	return &api.HashAheadResponse{Outcome: s.ahead(ctx, req.GetFile(), req.GetLead())}, nil
}

func (s *server) ahead(ctx context.Context, file *api.File, lead bool) api.HashAheadResponse_Outcome {
	t := s.trees
	p := t.preparing.find(key(file))
	switch {
	case p != nil && lead:
	case !s.hashAhead || t.preparing.turns.busy():
		return api.HashAheadResponse_OUTCOME_NOT_NOW
	case !isOwn(file) || t.tape.Offline(ctx, file.GetPath()):
		return api.HashAheadResponse_OUTCOME_NOT_THIS
	case !lead || ctx.Err() != nil:
		return api.HashAheadResponse_OUTCOME_UNSPECIFIED
	default:
		p = t.preparing.begin(key(file), forLeader, func(p *preparation) (*content.Tree, error) { return t.make(p, file) })
	}
	select {
	case <-p.done:
	case <-time.After(hashHold):
		return api.HashAheadResponse_OUTCOME_PENDING
	}
	if p.borrowed { // which says nothing of this copy
		return api.HashAheadResponse_OUTCOME_PENDING
	} else if p.err != nil {
		_ = t.trouble.mention(fmt.Errorf("could not hash a file ahead of need: %w", p.err))
		return api.HashAheadResponse_OUTCOME_NOT_THIS
	}
	return api.HashAheadResponse_OUTCOME_UNSPECIFIED
}
