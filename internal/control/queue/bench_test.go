package queue

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.org/tess/api"
)

// deepQueue has 10M jobs in 20,000 tasks of 4,000 users, with 250,000 running, on a real disk.
type deepQueue struct {
	*member
	next    int
	running []*api.AttemptID
}

const deepTasks, deepJobs, deepRunning = 20_000, 500, 250_000

func newDeepQueue(b *testing.B) *deepQueue {
	opts := &pebble.Options{CacheSize: 256 << 20, MemTableSize: 64 << 20, Logger: quiet{pebble.DefaultLogger}}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d := &deepQueue{member: openMember(b, b.TempDir(), opts)}
	for task := range deepTasks {
		d.do(submitCommand(&Submit{Info: newInfo(fmt.Sprint("user", task%4000), deepJobs), Seal: &Seal{}}))
	}
	for len(d.running) < deepRunning {
		d.do(batchCommand(0, d.binds(nil, 1000)...))
	}
	return d
}

// binds takes each job from another task, which is the worst case: nothing is shared within a command.
func (d *deepQueue) binds(ops []*Op, n int) []*Op {
	for range n {
		id := &api.AttemptID{Task: uint64(d.next*7919%deepTasks + 1), Job: uint32(d.next / deepTasks), Attempt: 1}
		op := bindOp(id, uint64(d.next%deepRunning))
		op.Bind.Attempt.Site = fmt.Sprint("site", d.next%40)
		ops, d.running, d.next = append(ops, op), append(d.running, id), d.next+1
	}
	return ops
}

// BenchmarkJobs is the apply path alone. One operation is a start and a commit.
func BenchmarkJobs(b *testing.B) {
	const perCommand = 50
	d := newDeepQueue(b)
	d.q.Follow(func([]Change) {})
	var ops []*Op
	for b.Loop() {
		id := d.running[0]
		d.running = d.running[1:]
		report := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 100), Usage: &api.Usage{WallS: 4500, CpuS: 4400, ReadBytes: 11e9}}
		ops = d.binds(append(ops, &Op{Report: report}), 1)
		if len(ops) == 2*perCommand {
			for _, verdict := range d.do(batchCommand(0, ops...)).Verdicts {
				if verdict != Accepted {
					b.Fatal(verdict)
				}
			}
			ops = ops[:0]
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
}

func heap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkRestart times what a restarted member does, and then what a new leader does.
func BenchmarkRestart(b *testing.B) {
	d := newDeepQueue(b)
	for b.Loop() {
		d.restart()
	}
	start := time.Now()
	d.q.Follow(func([]Change) {})
	b.ReportMetric(time.Since(start).Seconds()*1000, "follow-ms")
	with := heap()
	d.q = nil
	b.ReportMetric((with-heap())/(deepTasks*deepJobs), "B/job")
}
