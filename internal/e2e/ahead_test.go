package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestIdleLinksBringWhatIsAskedForAndWhatWasRead(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions = 2
	g := gridtest.Start(t, shape)
	const files, size = 4, 300_000
	for _, name := range []string{"asked", "read"} {
		for i := range files {
			g.Write(g.Archive, fmt.Sprintf("%s/%d", name, i), bytes.Repeat([]byte{name[0], byte(i)}, size/2))
		}
		g.Run("dataset", "add", name, name)
	}
	warmIn := func(name string) (regions int) {
		var shown struct {
			Warm map[string]int64 `json:"warm_bytes"`
		}
		if err := json.Unmarshal([]byte(g.Run("dataset", "show", name, "--json")), &shown); err != nil {
			t.Fatal(err)
		}
		for _, bytes := range shown.Warm {
			regions += int(bytes / (files * size))
		}
		return regions
	}
	refuses(t, g, "there is no dataset", "dataset", "warm", "nothing")
	ana := g.As("ana")
	// The request comes to a leader that has heard from no cache.
	g.Kill("r0-cache-0")
	g.Kill("r1-cache-0")
	matchmakers := []string{"matchmaker-0", "matchmaker-1", "matchmaker-2"}
	relays := []string{"r0-relay-0", "r0-relay-1", "r1-relay-0", "r1-relay-1"}
	for _, name := range slices.Concat(matchmakers, relays) {
		g.Kill(name)
	}
	startNodes(t, g, slices.Concat(matchmakers, relays)...)
	ana.Run("dataset", "warm", "asked")
	startNodes(t, g, "r0-cache-0", "r1-cache-0")
	g.Eventually("the dataset that was asked for to be warm", func() bool { return warmIn("asked") == 2 })
	if n := warmIn("read"); n != 0 {
		t.Errorf("a new grid brought a dataset to %d regions unasked", n)
	}
	g.Run("submit", "--wait", "--dataset", "read", "--files-per-job", "4", "--", "wc", "{inputs}")
	shortDays := regexp.MustCompile(`half_life: \S+`).ReplaceAllString(g.Run("admin", "layout"), "half_life: 40s")
	g.Write(g.Work, "grid.yaml", []byte(shortDays))
	g.Run("admin", "apply", "grid.yaml")
	g.Run("dataset", "warm", "asked") // the leader looks at the log now, and not a quarter of an hour later
	g.Eventually("the dataset that was read to be copied", func() bool { return warmIn("read") == 2 })
}
