package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.org/tess/internal/data/store/packs"
)

// findLost reports the objects whose copy here was bad and that no store has. Nothing else would,
// since a survey counts only what a store holds. The bad bytes are kept until the object
// has been replaced here or is on two other stores, since one other copy may be bad too.
func (s *server) findLost(ctx context.Context) error {
	if !s.caughtUp.Load() {
		return nil // after a crash the index may list deleted objects, whose bytes are gone
	}
	dropped, err := s.disk.Dropped(surveyBatch)
	if err != nil {
		return err
	}
	if len(dropped) == 0 {
		s.lost.Store(nil)
		return nil
	}
	ids := make([]packs.ID, len(dropped))
	for i, o := range dropped {
		ids[i] = o.ID
	}
	others := s.partners("")
	answers := s.ask(ctx, others, ids)
	var lost []string
	for i, id := range ids {
		here, failure := s.has(id)
		elsewhere := 0
		for _, answer := range answers {
			if answer.Has[i] {
				elsewhere++
			}
		}
		if here || elsewhere >= 2 {
			failure = s.disk.Forget(id)
		} else if elsewhere == 0 {
			lost = append(lost, id.Key)
		}
		err = errors.Join(err, failure)
	}
	if len(lost) == 0 {
		s.lost.Store(nil)
		return err
	}
	const named = 5
	problem := fmt.Sprintf("found %d objects damaged, and none of the %d other stores that answer has them: %s. If all stores are up, remove those jobs and run them again",
		len(lost), len(answers), strings.Join(lost[:min(len(lost), named)], ", "))
	if old := s.lost.Swap(&problem); old == nil || *old != problem {
		s.Log.Error("objects have no good copy", "objects", lost)
	}
	return err
}
