package registry

import (
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// rotate adds a key, unless the same request has done so already.
func (s *State) rotate(request string, now time.Time) {
	if request == "" || request != s.RotatedBy {
		s.RotatedBy = request
		s.addKey()
		s.dateKey(now)
	}
}

// checkOldKeysUnused refuses a retirement that would make running jobs run again.
func (s *Service) checkOldKeysUnused(state *State) error {
	renewed := map[string]bool{}
	err := s.log.View(func(r pebble.Reader) error {
		return record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			renewed[t.GetClaims().GetId()] = t.GetKeyId() == state.Directory.KeyIds[0]
			return true, nil
		})
	})
	if err != nil {
		return err
	}
	settled := state.RotatedMs + Silence(state.Directory).Milliseconds() // the leader itself takes a moment to sign with a new key
	var sites []string
	jobs := s.queue.CountLive(func(run *queue.Run) bool {
		if run.GetToken() != "" && !renewed[run.GetToken()] {
			sites = with(sites, run.GetAttempt().GetSite())
			return true
		}
		return maybeSignedBefore(run.GetAttempt(), settled)
	})
	if jobs == 0 {
		return nil
	}
	remedy := "let them end"
	if len(sites) > 0 {
		remedy = fmt.Sprintf("replace the pilots of %s with ones that have a new token", strings.Join(sites, ", "))
	}
	return fmt.Errorf("%d running jobs may need the old key to read and to store; %s, or give --force and they run again", jobs, remedy)
}

// maybeSignedBefore reports whether an attempt's capabilities may be from before a time. Those that a relay hands out may be of any age.
func maybeSignedBefore(a *api.Attempt, ms int64) bool {
	return a.GetStartedMs() < ms || a.GetId().GetHandout() != 0
}

// keyUndated reports whether an old key awaits its retirement, and nothing says since when. Release 0.5 dates no rotation.
func (s *State) keyUndated() bool {
	return len(s.Masters) > 1 && s.RotatedKey != s.Directory.KeyIds[0]
}

// dateKey takes an undated rotation to have happened now, which errs towards waiting for more jobs.
func (s *State) dateKey(now time.Time) {
	if s.keyUndated() {
		s.RotatedKey, s.RotatedMs = s.Directory.KeyIds[0], now.UnixMilli()
	}
}
