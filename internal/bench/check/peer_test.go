package check

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
)

func TestAPeerAnswersForItsResultsOnly(t *testing.T) {
	for want, spoil := range map[string]func(*story){
		"":                         func(*story) {},
		"P3: wrong answer":         func(st *story) { st.first.Line = "0" + st.first.Line },
		"P2: a committed output":   func(st *story) { st.fetched.Error = "no such file" },
		"counts: not those of bou": func(st *story) { st.b.State = "" },
	} {
		st := newStory()
		// It has no statuses, and no log of what origins sent.
		st.entries = slices.DeleteFunc(st.entries, func(e history.Entry) bool { return e.Start != nil || e.Status != nil || e.Sent != nil })
		st.add(0, history.Entry{Start: &history.Start{Peer: true}})
		st.a.Attempts[0].UsedTry = true
		spoil(st)
		r := st.judge()
		if got := strings.Join(r.Broken(), "\n"); !strings.HasPrefix(got, want) || want == "" && got != "" || r.InboundBytes != fileSize+5000 {
			t.Errorf("want %q, and got %q with %d bytes in", want, got, r.InboundBytes)
		}
	}
}
