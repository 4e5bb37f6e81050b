package check

import (
	"testing"

	"example.org/tess/internal/bench/history"
)

func TestTurnoverTimesEachStep(t *testing.T) {
	st := newStory()
	st.s.Bounds.FinishS = 30
	st.a.Attempts[1].EndedS, st.b.Attempts[0].BoundS = 7.25, 7.75
	st.add(10, history.Entry{Execution: &history.Execution{Job: "b", Attempt: "1.1.1", FromS: 9, ToS: 10}})
	want := Turnover{CommitS: Quantiles{0, 0.25, 0.25}, MatchS: Quantiles{0.75, 0.75, 0.75}, StartS: Quantiles{0, 1.25, 1.25}}
	if got := st.judge().Turnover; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
