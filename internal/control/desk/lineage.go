package desk

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// A lineage is logged in one command with each task that inherits it, which bounds its size.
const (
	maxLeftOut      = 10_000
	maxLeftOutBytes = 2 << 20
	maxCodeBytes    = 512 << 10
)

// lineageReader gathers the lineage of some tasks, with each task in it once.
type lineageReader struct {
	r       pebble.Reader
	lineage *api.Lineage
	tasks   map[uint64]bool
	left    map[string]bool
	bytes   int // of what is left out
}

// readLineage says what the outputs of some tasks come from, and what they leave out. It is nil for no tasks.
func readLineage(r pebble.Reader, tasks ...uint64) (*api.Lineage, error) {
	if len(tasks) == 0 {
		return nil, nil
	}
	l := &lineageReader{r: r, lineage: &api.Lineage{}, tasks: map[uint64]bool{}, left: map[string]bool{}}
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
		if size += proto.Size(c); size > maxCodeBytes {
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
	if err := l.readEarlier(chain); err != nil {
		return err
	}
	if original := chain[0].Info.GetRetryOf(); original != 0 {
		l.leaveOut(&api.Omission{Task: task, Reason: fmt.Sprintf("it is a retry, and has only some jobs of task %d", original)})
	}
	for _, v := range chain {
		if v.Progress.GetCommitted() > 0 {
			l.lineage.Code = append(l.lineage.Code, codeOf(v))
		}
		// The first releases kept max_jobs even if it left nothing out, and then it is not known whether it did.
		if info := v.Info; info.GetTrial() != "" || info.GetRetryOf() == 0 && info.GetSpec().GetMaxJobs() == info.GetTotal() {
			kept := cmp.Or(info.GetTrial(), fmt.Sprintf("its first %d jobs", info.GetTotal()))
			l.leaveOut(&api.Omission{Task: task, Reason: "it was a trial: --max-jobs ran only " + kept})
		}
	}
	return nil
}

// readEarlier adds the lineage of the tasks before one. Those of the first releases kept no copy of it.
func (l *lineageReader) readEarlier(chain queue.Chain) error {
	if original := chain[0].Info.GetRetryOf(); original != 0 {
		var err error
		if chain, err = queue.ReadChain(l.r, original); err != nil {
			return err
		}
	}
	for _, v := range chain {
		inherited, err := v.Inherited()
		if err != nil {
			return err
		}
		if inherited == nil {
			continue
		}
		l.lineage.Code = append(l.lineage.Code, inherited.GetCode()...)
		l.lineage.MoreLeftOut += inherited.GetMoreLeftOut()
		for _, o := range inherited.GetLeftOut() {
			l.leaveOut(o)
		}
		return nil
	}
	for _, source := range chain[0].Info.GetSources() {
		if err := l.read(source); err != nil {
			return err
		}
	}
	return nil
}

func (l *lineageReader) leaveOut(o *api.Omission) {
	name := fmt.Sprint(o.GetTask(), o.Job != nil, o.GetJob(), o.Step != nil, o.GetStep())
	if l.left[name] {
		return
	}
	l.left[name] = true
	if len(l.lineage.GetLeftOut()) == maxLeftOut || l.bytes > maxLeftOutBytes {
		l.lineage.MoreLeftOut++
		return
	}
	l.lineage.LeftOut, l.bytes = append(l.lineage.LeftOut, o), l.bytes+proto.Size(o)
}

// codeOf leaves out the command of a private task, since the tasks that follow it may not be private.
func codeOf(v *queue.View) *api.Code {
	hash := func(u *api.Upload) string {
		for _, m := range u.GetManifest().GetMembers() {
			return hex.EncodeToString(m.GetHash())
		}
		return ""
	}
	spec := v.Info.GetSpec()
	code := &api.Code{
		Task: v.ID, RetryOf: v.Info.GetRetryOf(), Committed: v.Progress.GetCommitted(),
		Sent: hash(spec.GetBundle()), Image: cmp.Or(hash(spec.GetImage()), spec.GetProgram().GetImagePath()),
	}
	if !spec.GetPrivate() {
		code.Command, code.Merge = spec.GetProgram().GetCommand(), spec.GetProgram().GetMerge()
	}
	return code
}

// leftOutWarnings tells whoever builds on some outputs that they are not whole.
func leftOutWarnings(lineage *api.Lineage) []string {
	if summary := lineage.Summary(); summary != "" {
		return []string{"this comes from incomplete results: " + summary}
	}
	return nil
}
