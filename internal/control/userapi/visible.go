package userapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// visible returns a lineage with nothing but numbers and hashes of the tasks that the caller may not see, so it still says
// what is incomplete. A removed task whose readers were never recorded is shown only to heir, who owns the lineage.
func visible(ctx context.Context, r pebble.Reader, lineage *api.Lineage, heir string) *api.Lineage {
	if lineage = proto.CloneOf(lineage); lineage != nil {
		lineage.Reads = nil
	}
	caller, seen := auth.Caller(ctx), map[uint64]bool{}
	for _, c := range lineage.GetCode() {
		if c.GetOwner() != "" {
			seen[c.GetTask()] = frontend.MayRead(caller, c.GetOwner(), c.GetReaders())
		}
		c.Owner, c.Readers = "", nil
	}
	sees := func(task uint64) bool {
		if _, known := seen[task]; !known {
			p, err := queue.ReadProgress(r, task)
			seen[task] = err == nil && checkReader(ctx, task, p) == nil || errors.Is(err, record.ErrNotFound) && frontend.MayControl(caller, heir)
		}
		return seen[task]
	}
	for i, c := range lineage.GetCode() {
		if !sees(c.GetTask()) {
			lineage.Code[i] = &api.Code{Task: c.GetTask(), RetryOf: c.GetRetryOf(), Committed: c.GetCommitted(), Sent: c.GetSent()}
		}
	}
	for _, o := range lineage.GetLeftOut() {
		if !sees(o.GetTask()) {
			o.Inputs, o.Reason = nil, "left out, for a reason that only those who may see that task are told"
		}
	}
	for _, v := range lineage.GetVerdicts() {
		if !sees(v.GetTask()) {
			v.Reason = "only those who may see that task are told why"
		}
	}
	for _, equal := range lineage.GetEqualInputs() {
		if equal.Files = nil; !sees(equal.GetTask()) {
			equal.Dataset, equal.Path, equal.SameAs = "", "", ""
		}
	}
	return lineage
}

// hideMerge hides a merge from the groups that may not see its source, whose environment, files and outputs it has.
// Its retries are hidden as it is.
func (svc *Service) hideMerge(r pebble.Reader, info *queue.Info) error {
	if info.GetMerges() == "" {
		return nil
	}
	model := info.GetRetryOf()
	if model == 0 {
		model = info.GetSources()[0]
	}
	p, err := queue.ReadProgress(r, model)
	if err != nil {
		return err
	}
	info.HideLike(p)
	return nil
}

// checkInputsReader refuses a caller who may not now read all that a task runs over.
func checkInputsReader(ctx context.Context, r pebble.Reader, spec *api.TaskSpec) error {
	for _, ref := range spec.GetDatasets() {
		if err := datasets.CheckReader(ctx, r, ref); err != nil {
			return err
		}
	}
	for _, source := range spec.GetInputTasks() {
		if _, err := readChain(ctx, r, source); err != nil {
			return err
		}
	}
	return checkSecondsReader(ctx, r, spec)
}

// admittedToInputs is datasets.Admitted for each dataset that a task reads.
func admittedToInputs(ctx context.Context, r pebble.Reader, d *api.Directory, spec *api.TaskSpec) (context.Context, error) {
	refs := slices.Clone(spec.GetDatasets())
	for _, in := range spec.SecondInputs() {
		if in.GetTask() == 0 {
			refs = append(refs, in.GetDataset())
		}
	}
	for _, ref := range refs {
		h, err := catalog.Recall(r, ref)
		if err != nil {
			return nil, err
		}
		ctx = datasets.Admitted(ctx, d, h)
	}
	return ctx, nil
}

// checkRetrier asks of a retry, which may bring any program, the rights that a new task would need.
func (svc *Service) checkRetrier(ctx context.Context, r pebble.Reader, original *queue.View) error {
	if original.Info.GetMerges() != "" {
		if _, err := readChain(ctx, r, original.Info.GetSources()[0]); err != nil {
			return err
		}
	}
	return cmp.Or(checkInputsReader(ctx, r, original.Info.GetSpec()), svc.delivery.CheckRetry(ctx, r, original.ID))
}

// checkMergeReader keeps what a merge has of its source from those who may not see that. A merge that was
// logged before Info.hidden_from existed has all of its owner's groups as readers.
func checkMergeReader(ctx context.Context, r pebble.Reader, v *queue.View) error {
	if v.Info.GetMerges() == "" || frontend.MayControl(auth.Caller(ctx), v.Info.GetUser()) {
		return nil
	}
	for _, source := range v.Info.GetSources() {
		chain, err := readChain(ctx, r, source)
		if err == nil {
			err = checkMergeReader(ctx, r, chain[0])
		}
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return err
		}
	}
	return nil
}
