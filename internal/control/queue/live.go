package queue

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// A liveJob is the History of a running job. Between commands it is encoded, which takes a fifth of the memory
// and leaves the collector nothing to trace.
type liveJob struct {
	encoded []byte
	decoded *History // while a command works on it
}

// history is for reading. A command that may change it calls step.history.
func (j liveJob) history() *History {
	if j.decoded != nil {
		return j.decoded
	}
	h := &History{}
	if err := proto.Unmarshal(j.encoded, h); err != nil {
		panic(err) // this process has encoded it
	}
	return h
}

// RunningJobs are those that a task had between two commands. Decoding them is left to the reader, so that the log does not wait for it.
type RunningJobs struct{ byNumber map[uint32]liveJob }

// Len counts them.
func (r *RunningJobs) Len() int { return len(r.byNumber) }

// Attempts returns those that were live, by job and then oldest first.
func (r *RunningJobs) Attempts() []*Run {
	runs := make([]*Run, 0, r.Len())
	for _, job := range slices.Sorted(maps.Keys(r.byNumber)) {
		for _, run := range r.byNumber[job].history().GetRuns() {
			if run.Live() {
				runs = append(runs, run)
			}
		}
	}
	return runs
}

// A jobOf names one of an open task's jobs.
type jobOf struct {
	task *task
	job  uint32
}

// setLive makes h the history of a running job, with any changes that the rest of the command makes to it.
func (t *task) setLive(s *step, job uint32, h *History) {
	if t.live == nil {
		t.live = map[uint32]liveJob{}
	}
	t.live[job], s.decoded = liveJob{decoded: h}, append(s.decoded, jobOf{t, job})
}

// encodeLive encodes the histories of those jobs that still run.
func encodeLive(jobs []jobOf) error {
	for _, j := range jobs {
		if h := j.task.live[j.job].decoded; h != nil {
			encoded, err := record.Encode(h)
			if err != nil {
				return err
			}
			j.task.live[j.job] = liveJob{encoded: encoded}
		}
	}
	return nil
}

// CountLive counts the attempts that have not ended, and that match. match must not call the queue.
func (q *Queue) CountLive(match func(*Run) bool) (attempts int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.open {
		for _, j := range t.live {
			for _, run := range j.history().GetRuns() {
				if run.Live() && match(run) {
					attempts++
				}
			}
		}
	}
	return attempts
}
