package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// editLayout applies the grid's own layout, with each of some texts replaced by the next.
func editLayout(t *testing.T, g *gridtest.Grid, edits ...string) (said string, code int) {
	t.Helper()
	layout := g.Run("admin", "layout")
	for i := 0; i < len(edits); i += 2 {
		if !strings.Contains(layout, edits[i]) {
			t.Fatalf("the layout has no %q:\n%s", edits[i], layout)
		}
		layout = strings.Replace(layout, edits[i], edits[i+1], 1)
	}
	g.Write(g.Work, "grid.yaml", []byte(layout))
	out, said, code := g.Try("admin", "apply", "grid.yaml")
	return out + said, code
}

// ranIn counts a task's attempts by region.
func ranIn(g *gridtest.Grid, task string) map[string]int {
	attempts := map[string]int{}
	for _, m := range regexp.MustCompile(`"region": ?"(\w+)"`).FindAllStringSubmatch(g.Run("jobs", task, "--json"), -1) {
		attempts[m[1]]++
	}
	return attempts
}

func TestWorkOnOutputsRunsInTheRegionThatStoresThem(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Stores = 2, 2
	g := gridtest.Start(t, shape)
	for _, region := range []string{"r0", "r1"} {
		skim := g.Run("submit", "--site", region+"-s0", "--count", "3", "--output", "o", "--", "sh", "-c", "head -c 300000 /dev/urandom >o")
		g.Run("wait", skim)
		g.Run("dataset", "add", "skim-"+region, "--from-task", skim, "--glob", "o")
		for _, words := range [][]string{
			{"submit", "--input-task", skim, "--files-per-job", "1", "--", "wc", "{inputs}"},
			{"merge", skim, "--output", "o", "--", "sh", "-c", "cat {parts} >{output}"},
			{"submit", "--dataset", "skim-" + region, "--files-per-job", "1", "--", "wc", "{inputs}"},
		} {
			task := g.Run(words...)
			g.Run("wait", task)
			if ran := ranIn(g, task); len(ran) != 1 || ran[region] == 0 {
				t.Errorf("%v ran in %v, and its inputs are stored in %s", words, ran, region)
			}
		}
	}
}

func TestOutputsKeepToTheCapOfALinkThatRegionsShare(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Slots = 2, 2
	g := gridtest.Start(t, shape)
	for want, links := range map[string]string{
		"which is not listed":  "[{name: ocean, link: 1MB/s, regions: [r0, r9]}]",
		"needs a link above 0": "[{name: ocean, regions: [r0]}]",
		"behind only one":      "[{name: a, link: 1MB/s, regions: [r0]}, {name: b, link: 1MB/s, regions: [r0]}]",
	} {
		if said, code := editLayout(t, g, "settings:", "shared_links: "+links+"\nsettings:"); code == 0 || !strings.Contains(said, want) {
			t.Errorf("%s exits %d: %s", links, code, said)
		}
	}
	if said, _ := editLayout(t, g, "settings:", "shared_links: [{name: ocean, link: 1kB/s, regions: [r0, r1]}]\nsettings:"); !strings.Contains(said, "add shared link ocean") {
		t.Fatal(said)
	}
	if said, code := editLayout(t, g); code != 0 || strings.Contains(said, "ocean") {
		t.Errorf("the layout as it is printed differs: %s", said)
	}
	task := g.Run("submit", "--count", "30", "--output", "o", "--", "sh", "-c", "head -c 250000 /dev/urandom >o")
	g.Eventually("jobs to wait for the link", func() bool { return strings.Contains(g.Run("why", task), "slow link out") })
	if said, code := editLayout(t, g, "link: 1kB/s", "link: 1GB/s"); code != 0 {
		t.Fatal(said)
	}
	g.Run("wait", task)
}

func TestJobsThatReadMuchGoToTheSiteWithTheWiderLink(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions = 2
	g := gridtest.Start(t, shape)
	for i := range 40 { // a file that a pilot has kept would not cross its link
		g.Write(g.Archive, fmt.Sprint("d/f", i), bytes.Repeat([]byte{byte(i)}, 1<<20))
	}
	g.Run("dataset", "add", "d", "d")
	for i := range 80 {
		g.Run("cat", "d", fmt.Sprint("d/f", i/2), "--region", fmt.Sprint("r", i%2))
	}
	if said, code := editLayout(t, g, "sites: [r0-s0]", "sites: [r0-s0]\n    site_links: {r1-s0: 1MB/s}"); code == 0 || !strings.Contains(said, "not among its sites") {
		t.Errorf("another region's site exits %d: %s", code, said)
	}
	if said, code := editLayout(t, g, "sites: [r0-s0]", "sites: [r0-s0]\n    site_links: {r0-s0: 100kB/s}"); code != 0 {
		t.Fatal(said)
	}
	var blockers []string
	for _, site := range []string{"r0-s0", "r1-s0"} {
		blocker := g.Run("submit", "--site", site, "--cores", "4", "--", "sleep", "3000")
		g.Eventually("the pilot to be taken", func() bool { return strings.Contains(g.Run("jobs", blocker), "running") })
		blockers = append(blockers, blocker)
	}
	readers := g.Run("submit", "--estimate", "1s", "--dataset", "d", "--files-per-job", "1", "--", "sh", "-c", "wc {inputs}; sleep 0.5")
	thinkers := g.Run("submit", "--estimate", "1s", "--count", "80", "--", "sleep", "0.5")
	for _, blocker := range blockers {
		g.Run("cancel", blocker)
	}
	g.Run("wait", readers)
	if ran := ranIn(g, readers); ran["r0"] > 12 {
		t.Errorf("the readers ran in %v, and the others in %v", ran, ranIn(g, thinkers))
	}
}
