package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
)

// damage is what became of the copies that this store has dropped.
type damage struct {
	losses uint64     // as the disk counted them beforehand
	single []packs.ID // objects that one other store has
	lost   []packs.ID
	asked  int // the other stores that answered
}

// watchDamage asks after each dropped copy at once, and again while any has not been replaced.
func (s *server) watchDamage(ctx context.Context) error {
	var again time.Time
	return s.every(ctx, func() bool {
		last := s.damage.Load()
		if last != nil && last.losses == s.disk.Losses() && time.Now().Before(again) {
			return false
		}
		began := time.Now()
		if err := s.findLost(ctx); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot ask after the damaged objects", "error", err)
		}
		again = time.Now().Add(10 * time.Since(began)) // a long list is gone through less often
		return false
	})
}

// findLost has the other stores replace the copies that were bad here, and notes the objects that none has. The bad
// bytes are kept until the object has been replaced here or other stores have read copies that suffice, since one other copy may be bad too.
// Until then they are read again each time, since what failed may have been only the reading.
func (s *server) findLost(ctx context.Context) error {
	caughtUp, found := s.caughtUp.Load(), &damage{losses: s.disk.Losses()}
	dropped, err := s.disk.Dropped()
	// After a crash the index may list deleted objects, whose bytes are gone. A store that has dropped nothing
	// need not wait to hear of those, and must not: the leader may tell nothing until a lost store has been removed.
	if err != nil || len(dropped) > 0 && !caughtUp {
		return err
	}
	for ids := range slices.Chunk(dropped, surveyBatch) {
		others := s.partners("")
		answers := s.client.Mend(ctx, s.Token(auth.Store), others, ids)
		found.asked = len(answers)
		for i, id := range ids {
			here, failure := s.has(id)
			elsewhere := slices.DeleteFunc(slices.Clone(others), func(peer *api.Node) bool {
				answer, ok := answers[peer.GetName()]
				return !ok || !answer.Has[i]
			})
			if here || s.wholeElsewhere(ctx, placement.Staying(elsewhere), id) {
				err = errors.Join(err, s.disk.Forget(id))
				continue
			}
			recovered, recoverErr := s.disk.Recover(id, until(ctx))
			switch {
			case recovered:
				s.backlog.add(entry{id: id, lack: unknown})
			case len(elsewhere) > 0:
				found.single = append(found.single, id)
			default:
				found.lost = append(found.lost, id)
			}
			err = errors.Join(err, failure, recoverErr)
		}
	}
	if old := s.damage.Swap(found); len(found.lost) > 0 && (old == nil || !slices.Equal(old.lost, found.lost)) {
		s.Log.Error("objects have no good copy", "objects", storeclient.Keys(found.lost))
	}
	return err
}

func (s *server) wholeElsewhere(ctx context.Context, holders []*api.Node, id packs.ID) bool {
	var whole []*api.Node
	for ; !s.suffice(whole) && s.suffice(slices.Concat(whole, holders)); holders = holders[1:] {
		if len(s.client.Verify(ctx, s.Token(auth.Store), holders[0], []packs.ID{id})) > 0 {
			whole = append(whole, holders[0])
		}
	}
	return s.suffice(whole)
}

func (d *damage) problem() string {
	const named = 5
	return fmt.Sprintf("found %d objects damaged or unreadable, and none of the %d other stores that answer has them: %s. If all stores are up and their disks can be read, remove those jobs and run them again",
		len(d.lost), d.asked, strings.Join(storeclient.Keys(d.lost[:min(len(d.lost), named)]), ", "))
}

// hint adds to the backlog those of the objects that another store has dropped and this one has.
func (s *server) hint(ids []packs.ID) {
	for _, id := range ids {
		if _, err := s.disk.Find(id); err == nil {
			s.backlog.add(entry{id: id, lack: unknown})
		}
	}
}
