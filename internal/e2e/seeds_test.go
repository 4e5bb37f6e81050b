package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/data/rootfile/rootfiletest"
	"example.org/tess/internal/results"
)

func TestAJobsSeedsAreInItsRecord(t *testing.T) {
	s := startSamples(t)
	s.Write(s.Archive, "events/a.root", rootfiletest.Tree(t, 1, 1))
	s.Write(s.Archive, "events/b.root", rootfiletest.Tree(t, 2, 1))
	s.Run("dataset", "add", "events", "events")
	const ranges, echo = "--dataset events --files-per-job 2 --entries Events ", ": {input} {first} {last}; echo {seed}"
	for _, c := range []struct {
		task   string
		listed int
		used   []int // their places in the list, or nil if the pilot chooses
	}{
		{s.submit("--count 2 --slices 3", "echo", "{seed}"), 3, []int{0, 1, 2}},
		{s.submit(ranges+"--entries-per-step 5000 --seeds-per-file 4", "sh", "-c", echo), 8, []int{0, 1, 2, 4, 5, 6}},
		{s.submit(ranges+"--preview", "sh", "-c", echo), 200, nil},
	} {
		dir, manifest := t.TempDir(), results.Manifest{}
		s.Run("wait", c.task)
		s.Run("get", c.task, dir)
		if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, results.ManifestName))), &manifest); err != nil {
			t.Fatal(err)
		}
		for _, job := range manifest.Jobs {
			name, list := fmt.Sprint(c.task, ".", job.Job), strings.Trim(fmt.Sprint(job.Seeds), "[]")
			var used []int
			for seed := range strings.FieldsSeq(s.Run("logs", "--stdout", name)) {
				used = append(used, slices.Index(strings.Fields(list), seed))
			}
			rising := slices.IsSorted(used) && len(slices.Compact(slices.Clone(used))) == len(used) && used[0] == 0
			if len(job.Seeds) != c.listed || !rising || c.used != nil && !slices.Equal(used, c.used) || !strings.Contains(s.Run("show", name), list) {
				t.Errorf("job %s has used the seeds at %v of %s", name, used, list)
			}
		}
	}
	s.fails("--seeds-per-file 125 or more", "wait "+s.submit(ranges+"--entries-per-step 100", "sh", "-c", echo))
	s.fails("needs --entries", "submit --seeds-per-file 5 -- echo {seed}")
}
