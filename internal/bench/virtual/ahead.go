package virtual

import "example.org/tess/internal/control/schedule"

// tellUse gives the scheduler what the log has of an ended task: its jobs' inputs.
func tellUse(w *world, t *task) {
	var inputs []schedule.Input
	for _, at := range t.Jobs {
		inputs = inputs[:0]
		for _, id := range w.jobs[at].inputs {
			inputs = append(inputs, schedule.Input{File: uint64(id), Size: w.files[id].size})
		}
		w.sched.Ahead().Used(t.spec.ID, inputs, w.now-t.endedS)
	}
}

// eachNewDataset calls fn for those that enter the catalogue after time 0. The others are no news: a scenario leaves out
// the bulk of the archive, which nobody reads.
func eachNewDataset(w *world, fn func(addedS float64, tell func())) {
	for i := 0; i < len(w.Files); {
		first := &w.Files[i]
		var files []schedule.Input
		var bytes int64
		for ; i < len(w.Files) && w.Files[i].Dataset == first.Dataset && w.Files[i].AddedS == first.AddedS; i++ {
			if first.AddedS > 0 {
				files, bytes = append(files, schedule.Input{File: uint64(i), Size: w.Files[i].Size}), bytes+w.Files[i].Size
			}
		}
		if len(files) > 0 {
			fn(first.AddedS, func() { w.sched.Ahead().Added(files, bytes, w.now-first.AddedS) })
		}
	}
}

// recallUse tells a new leader's scheduler what the last one knew.
func recallUse(w *world) {
	for i := range w.tasks {
		if t := &w.tasks[i]; t.left == 0 {
			tellUse(w, t)
		}
	}
	eachNewDataset(w, func(addedS float64, tell func()) {
		if addedS <= w.now {
			tell()
		}
	})
}
