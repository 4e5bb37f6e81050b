package dispatch

import (
	"slices"
	"strconv"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

func TestAJobThatRanOutOfTimeTwiceGoesBackToWhereItHadLess(t *testing.T) {
	history := &queue.History{Tries: 2}
	for _, host := range []string{"first", "second"} {
		history.Runs = append(history.Runs, &queue.Run{Attempt: &api.Attempt{Host: host, Outcome: api.Outcome_OUTCOME_OUT_OF_TIME}})
	}
	info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{}}}
	j := queue.NewJob(info, &queue.Plan{}, history)
	j.Task = &queue.Header{Info: info}
	u := unit(1, j.Piece(0, 1))
	if len(u.Avoid) != 2 || u.Outgrew != 1 || slices.Index(u.Avoid, retry.Place("", "first", "")) != 0 {
		t.Errorf("it avoids %v, of which it outgrew %d", u.Avoid, u.Outgrew)
	}
}

func TestAPlaceWhereAJobMissedItsDataIsNoFailureUntilItsProgressIsAtStake(t *testing.T) {
	failed := &api.Attempt{Outcome: api.Outcome_OUTCOME_FAILED}
	noSoftware := &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED, Cause: api.Cause_CAUSE_NO_SOFTWARE}
	cutOff := &api.Attempt{Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Cause: api.Cause_CAUSE_OUT_OF_REACH}
	for _, c := range []struct {
		attempts []*api.Attempt
		want     string // the hosts, by number, with the misses after the bar
	}{
		{[]*api.Attempt{noSoftware, failed}, "2|1"},
		{[]*api.Attempt{cutOff, failed, cutOff}, "2|13"},
		{[]*api.Attempt{cutOff, noSoftware, cutOff, cutOff}, "134|2"},
	} {
		history := &queue.History{}
		for i, a := range c.attempts {
			a = &api.Attempt{Id: &api.AttemptID{Attempt: uint32(i + 1)}, Host: strconv.Itoa(i + 1), Outcome: a.GetOutcome(), Cause: a.GetCause()}
			history.Runs = append(history.Runs, &queue.Run{Attempt: a})
		}
		info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{}}}
		j := queue.NewJob(info, &queue.Plan{}, history)
		j.Task = &queue.Header{Info: info}
		p := j.Piece(0, 1)
		p.NextAttempt = uint32(len(c.attempts) + 1)
		u, got := unit(1, p), ""
		for i, at := range u.Avoid {
			if i == len(u.Avoid)-u.Missed {
				got += "|"
			}
			got += at.Host[len(at.Host)-1:]
		}
		if got != c.want {
			t.Errorf("it avoids %s, want %s", got, c.want)
		}
	}
}
