package check

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// In the story, job a is bound from 0.5 s to 3.5 s and from then to 7 s, and starts at once. Its file is warm.
// Job b is bound from 0 to 10 s, and its file comes at 6 s.
func TestABlockMayComeAgainOnlyIfNoBoundJobLostIt(t *testing.T) {
	streams := func(i int) func(*story) { return func(st *story) { st.s.Jobs[i].Fraction = 0.99 } }
	for _, c := range []struct {
		name, file string
		at         float64
		change     func(*story)
		caught     bool
	}{
		{"evicted before the binding", "warm", 0.6, nil, false},
		{"evicted after the job had read it", "warm", 2, nil, true},
		{"evicted as the next attempt was bound", "warm", 3.6, nil, true},
		{"evicted between two attempts", "warm", 3.6, func(st *story) { st.a.Attempts[0].EndedS = 3.4 }, false},
		{"evicted after the job had ended", "warm", 8, nil, false},
		{"a streaming job may not have read it yet", "warm", 2, streams(0), false},
		{"fetched twice for a streaming job", "cold", 9, streams(1), true},
		{"the job reads another part", "cold", 9, func(st *story) { st.s.Jobs[1].Fraction = 0 }, false},
		{"the job is bound elsewhere", "cold", 9, func(st *story) { st.b.Attempts[0].Region = "other" }, false},
		{"the job is larger than the cache", "cold", 9, func(st *story) { st.s.Regions[0].CacheNodes[0].Bytes = fileSize }, false},
		{"the cache was wiped", "cold", 9, func(st *story) {
			st.add(8, history.Entry{Fault: &history.Fault{Event: scenario.Event{Action: scenario.Wipe, Kind: scenario.KindCache}, Nodes: []string{"c"}}})
		}, false},
	} {
		st := newStory()
		st.s.Regions[0].CacheNodes[0].Bytes = 2 * fileSize
		st.add(c.at, history.Entry{Sent: &history.Sent{Region: "r", File: c.file, Length: fileSize, Lender: "elsewhere"}})
		if c.change != nil {
			c.change(st)
		}
		got := st.judge().Violations
		if slices.ContainsFunc(got, func(v string) bool { return strings.HasPrefix(v, "P4: blocks of bound jobs were evicted") }) != c.caught {
			t.Errorf("%s: %q", c.name, got)
		}
	}
}

func TestAnEvictionWithinTheAllowanceIsTraced(t *testing.T) {
	st := newStory()
	st.s.Files = append(st.s.Files, scenario.File{Name: "ballast", Size: 100 * fileSize})
	st.s.Warm = append(st.s.Warm, scenario.Warm{Region: "r", File: "ballast"})
	st.add(3.6, history.Entry{Sent: &history.Sent{Region: "r", File: "warm", Offset: scenario.ChunkBytes, Length: 2 * scenario.ChunkBytes, Lender: "far"}})
	r := st.judge()
	got, err := json.Marshal(r.Regions["r"].Evictions)
	const want = `[{"file":"warm","offset":65536,"bytes":131072,"before_s":null,"again_s":3.6,"lender":"far","bindings":[` +
		`{"attempt":"1.0.1","bound_s":0.5,"ended_s":3.5},{"attempt":"1.0.2","bound_s":3.5,"ended_s":7}]}]`
	if string(got) != want || len(r.Violations) > 0 || len(r.Warnings) != 1 {
		t.Errorf("%s, %v; violations %q, warnings %q", got, err, r.Violations, r.Warnings)
	}
}
