package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// addDataset registers files of uneven sizes, and returns their SHA-256 sums in name order and their total size.
func addDataset(g *gridtest.Grid, name string, files, meanSize int) (sums []string, total int) {
	source := rand.NewChaCha8(sha256.Sum256([]byte(name)))
	for i := range files {
		content := make([]byte, 1+rand.New(source).IntN(2*meanSize))
		_, _ = source.Read(content)
		g.Write(g.Archive, fmt.Sprintf("%s/f%04d", name, i), content)
		sums, total = append(sums, fmt.Sprintf("%x", sha256.Sum256(content))), total+len(content)
	}
	g.Run("dataset", "add", name, name)
	return sums, total
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func status(t *testing.T, g *gridtest.Grid, task string) *api.TaskStatus {
	t.Helper()
	return must(g.Admin.Status(t.Context(), must(strconv.ParseUint(task, 10, 64))))
}

func awaitCommits(t *testing.T, g *gridtest.Grid, task string, n uint32) {
	t.Helper()
	g.Eventually(fmt.Sprintf("%d jobs have committed", n), func() bool { return status(t, g, task).Committed >= n })
}

func named(g *gridtest.Grid, role string) (names []string) {
	for _, p := range g.Processes() {
		if p.Role == role {
			names = append(names, p.Name)
		}
	}
	return names
}

// hashJob prints its job and attempt numbers and its inputs' hashes.
const hashJob = `echo $TESS_JOB $TESS_ATTEMPT; for f; do sha256sum <"$f"; done`

// checkHashes fetches a task of hashJobs, and checks that each job's output is right and comes from its one successful attempt.
func checkHashes(t *testing.T, g *gridtest.Grid, task string, jobs int, want func(job int) []string) (attempts int) {
	t.Helper()
	dir := t.TempDir()
	g.Run("wait", task)
	g.Run("get", task, dir)
	seen := 0
	for job, err := range g.Admin.Jobs(t.Context(), status(t, g, task).Task, "") {
		if err != nil {
			t.Fatal(err)
		}
		seen, attempts = seen+1, attempts+len(job.Attempts)
		number := int(job.GetJob())
		won := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *api.Attempt) bool { return a.Outcome != api.Outcome_OUTCOME_SUCCEEDED })
		if len(won) != 1 {
			t.Fatalf("job %d has %d successful attempts", number, len(won))
		}
		expected := fmt.Sprintf("%d %d\n%s  -\n", number, won[0].Id.Attempt, strings.Join(want(number), "  -\n"))
		if got := must(os.ReadFile(filepath.Join(dir, strconv.Itoa(number), "stdout"))); string(got) != expected {
			t.Fatalf("job %d printed %q, want %q", number, got, expected)
		}
	}
	if seen != jobs {
		t.Fatalf("%d jobs are listed, want %d", seen, jobs)
	}
	return attempts
}

func TestJobsCommitOnceWhileMachinesFail(t *testing.T) {
	const files, repeats, lease = 500, 10, 2 * time.Second
	shape := localgrid.DefaultShape()
	shape.Regions, shape.Pilots, shape.Slots, shape.Lease = 3, 7, 2, units.Duration(lease)
	g := gridtest.Start(t, shape)
	sums, _ := addDataset(g, "night", files, 50_000)
	var list strings.Builder
	list.WriteString("jobs:\n")
	for job := range files * repeats {
		fmt.Fprintf(&list, "  - inputs: [night/f%04d]\n", job%files)
	}
	g.Write(g.Work, "task.yaml", []byte(list.String()))
	task := g.Run("submit", "--file", "task.yaml", "--", "sh", "-c", hashJob+"; sleep 0.05", "sh", "{inputs}")

	pilots := named(g, localgrid.Pilot)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(pilots), func(i, j int) { pilots[i], pilots[j] = pilots[j], pilots[i] })
	awaitCommits(t, g, task, 300)
	for _, name := range pilots[:7] {
		g.Kill(name)
	}
	for _, name := range pilots[7:11] {
		g.Signal(name, syscall.SIGSTOP)
	}
	time.Sleep(2 * lease) // the length of the fault
	for _, name := range pilots[7:11] {
		g.Signal(name, syscall.SIGCONT)
	}
	g.Kill("r1-cache-0")
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).Leader)
	if s := status(t, g, task); s.Committed == s.Total {
		t.Fatal("the task was over before the last fault")
	}

	attempts := checkHashes(t, g, task, files*repeats, func(job int) []string { return sums[job%files:][:1] })
	if attempts == files*repeats {
		t.Error("no job was interrupted")
	}
}

