package check

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/bench/history"
)

// Delivered is what reached the destination.
type Delivered struct {
	Tasks     int     `json:"tasks"`
	Jobs      int     `json:"jobs"`
	LastS     float64 `json:"last_s"`
	OverBound float64 `json:"over_bound"`
}

func (n *Night) checkDeliveries(r *Report) {
	if len(n.deliveries) == 0 {
		return
	}
	committed := map[uint64]map[string]*job{} // by task and folder
	for _, j := range n.jobs {
		if last := j.last(); last.State == history.Committed {
			if committed[last.Task] == nil {
				committed[last.Task] = map[string]*job{}
			}
			committed[last.Task][fmt.Sprint(last.Number)] = j
		}
	}
	r.Delivery = &Delivered{Tasks: len(n.deliveries)}
	for _, task := range slices.Sorted(maps.Keys(n.deliveries)) {
		files, last := n.followDelivery(task, r.Delivery)
		n.checkFolder(task, files, committed[task])
		switch {
		case last.State == "done" && (last.Jobs != len(committed[task]) || last.Jobs > 0 && files["manifest.json"].SHA256 == ""):
			n.violate("P2", "delivery ended early", "task %d has %d of %d jobs, or no manifest", task, last.Jobs, len(committed[task]))
		case last.State == "stopped" || last.State == "copying":
			n.violate("P2", "not delivered", "task %d is %s after %d jobs: %s", task, last.State, last.Jobs, last.Reason)
		}
		r.Delivery.Jobs += last.Jobs
	}
	r.Delivery.OverBound = r.Delivery.LastS / max(n.Bounds.DeliverS, n.Bounds.FinishS, 1e-9)
}

// followDelivery returns a task's folder as it was last seen, and what the grid last said.
func (n *Night) followDelivery(task uint64, all *Delivered) (files map[string]history.DeliveredFile, last *history.Delivery) {
	files, last = map[string]history.DeliveredFile{}, &history.Delivery{}
	results := 0
	for _, d := range n.deliveries[task] {
		for _, name := range slices.Sorted(maps.Keys(d.v.Files)) {
			if _, seen := files[name]; seen && !strings.HasPrefix(name, ".tess-parts/") {
				n.violate("P2", "delivered file changed", "%s of task %d, at %.1f s", name, task, d.t)
			} else if strings.HasSuffix(name, "/"+resultFile) {
				results++
			}
			files[name] = d.v.Files[name]
		}
		if d.v.Jobs > results || d.v.Jobs < last.Jobs {
			n.violate("P2", "delivery miscounted", "task %d had %d results at %.1f s, and was said to have %d after %d", task, results, d.t, d.v.Jobs, last.Jobs)
		}
		if d.v.Jobs != last.Jobs || d.v.State == "done" && last.State != "done" {
			all.LastS = max(all.LastS, d.t)
		}
		last = d.v
	}
	return files, last
}

// resultFile is what each job writes.
const resultFile = "result"

func (n *Night) checkFolder(task uint64, files map[string]history.DeliveredFile, committed map[string]*job) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		folder, file, _ := strings.Cut(name, "/")
		j, sum := committed[folder], files[name].SHA256
		switch {
		case sum == "" || slices.Contains([]string{"manifest.json", ".tess-task", ".tess-lists"}, folder):
		case j == nil:
			n.violate("P2", "stray delivered file", "%s of task %d is of no committed job", name, task)
		case file == resultFile && !slices.ContainsFunc(j.fetches, func(f *history.Fetch) bool { return f.Final && f.SHA256 == sum }):
			n.violate("P2", "wrong delivered file", "%s of task %d is not what was fetched", name, task)
		}
	}
}

// deliveredNumber is that of the job whose result has this path in its task's folder.
func deliveredNumber(path string) (uint64, bool) {
	folder, file, _ := strings.Cut(path, "/")
	number, err := strconv.ParseUint(folder, 10, 64)
	return number, err == nil && file == resultFile
}
