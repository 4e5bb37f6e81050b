package userapi

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// The leader's memory is ahead of its snapshots, so it may look for a merge's parts in one from before the merge started.
func TestTheJobThatStandsForAWaitingMergeIsNeverUnblocked(t *testing.T) {
	l := newLog(t)
	source := l.submit(&queue.Info{User: "ada"})
	merge := l.submit(&queue.Info{User: "ada", Merges: "o", Sources: []uint64{source}, Awaits: []uint64{source}, Unplanned: true})
	if nodes, err := readMergeNodes(l.batch, merge); err != nil || len(nodes) > 0 {
		t.Errorf("got %+v and %v, want no job that is ready", nodes, err)
	}
}

func TestAJobOfAMergeIsNeverGivenNoParts(t *testing.T) {
	if checkParts(&queue.Unblock{}) == nil {
		t.Error("a job may run with no parts")
	}
	for _, sound := range []*queue.Unblock{{Files: []*api.File{{}}}, {Failure: "a part has failed"}} {
		if err := checkParts(sound); err != nil {
			t.Error(err)
		}
	}
}

// A testLog applies commands to a queue of its own.
type testLog struct {
	t     *testing.T
	queue *queue.Queue
	batch *pebble.Batch
}

func newLog(t *testing.T) *testLog {
	db, err := pebble.Open(t.TempDir(), &pebble.Options{})
	l := &testLog{t: t, queue: queue.New()}
	l.check(err)
	l.batch = db.NewIndexedBatch()
	t.Cleanup(func() { l.batch.Close(); db.Close() })
	l.check(l.queue.Restore(db))
	return l
}

func (l *testLog) check(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// submit logs a task of one job.
func (l *testLog) submit(info *queue.Info) uint64 {
	var pages queue.Pager
	l.check(pages.Add(&queue.Plan{}))
	info.Spec, info.Span, info.Total = &api.TaskSpec{}, 1, 1
	cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: info, Pages: pages.Take(), Seal: &queue.Seal{}, MaxQueued: 10, MaxQueuedPerUser: 10,
	}}})
	l.check(err)
	result, err := l.queue.Apply(l.batch, time.Now(), cmd)
	l.check(err)
	l.check(result.(queue.Result).Err)
	return result.(queue.Result).ID
}
