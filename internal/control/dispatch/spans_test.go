package dispatch

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

func TestJobsThatWereReadAheadServeOnlyUntilTheyChange(t *testing.T) {
	empty, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer empty.Close()
	task, other := &queue.Task{ID: 1}, queue.Change{Kind: queue.TaskStopped, Task: &queue.Task{ID: 2}}
	for name, c := range map[string]struct {
		change   queue.Change
		from, to uint32
		want     int
	}{
		"another task stops":      {other, 8, 10, 2},
		"the job before is bound": {queue.Change{Kind: queue.AttemptBound, Task: task, Job: 7}, 8, 10, 2},
		"the next is withdrawn":   {queue.Change{Kind: queue.JobWithdrawn, Task: task, Job: 10}, 8, 10, 2},
		"the first is withdrawn":  {queue.Change{Kind: queue.JobWithdrawn, Task: task, Job: 8}, 8, 10, 0},
		"the last is bound":       {queue.Change{Kind: queue.AttemptBound, Task: task, Job: 9}, 8, 10, 0},
		"their task is amended":   {queue.Change{Kind: queue.TaskRunnable, Task: task}, 8, 10, 0},
		"their task ends":         {queue.Change{Kind: queue.TaskEnded, Task: task}, 8, 10, 0},
		"fewer are wanted":        {other, 8, 9, 1},
		"more are wanted":         {other, 8, 11, 0},
		"earlier ones are wanted": {other, 7, 10, 0},
	} {
		read := &span{schedule.Span{Task: 1, From: 8, To: 10}, func() ([]*queue.Job, error) { return []*queue.Job{{Number: 8}, {Number: 9}}, nil }}
		ss := spans{generation: &generation{db: empty}, byTask: map[uint64]*span{1: read}}
		ss.outdate(c.change)
		if got := len(ss.take(schedule.Span{Task: 1, From: c.from, To: c.to})); got != c.want {
			t.Errorf("when %s, %d are used, want %d", name, got, c.want)
		}
	}
}
