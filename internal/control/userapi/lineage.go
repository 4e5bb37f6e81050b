package userapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// A lineage is logged in one command with each task that inherits it, which bounds its size.
const (
	maxLeftOut      = 10_000
	maxLeftOutBytes = 2 << 20
	maxCodeBytes    = 512 << 10
	maxEqualBytes   = 1 << 20
	maxReadsBytes   = 512 << 10
)

// lineageReader gathers the lineage of some tasks, with each task in it once.
type lineageReader struct {
	r            pebble.Reader
	lineage      *api.Lineage
	tasks        map[uint64]bool
	left         map[string]bool
	bytes        int // of what is left out
	equalBytes   int
	readsBytes   int
	hasReads     map[uint64]bool
	withoutReads bool   // which take another pass over their jobs
	unfinished   uint64 // a task whose failed jobs are yet to be retried, and not left out
	brief        bool   // do not compare the tasks' own inputs, which reads all their jobs
}

func newLineageReader(r pebble.Reader) *lineageReader {
	return &lineageReader{r: r, lineage: &api.Lineage{}, tasks: map[uint64]bool{}, left: map[string]bool{}, hasReads: map[uint64]bool{}}
}

// readLineage says what the outputs of some tasks come from, and what they leave out.
func readLineage(r pebble.Reader, tasks ...uint64) (*api.Lineage, error) {
	return newLineageReader(r).readAll(tasks)
}

