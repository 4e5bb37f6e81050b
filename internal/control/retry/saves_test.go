package retry

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/spec"
)

func TestTheNewestSaveSaysWhichMachinesCanGoOn(t *testing.T) {
	saved := func(needs string, seconds float64) *api.Attempt {
		return &api.Attempt{Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1, SaveNeeds: needs, SavedS: seconds}}
	}
	steer := func(attempts ...*api.Attempt) (u spec.Job) {
		(&Past{Own: attempts}).Steer(&u)
		return u
	}
	lost := &api.Attempt{Outcome: api.Outcome_OUTCOME_LOST}
	if u := steer(saved(api.ClassTag+"a", 900), saved(api.ClassTag+"b", 60), lost); u.Image != "b" || u.Done != 60 || !u.Saves || u.Needs.Tags != nil {
		t.Errorf("after images: %+v", u)
	}
	if u := steer(saved(api.RuledTag, 60), lost); u.Image != "" || u.Needs.Tags != nil {
		t.Errorf("after a save in chunks: %+v", u)
	}
	if u := steer(saved(api.ClassTag+"a", 60), saved("", 90)); u.Image != "" {
		t.Errorf("after a finished step: %+v", u)
	}
}
