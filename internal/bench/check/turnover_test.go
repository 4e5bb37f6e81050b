package check

import (
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

func TestTurnoverTimesEachStep(t *testing.T) {
	st := newStory()
	st.s.Bounds.FinishS = 30
	st.a.Attempts[1].EndedS, st.b.Attempts[0].BoundS = 7.25, 7.75
	st.add(10, history.Entry{Execution: &history.Execution{Job: "b", Attempt: "1.1.1", FromS: 9, ToS: 10}})
	want := Turnover{
		CommitS: scenario.Quantiles{P90: 0.25, P99: 0.25}, MatchS: scenario.Quantiles{P50: 0.75, P90: 0.75, P99: 0.75}, StartS: scenario.Quantiles{P90: 1.25, P99: 1.25},
	}
	if got := st.judge().Turnover; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
