package check

import (
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
)

func TestEachBrokenDeliveryIsCaught(t *testing.T) {
	type files = map[string]history.DeliveredFile
	const a, b = "0/" + resultFile, "1/" + resultFile
	for want, spoil := range map[string]func(first, last *history.Delivery){
		"":                       func(_, _ *history.Delivery) {},
		"delivered file changed": func(_, last *history.Delivery) { last.Files[a] = history.DeliveredFile{SHA256: "1.0.2-x", Inode: 9} },
		"delivery miscounted":    func(first, _ *history.Delivery) { first.Jobs = 2 },
		"delivery ended early":   func(_, last *history.Delivery) { delete(last.Files, "manifest.json") },
		"not delivered":          func(_, last *history.Delivery) { last.State = "copying" },
		"stray delivered file":   func(_, last *history.Delivery) { last.Files[".tess-parts/x"] = history.DeliveredFile{SHA256: "x"} },
		"wrong delivered file":   func(_, last *history.Delivery) { last.Files[b] = history.DeliveredFile{SHA256: "other"} },
	} {
		st := newStory()
		first := &history.Delivery{Task: 1, State: "waiting", Jobs: 1, Files: files{a: {SHA256: "1.0.2-x", Inode: 1}}}
		last := &history.Delivery{Task: 1, State: "done", Jobs: 2, Files: files{b: {SHA256: "1.1.1-x", Inode: 2}, "manifest.json": {SHA256: "m"}}}
		spoil(first, last)
		st.add(8, history.Entry{Delivery: first})
		st.add(11, history.Entry{Delivery: last})
		if got := st.judge().Violations; len(got) != min(len(want), 1) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}
