package checkpoint

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
)

// A server says on which of its peers' incarnations its second copies rest. So the leader knows of their loss before the server does.

// reliedOn is a peer that may have the second copies of what came before until.
type reliedOn struct {
	incarnation string
	until       time.Time
}

// reliance has the peers by name.
type reliance map[string]reliedOn

// note takes in a round of answers. A peer that gave none keeps its entry.
func (m reliance) note(seen map[string]incarnation, until time.Time) {
	maps.DeleteFunc(m, func(name string, _ reliedOn) bool { _, stays := seen[name]; return !stays })
	for name, is := range seen {
		if is.ID != "" {
			m[name] = reliedOn{is.ID, until}
		}
	}
}

// doubts is how the repair stands.
type doubts struct {
	relied   reliance
	before   time.Time // what came before may have no other copy, and there is a peer to take one
	failure  error     // of the last try at that
	unmended bool      // that failed, or a peer that is relied on is silent
}

func newDoubts(relied reliance, seen map[string]incarnation, before time.Time, failure error) *doubts {
	d := &doubts{relied: maps.Clone(relied)}
	for name, is := range seen {
		if is.ID != "" {
			d.before, d.failure = before, failure
		} else if _, was := relied[name]; was {
			d.unmended = true
		}
	}
	d.unmended = d.unmended || d.failure != nil
	return d
}

func (s *service) reportDoubts(status *api.NodeStatus) {
	d := s.doubts.Load()
	status.SavesRestOn = map[string]string{}
	for name, peer := range d.relied {
		if s.holdsFromBefore(peer.until) {
			status.SavesRestOn[name] = peer.incarnation
		}
	}
	switch {
	case !s.holdsFromBefore(d.before):
	case d.failure != nil:
		status.Problems = append(status.Problems, "it cannot make a second copy of the progress of "+oneLine(d.failure))
	default:
		status.Problems = append(status.Problems, "it is seeing to the second copies of its saves and finished pieces")
	}
}

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

// holdsFromBefore leaves out what has been handed over.
func (s *service) holdsFromBefore(t time.Time) bool {
	return slices.ContainsFunc(s.shelves(), func(sh shelf) bool {
		sh.mu.Lock()
		defer sh.mu.Unlock()
		return sh.last.Len() > 0 && !sh.last.Front().Value.(*saved).at.After(t)
	})
}
