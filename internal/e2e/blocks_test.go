package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/rootfile/rootfiletest"
	"example.org/tess/internal/localgrid/gridtest"
)

// Tasks read overlapping columns, under three leaders. The origin must send each of their blocks once and no
// other, no job may start before its blocks are there, and a second region must get them from the first.
func TestOverlappingColumnsLeaveTheOriginOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	shape := gridtest.Small()
	shape.Regions, shape.Caches = 2, 2
	g := gridtest.Start(t, shape)
	pilots, origin := named(g, "pilot"), named(g, "origin")[0]
	leave := func(pilot string) {
		g.Signal(pilot, syscall.SIGTERM)
		g.Wait(pilot)
	}
	leave(pilots[1])
	files := make([][]byte, 12)
	for k := range files {
		files[k] = rootfiletest.Tree(t, uint64(k), 3)
		g.Write(g.Archive, fmt.Sprintf("d/%02d.root", k), files[k])
	}
	g.Run("dataset", "add", "d", "d")

	blocks := map[[2]int64]int64{} // that have been read, and their sizes
	submit := func(columns string) (check func()) {
		var script strings.Builder
		var want []string
		for k, data := range files {
			sum := sha256.New()
			fmt.Fprintf(&script, "[ $TESS_JOB != %d ] || for r in", k)
			for _, r := range rootfiletest.Locate(t, data, api.NewSelection("Events", strings.Split(columns, ","))) {
				sum.Write(data[r.Offset:r.End])
				fmt.Fprintf(&script, " %d-%d", r.Offset, r.End-1)
				for at := r.Offset / content.BlockSize * content.BlockSize; at < r.End; at += content.BlockSize {
					blocks[[2]int64{int64(k), at}] = min(content.BlockSize, int64(len(data))-at)
				}
			}
			script.WriteString("; do curl -fsr $r \"$1\"; done | sha256sum\n")
			want = append(want, fmt.Sprintf("%x  -\n", sum.Sum(nil)))
		}
		task := strings.TrimSpace(g.Run("submit", "--dataset", "d", "--stream", "--columns", columns, "--", "sh", "-c", script.String(), "sh", "{input}"))
		return func() {
			g.Run("wait", task)
			g.Run("get", task, task)
			jobs := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: must(strconv.ParseUint(task, 10, 64))})).GetJobs()
			for k := range files {
				if usage := jobs[k].GetAttempts()[0].GetUsage(); usage.GetReadBytes() == 0 || usage.GetMissedBytes() > 0 {
					t.Errorf("job %d of columns %s read what its caches had yet to fetch: %v", k, columns, usage)
				}
				if got := string(must(os.ReadFile(filepath.Join(g.Work, task, fmt.Sprint(k), "stdout")))); got != want[k] {
					t.Errorf("job %d of columns %s printed %q, want %q", k, columns, got, want[k])
				}
			}
		}
	}
	count := func(metric string, nodes ...string) (got int64) {
		for _, node := range nodes {
			for _, found := range regexp.MustCompile(`(?m)^tess_`+metric+`_bytes_total\S* (\S+)`).FindAllStringSubmatch(get(t, g, node, "/metrics"), -1) {
				got += int64(must(strconv.ParseFloat(found[1], 64)))
			}
		}
		return got
	}
	expect := func(what, metric string, nodes ...string) {
		t.Helper()
		got, want := count(metric, nodes...), int64(0)
		for _, size := range blocks {
			want += size
		}
		if t.Logf("%s %d bytes, of %d in the files", what, got, len(files)*len(files[0])); got != want {
			t.Errorf("%s %d bytes, and the columns' blocks have %d", what, got, want)
		}
	}
	depose := func() {
		var leader string
		g.Eventually("one leads", func() bool {
			grid, _ := g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))
			leader = grid.GetLeader()
			return leader != ""
		})
		g.Kill(leader)
		startNodes(t, g, leader)
	}

	first, second := submit("a,b"), submit("b,e")
	first()
	second()
	expect("the origin sent", "origin_sent", origin)
	// A new leader may order a file from its owner's neighbour, which the owner then counts as a reader.
	expect("the first region staged", "cache_staged", "r0-cache-0", "r0-cache-1")
	depose()
	submit("a,e,h")()
	expect("with a new leader, the origin has sent", "origin_sent", origin)
	g.Eventually("the new leader has heard both caches", func() bool {
		regions := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetRegions()
		return len(regions) > 0 && len(regions[0].GetCaches()) == 2
	})
	sent, staged := count("origin_sent", origin), count("cache_staged", "r0-cache-0", "r0-cache-1")
	submit("c")()
	expect("for one more column, the origin has sent", "origin_sent", origin)
	if sent, staged = count("origin_sent", origin)-sent, count("cache_staged", "r0-cache-0", "r0-cache-1")-staged; sent == 0 || staged != sent {
		t.Errorf("the new leader had %d bytes staged, of %d", staged, sent)
	}

	g.Kill(origin)
	leave(pilots[0])
	depose()
	startNodes(t, g, pilots[1])
	clear(blocks)
	submit("b,e")()
	expect("the second region copied", "cache_region", "r1-cache-0", "r1-cache-1")
}
