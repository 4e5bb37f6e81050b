package e2e

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestAUsersTasksStartInTheOrderOfTheirPriorities(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	submit := func(words ...string) string {
		return g.Run(slices.Concat([]string{"submit", "--cores", "4"}, words)...)
	}
	blocker := submit("--", "sleep", "3000")
	g.Eventually("the pilot to be taken", func() bool { return strings.Contains(g.Run("jobs", blocker), "running") })
	count := []string{"--count", "25", "--output", "o", "--", "touch", "o"}
	lowered, plain, raised := submit(count...), submit(count...), submit(count...)
	urgent := submit(append([]string{"--priority", "5"}, count...)...)
	g.Run("priority", lowered, "-1")
	g.Run("priority", raised, "9")
	for _, wrong := range [][]string{{"priority", plain, "101"}, {"priority", plain + ".3", "1"}, {"priority", plain, "high"}, {"submit", "--priority", "-101", "--", "true"}} {
		if _, said, code := g.Try(wrong...); code != 2 || !strings.Contains(said, "priority") {
			t.Errorf("%v exits %d: %s", wrong, code, said)
		}
	}
	g.Run("cancel", blocker)

	type status struct {
		Task         json.Number
		Priority     int
		FirstStartMs int64 `json:"first_start_ms"`
	}
	var all []status
	for _, task := range []string{lowered, plain, raised, urgent} {
		g.Run("wait", task)
		var s status
		if err := json.Unmarshal([]byte(g.Run("status", task, "--json")), &s); err != nil {
			t.Fatal(err)
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b status) int { return cmp.Compare(a.FirstStartMs, b.FirstStartMs) })
	if got := []int{all[0].Priority, all[1].Priority, all[2].Priority, all[3].Priority}; !slices.Equal(got, []int{9, 5, 0, -1}) {
		t.Errorf("they started in the order %+v", all)
	}

	if merge := g.Run("merge", raised, "--output", "o", "--", "cp", "{parts}", "{output}"); !strings.Contains(g.Run("status", merge, "--json"), `"priority":9`) {
		t.Errorf("a merge has not its task's priority: %s", g.Run("status", merge, "--json"))
	}
	g.Run("priority", blocker, "3", "--config", g.Dir+"/client.yaml")
	if retry := g.Run("retry", "--cancelled", blocker); !strings.Contains(g.Run("status", retry, "--json"), `"priority":3`) {
		t.Errorf("a retry has not its task's priority: %s", g.Run("status", retry, "--json"))
	}
}