// get fetches a server's open page.
func get(t *testing.T, g *gridtest.Grid, name, path string) string {
	t.Helper()
	p := g.Process(name)
	transport := g.Admin.Dialer().Bulk(api.ParseRole(p.Role))
	defer transport.CloseIdleConnections()
	resp, err := (&http.Client{Transport: transport}).Get("https://" + p.Address + path)
	if err != nil || resp.StatusCode != http.StatusOK {
		t.Fatalf("%s %s: %v, %v", name, path, resp, err)
	}
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func TestColdFilesCrossEachLinkOnce(t *testing.T) {
	t.Parallel()
	shape := localgrid.DefaultShape()
	shape.Regions, shape.Slots = 3, 8
	g := gridtest.Start(t, shape)
	sums, total := addDataset(g, "hot", 4, 400_000)
	task := g.Run("submit", "--dataset", "hot", "--files-per-job", "4", "--each", "copy="+numbers(500),
		"--", "sh", "-c", hashJob, "{copy}", "{inputs}")
	checkHashes(t, g, task, 500, func(int) []string { return sums })

	counts := regexp.MustCompile(`tess_origin_sent_bytes_total\{region="(\w+)"\} (\S+)`).FindAllStringSubmatch(get(t, g, "origin-0", "/metrics"), -1)
	if len(counts) == 0 {
		t.Fatal("the origin counted nothing")
	}
	for _, c := range counts {
		if sent := must(strconv.ParseFloat(c[2], 64)); sent > float64(total) {
			t.Errorf("the origin sent %s %.0f bytes of a dataset of %d", c[1], sent, total)
		}
	}
}

func numbers(n int) string {
	words := make([]string, n)
	for i := range words {
		words[i] = strconv.Itoa(i)
	}
	return strings.Join(words, ",")
}

func TestDownAndUpKeepQueueAndOutputs(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	sums, _ := addDataset(g, "kept", 20, 10_000)
	done := g.Run("submit", "--dataset", "kept", "--wait", "--", "sh", "-c", hashJob, "sh", "{inputs}")
	g.Run("down", "--dir", g.Dir)
	t.Cleanup(func() { _ = localgrid.Down(g.Dir) })

	g.Run("up", "--dir", g.Dir, "--pilots", "0", "--detach")
	queued := g.Run("submit", "--dataset", "kept", "--", "sh", "-c", hashJob, "sh", "{inputs}")
	if _, stderr, code := g.Try("up", "--dir", g.Dir, "--detach"); code != 1 || !strings.Contains(stderr, "is running") {
		t.Errorf("a second up gave %d: %s", code, stderr)
	}
	g.Run("down", "--dir", g.Dir)

	g.Run("up", "--dir", g.Dir, "--pilots", "1", "--regions", "2", "--detach")
	for _, task := range []string{done, queued} {
		checkHashes(t, g, task, 20, func(job int) []string { return sums[job:][:1] })
	}
	var grid struct{ Regions []struct{ Name string } }
	if err := json.Unmarshal([]byte(g.Run("grid", "--json")), &grid); err != nil || len(grid.Regions) != 2 {
		t.Errorf("regions %v, %v", grid.Regions, err)
	}
}

func TestEveryNodeReturnsWithAnEmptyFolder(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	sums, _ := addDataset(g, "kept", 20, 10_000)
	submit := []string{"submit", "--dataset", "kept", "--wait", "--", "sh", "-c", hashJob, "sh", "{inputs}"}
	before := g.Run(submit...)
	for _, p := range g.Processes() {
		g.Kill(p.Name)
		if err := os.RemoveAll(p.Dir); err != nil {
			t.Fatal(err)
		}
		if err := g.Start(p.Name); err != nil {
			t.Fatal(err)
		}
		// The grid's word may be about the process that was killed, so this also waits until that word is out of date.
		if p.Role == "matchmaker" || p.Role == "store" {
			time.Sleep(3 * time.Second)
			g.Eventually(p.Name+" has caught up", func() bool { _, _, code := g.Try("grid", "--check"); return code == 0 })
		}
	}
	for _, task := range []string{before, g.Run(submit...)} {
		checkHashes(t, g, task, 20, func(job int) []string { return sums[job:][:1] })
	}
	for _, p := range g.Processes() {
		if p.Address != "" && !strings.HasPrefix(get(t, g, p.Name, "/healthz"), "ok") {
			t.Errorf("%s is not healthy", p.Name)
		}
	}
}