// datasetLineage is readLineage for the tasks whose outputs some datasets hold. It is nil if there are none.
func datasetLineage(r pebble.Reader, datasets ...*catalog.Header) (*api.Lineage, error) {
	l := newLineageReader(r)
	var sources []*catalog.Source
	for _, h := range datasets {
		sources = append(sources, h.GetSeal().Sources()...)
	}
	var tasks []uint64
	for _, source := range sources {
		tasks = append(tasks, source.GetTask())
		chain, err := queue.ReadChain(r, source.GetTask())
		for _, job := range source.GetFailedJobs() { // a retry may have made them good since, but not for the dataset
			if err == nil {
				err = l.leaveOutJob(chain, job)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if len(tasks) == 0 {
		return nil, nil
	}
	return l.readAll(tasks)
}

func (l *lineageReader) readAll(tasks []uint64) (*api.Lineage, error) {
	for _, task := range tasks {
		if err := l.read(task); err != nil {
			return nil, err
		}
	}
	code := l.lineage.GetCode()
	slices.SortStableFunc(code, func(a, b *api.Code) int { return cmp.Compare(a.GetTask(), b.GetTask()) })
	code = slices.CompactFunc(code, func(a, b *api.Code) bool { return a.GetTask() == b.GetTask() })
	size := 0
	for i, c := range slices.Backward(code) {
		size += proto.Size(c)
		if size > maxCodeBytes {
			code = code[i+1:]
			break
		}
	}
	l.lineage.Code = code
	return l.lineage, nil
}

func (l *lineageReader) read(task uint64) error {
	if l.tasks[task] {
		return nil
	}
	l.tasks[task] = true
	chain, err := queue.ReadChain(l.r, task)
	if errors.Is(err, record.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := cmp.Or(l.readEarlier(chain), l.readVerdict(chain[0])); err != nil {
		return err
	}
	if !l.brief {
		equal, err := findEqualInputs(l.r, chain)
		if err != nil {
			return err
		}
		l.noteEqual(equal)
	}
	if !l.withoutReads {
		reads, err := readsOf(chain)
		if err != nil {
			return err
		}
		l.noteReads(reads)
	}
	if original := chain[0].Info.GetRetryOf(); original != 0 {
		l.leaveOut(&api.Omission{Task: task, Reason: fmt.Sprintf("it is a retry, and has only some jobs of task %d", original)})
	}
	if share := chain[0].Info.GetSpec().GetProgram().GetSample(); share != 0 {
		l.leaveOut(&api.Omission{Task: task, Sample: share, Reason: fmt.Sprintf("it is a sample: it ran only %.6g%% of each file's entries", 100*share)})
	}
	for _, v := range chain {
		if v.Progress.GetCommitted() > 0 {
			l.lineage.Code = append(l.lineage.Code, codeOf(v))
		}
		// The first releases kept max_jobs even if it left nothing out, and then it is not known whether it did.
		if info := v.Info; info.GetTrial() != "" || info.GetRetryOf() == 0 && !info.GetUnplanned() && info.GetSpec().GetMaxJobs() == info.GetTotal() {
			kept := cmp.Or(info.GetTrial(), fmt.Sprintf("its first %d jobs", info.GetTotal()))
			l.leaveOut(&api.Omission{Task: task, Reason: "it was a trial: --max-jobs ran only " + kept})
		}
		if v.Progress.GetSkipped() == 0 {
			continue
		}
		err := v.Histories(func(job uint32, h *queue.History) error {
			var read *queue.Job
			for _, o := range h.GetSkipped() {
				o.Task, o.Job = task, &job
				if len(o.GetInputs()) != 1 && !l.full() {
					var err error
					if read == nil {
						read, err = v.Job(job)
					}
					if err == nil {
						err = nameLeftOut(l.r, read, o)
					}
					if err != nil {
						return err
					}
				}
				l.leaveOut(o)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if task == l.unfinished {
		return nil
	}
	return chain.Each(0, queue.Failed, func(_ *queue.View, job uint32) (bool, error) { return true, l.leaveOutJob(chain, job) })
}

func (l *lineageReader) leaveOutJob(chain queue.Chain, number uint32) error {
	o := &api.Omission{Task: chain[0].ID, Job: &number}
	if !l.full() {
		job, err := describeJob(l.r, chain, number, true)
		if err != nil {
			return err
		}
		o.Inputs, o.Reason = job.GetInputs(), cmp.Or(job.GetReason(), "it had failed when the dataset was made")
	}
	l.leaveOut(o)
	return nil
}

func (l *lineageReader) full() bool {
	return len(l.lineage.GetLeftOut()) == maxLeftOut || l.bytes > maxLeftOutBytes
}

// readEarlier adds the lineage of the tasks before one. Those of the first releases kept no copy of it.
func (l *lineageReader) readEarlier(chain queue.Chain) error {
	if original := chain[0].Info.GetRetryOf(); original != 0 {
		var err error
		if chain, err = queue.ReadChain(l.r, original); err != nil {
			return err
		}
	}
	logged := len(chain[0].Info.GetAwaits()) > 0 // or it will be, when the task starts
	for _, v := range chain {
		inherited, err := v.Inherited()
		if err != nil {
			return err
		}
		if inherited == nil {
			continue
		}
		l.lineage.Code = append(l.lineage.Code, inherited.GetCode()...)
		l.lineage.MoreLeftOut, logged = max(l.lineage.GetMoreLeftOut(), inherited.GetMoreLeftOut()), true
		for _, o := range inherited.GetLeftOut() {
			l.leaveOut(o)
		}
		l.noteEqual(inherited.GetEqualInputs())
		l.noteVerdicts(inherited.GetVerdicts()...)
		l.noteReads(inherited.GetReads()...)
	}
	if logged {
		return nil
	}
	for _, source := range chain[0].Info.GetSources() {
		if err := l.read(source); err != nil {
			return err
		}
	}
	return nil
}

// noteEqual keeps one more when the room is used up, without its files: those can then never be shown to be copies.
func (l *lineageReader) noteEqual(all []*api.EqualInputs) {
	for _, equal := range all {
		noted := l.lineage.GetEqualInputs()
		same := func(e *api.EqualInputs) bool {
			return e.GetTask() == equal.GetTask() && e.GetDataset() == equal.GetDataset()
		}
		if l.equalBytes > maxEqualBytes || slices.ContainsFunc(noted, same) {
			continue
		}
		if l.equalBytes += proto.Size(equal); l.equalBytes > maxEqualBytes {
			equal.Files = nil
		}
		l.lineage.EqualInputs = append(noted, equal)
	}
}

func (l *lineageReader) leaveOut(o *api.Omission) {
	name := fmt.Sprint(o.GetTask(), o.Job != nil, o.GetJob(), o.Step != nil, o.GetStep(), o.GetSample())
	if l.left[name] {
		return
	}
	l.left[name] = true
	if l.full() {
		l.lineage.MoreLeftOut++
		return
	}
	l.lineage.LeftOut, l.bytes = append(l.lineage.LeftOut, o), l.bytes+proto.Size(o)
}

// codeOf leaves out the command of a private task, since the tasks that follow it may not be private.
func codeOf(v *queue.View) *api.Code {
	hash := func(u *api.Upload) string {
		return hex.EncodeToString(u.ContentHash())
	}
	spec := v.Info.GetSpec()
	code := &api.Code{
		Task: v.ID, RetryOf: v.Info.GetRetryOf(), Committed: v.Progress.GetCommitted(),
		Sent: hash(spec.GetBundle()), Image: cmp.Or(hash(spec.GetImage()), spec.GetProgram().GetImagePath()), Software: spec.GetSoftware(),
		Owner: v.Progress.GetUser(), Readers: v.Progress.GetReaders(),
	}
	if !spec.GetPrivate() {
		code.Command, code.Merge = spec.GetProgram().GetCommand(), spec.GetProgram().GetMerge()
		for _, in := range spec.SecondInputs() {
			code.SecondInputs = append(code.SecondInputs, in.Typed())
		}
	}
	return code
}

// leftOutWarnings tells whoever builds on some outputs that they are not whole.
func leftOutWarnings(ctx context.Context, r pebble.Reader, lineage *api.Lineage) []string {
	lineage = visible(ctx, r, lineage, "")
	if summary := lineage.Summary(); summary != "" {
		return append(lineage.Doubts(), "this comes from incomplete results: "+summary)
	}
	return lineage.Doubts()
}
