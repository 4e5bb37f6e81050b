package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/waittest"
)

// wordsIn returns the sorted words of the files in dir that fit some patterns of a shell.
func wordsIn(dir string, patterns ...string) string {
	var words []string
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
			words = append(words, strings.Fields(string(must(os.ReadFile(path))))...)
		}
	}
	return strings.Join(slices.Sorted(slices.Values(words)), "")
}

func TestEveryWayOutFindsEveryStep(t *testing.T) {
	t.Parallel()
	all := gridtest.Start(t, gridtest.Small())
	for i := range 5 {
		all.Write(all.Archive, fmt.Sprint("d/f", i), fmt.Appendln(nil, i))
	}
	all.Run("dataset", "add", "d", "d/")
	submit := func(script string, flags ...string) string { // the last of the three jobs has one step
		return all.Run(slices.Concat([]string{"submit", "--dataset", "d", "--files-per-job", "2"}, flags,
			[]string{"--", "sh", "-c", "mkdir out; cat {input} >out/hist; echo x >other; " + script})...)
	}
	done := submit("", "--wait")
	all.Run("dataset", "add", "hists", "--from-task", done)

	for _, pattern := range []string{"step-*/out/hist", "*/out/hist", "out/hist", "out", "hist"} {
		got, early := t.TempDir(), t.TempDir()
		all.Run("get", done, got, pattern)
		all.Run("partial", done, early, pattern)
		with := all.Run("submit", "--wait", "--with", "h=hists@1:"+pattern, "--", "cat", "{h}")
		for way, found := range map[string]string{
			"get":     wordsIn(got, "*/out/hist", "*/step-*/out/hist", "*/other", "*/*/other"),
			"partial": wordsIn(early, "steps/*/out/hist", "steps/*/other"),
			"--with":  strings.Join(strings.Fields(all.Run("logs", with+".0")), ""),
		} {
			if found != "01234" {
				t.Errorf("%s with %s has the steps %q", way, pattern, found)
			}
		}
	}

	// The second job never ends, but has saved its first step.
	running := submit("! grep -q 3 out/hist || sleep 3600", "--keep-steps", "--output", "out/hist")
	for _, patterns := range [][]string{nil, {"step-*/out/hist"}, {"step-*"}} {
		early := t.TempDir()
		waittest.Within(t, 2*time.Minute, fmt.Sprint("partial has the four finished steps with ", patterns), func() bool {
			all.Run(append([]string{"partial", running, early}, patterns...)...)
			return wordsIn(early, "steps/*/out/hist") == "0124"
		})
	}
	all.Run("cancel", running)

	// Where no job has steps, no pattern sees a folder that is not there, and the program's own are left alone.
	plain, got, early := all.Run("submit", "--wait", "--", "sh", "-c", "mkdir step-7; echo a >step-7/hist; echo b >hist"), t.TempDir(), t.TempDir()
	all.Run("get", plain, got, "*/hist")
	all.Run("partial", plain, early)
	if found := wordsIn(got, "0/hist", "0/*/hist") + wordsIn(early, "steps/*/hist"); found != "ab" {
		t.Errorf("a job without steps gives %q", found)
	}
}

// staleStores lists a task's jobs as if the grid had only one of its stores, and a single job truly.
type staleStores struct {
	api.TasksClient

	only int
}

func (s staleStores) Jobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	page, err := s.TasksClient.Jobs(ctx, req)
	if err == nil && req.GetLimit() != 1 {
		page.Stores = page.GetStores()[s.only : s.only+1]
	}
	return page, err
}

func TestAnOutputIsFoundAtStoresThatItsListingLacked(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Stores = 3
	g := gridtest.Start(t, shape)
	task := must(strconv.ParseUint(g.Run("submit", "--wait", "--", "sh", "-c", "echo 1 | tee o"), 10, 64))
	for store := range shape.Stores { // one of them has no copy
		c := g.Admin.WithPatience(client.DefaultPatience)
		c.Tasks = staleStores{c.Tasks, store}
		_, err := c.Get(t.Context(), task, t.TempDir(), client.GetOptions{Globs: []string{"o"}})
		if err := errors.Join(err, c.TaskLogs(t.Context(), task, 0, func(client.Job, client.Logs) error { return nil })); err != nil {
			t.Error(err)
		}
	}
}
