package check

import (
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
)

func TestOnlyARaceLetsAnEarlierAttemptCommit(t *testing.T) {
	for want, spoil := range map[string]func(racer *history.Attempt){
		"":                                      func(*history.Attempt) {},
		"P2: a stale attempt committed":         func(a *history.Attempt) { a.Races = "" },
		"P2: a racer had no live rival":         func(a *history.Attempt) { a.Races = "1.1.7" },
		"P2: bound after its commit":            func(a *history.Attempt) { a.BoundS, a.EndedS = 10.5, 11 },
		"P2: a race went on after it was won":   func(a *history.Attempt) { a.Outcome, a.EndedS = "", 0 },
		"P2: not exactly one attempt committed": func(a *history.Attempt) { a.Outcome = history.Succeeded },
		"P6: 1 attempts of sound jobs used up":  func(a *history.Attempt) { a.UsedTry = true },
	} {
		st := newStory()
		racer := history.Attempt{ID: "1.1.2", Races: "1.1.1", Pilot: "p", Region: "r", BoundS: 8, EndedS: 10, Outcome: "stopped"}
		spoil(&racer)
		st.b.Attempts = append(st.b.Attempts, racer)
		r := st.judge()
		if got := strings.Join(append(r.Violations, r.P6Violations...), "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}
