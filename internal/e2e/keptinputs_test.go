package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// Three jobs read each file on a grid of one slot, whole and as a stream, and the cache serves it about once.
func TestAPilotReadsOnceForManyJobs(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
	const files, size = 2, 1 << 20
	shape := gridtest.Small()
	shape.Pilots, shape.Slots = 1, 1
	g := gridtest.Start(t, shape)
	served := func() float64 {
		return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^tess_cache_served_bytes_total (\S+)`).FindStringSubmatch(get(t, g, "r0-cache-0", "/metrics"))[1], 64))
	}
	for name, command := range map[string][]string{"copied": {"--", "cat"}, "streamed": {"--stream", "--", "curl", "-s"}} {
		text := func(k int) string { return strings.Repeat(fmt.Sprintf("%-15s%d", name, k), size/16) }
		for k := range files {
			g.Write(g.Archive, fmt.Sprint(name, "/", k), []byte(text(k)))
		}
		g.Run("dataset", "add", name, name)
		g.Run("submit", "--wait", "--dataset", name, "--stream", "--", "curl", "-s", "-r", "0-0", "{input}") // so that the files have hashes
		blocker := strings.TrimSpace(g.Run("submit", "--", "sleep", "600"))
		g.Eventually("the slot is taken", func() bool { return strings.Contains(g.Run("jobs", blocker), "running") })
		before, tasks := served(), []string(nil)
		for range 3 {
			tasks = append(tasks, strings.TrimSpace(g.Run(append(append([]string{"submit", "--dataset", name}, command...), "{input}")...)))
		}
		g.Run("cancel", blocker)
		for _, task := range tasks {
			g.Run("wait", task)
			g.Run("get", task, task)
			for k := range files {
				if string(must(os.ReadFile(filepath.Join(g.Work, task, fmt.Sprint(k), "stdout")))) != text(k) {
					t.Errorf("job %s.%d did not get its file", task, k)
				}
			}
		}
		if times := (served() - before) / (files * size); times > 1.5 {
			t.Errorf("%s files were served %.2f times", name, times)
		}
	}
}
