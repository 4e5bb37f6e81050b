package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile/rootfiletest"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// Each round adds files at random places, and a fault meets the task that builds on the round before.
func TestEveryEntryCountsOnceWhileNodesFailUnderReuse(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots, shape.Slots, shape.Lease = 3, 2, units.Duration(4*time.Second)
	g, random, tree := gridtest.Start(t, shape), rand.New(rand.NewPCG(1, 2)), rootfiletest.Tree(t, 1, 1)
	restart := func(name string) {
		g.Kill(name)
		startNodes(t, g, name)
	}
	var all []marked
	var files []string
	for round, fault := range []func(){
		func() {},
		func() { restart(named(g, "pilot")[0]) },
		func() { restart(named(g, "store")[0]) },
		func() { wipe(t, g, named(g, "cache")...); startNodes(t, g, named(g, "cache")...) },
		func() { restart(must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetLeader()) },
		func() {
			for _, m := range all {
				g.Run("rm", m.task)
			}
		},
		nil,
	} {
		var added []string
		for i := 0; i < 3 && fault != nil; i++ {
			added = append(added, fmt.Sprintf("d/%09d", random.IntN(1e9)))
			g.Write(g.Archive, added[i], slices.Concat(tree, []byte(added[i])))
		}
		files = slices.Sorted(slices.Values(append(files, added...)))
		g.Run("dataset", "add", "d", "d/")
		task := g.Run("submit", "--reuse", "--no-job-number", "--dataset", "d", "--files-per-job", fmt.Sprint(2+random.IntN(5)), "--entries", "Events", "--save-every", "1s",
			"--output", "out", "--merge", joinParts, "--", "sh", "-c", `sleep 0.2; echo "d/${0##*/},$1,$2 `+newMark+`" | tee out`, "{input}", "{first}", "{last}")
		if fault != nil {
			fault()
		}
		m := fetchMarked(t, g, task)
		checkRanges(t, m.contents, files)
		var old []string
		for i, mark := range m.marks {
			file, _, _ := strings.Cut(m.contents[i], ",")
			if (marked{marks: []string{mark}}).ranSince(all...) == 0 {
				old = append(old, file)
			} else if fault == nil {
				t.Errorf("with no fault and no new file, %s ran again", m.contents[i])
			}
		}
		if old = slices.Compact(old); !slices.Equal(old, m.reusedInputs()) {
			t.Errorf("round %d reused %v, and its manifest says %v", round, old, m.reusedInputs())
		}
		t.Logf("round %d reused %d of %d files, and has %d ranges", round, len(old), len(files), len(m.marks))
		all = append(all, m)
	}
}

// checkRanges wants each of some equally long files covered once, in order.
func checkRanges(t *testing.T, ranges, files []string) {
	t.Helper()
	var seen, ends []string
	for _, text := range ranges {
		parts := strings.Split(text, ",")
		if parts[1] == "0" {
			seen, ends = append(seen, parts[0]), append(ends, "0")
		}
		if n := len(seen) - 1; n < 0 || parts[0] != seen[n] || parts[1] != ends[n] {
			t.Fatalf("%s is out of place in %v", text, ranges)
		}
		ends[len(ends)-1] = parts[2]
	}
	if !slices.Equal(seen, files) || len(slices.Compact(ends)) != 1 {
		t.Fatalf("the ranges of %v are %v", files, ranges)
	}
}

func TestKeptStepsAreChargedButNeitherDeliveredNorTooLarge(t *testing.T) {
	t.Parallel()
	shape, disk := gridtest.Small(), t.TempDir()
	shape.Destinations = []string{"disk=" + disk}
	g := gridtest.Start(t, shape)
	layout := strings.Replace(g.Run("admin", "layout"), "- name: disk\n", "- name: disk\n    durable: true\n", 1)
	g.Write(g.Work, "grid.yaml", regexp.MustCompile(`max_output:.*`).ReplaceAll([]byte(layout), []byte("max_output: 1MB")))
	g.Run("admin", "apply", "grid.yaml")
	// stored runs four steps and keeps the first's output.
	stored := func(size int, more ...string) int64 {
		task := g.Run(slices.Concat([]string{"submit", "--wait", "--reuse", "--slices", "4", "--output", "out", "--merge", `sh -c 'cp "$1" "$0"' {output} {parts}`}, more,
			[]string{"--", "sh", "-c", `head -c "$0" /dev/zero >out`, fmt.Sprint(size), "{slice}"})...)
		var id uint64
		must(fmt.Sscan(task, &id))
		return must(g.Admin.Status(t.Context(), id)).GetStoredBytes() / int64(size)
	}
	if got := []int64{stored(100_000, "--deliver", "disk:kept"), stored(100_001, "--deliver", "disk:dropped", "--drop-copies"), stored(300_000)}; !slices.Equal(got, []int64{5, 0, 1}) {
		t.Errorf("the tasks store %v times their outputs", got)
	}
	must(0, filepath.WalkDir(disk, func(path string, _ os.DirEntry, err error) error {
		if strings.Contains(path, ".tess-steps") {
			t.Errorf("%s has been delivered", path)
		}
		return err
	}))
	if reader := g.Run("submit", "--wait", "--input-task", "1", "--input-task", "2", "--gather", "--", "sh", "-c", `cat "$@" | wc -c`, "sh", "{inputs}"); g.Run("logs", "--stdout", reader+".0") != "200001" {
		t.Errorf("a task over the outputs reads %s bytes", g.Run("logs", "--stdout", reader+".0"))
	}
}
