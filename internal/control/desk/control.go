package desk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
)

const maxNamedJobs = 100_000

// Control implements api.TasksHandler.
func (d *Desk) Control(ctx context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	action, known := map[string]queue.Control_Action{
		"cancel": queue.Control_ACTION_CANCEL, "hold": queue.Control_ACTION_HOLD, "release": queue.Control_ACTION_RELEASE,
		"rm": queue.Control_ACTION_REMOVE, "retry": queue.Control_ACTION_UNSPECIFIED,
	}[req.GetAction()]
	if !known {
		return nil, invalid("%.40q is not an action: use cancel, hold, release, retry or rm", req.GetAction())
	}
	if len(req.GetJobs()) > maxNamedJobs {
		return nil, invalid("a request may name at most %d jobs", maxNamedJobs)
	}
	if len(req.GetKey()) > maxKey {
		return nil, invalid("a key may have at most %d bytes", maxKey)
	}
	caller := auth.Caller(ctx)
	c := &queue.Control{Action: action, Task: req.GetTask(), Jobs: req.GetJobs(), By: caller.GetName(), Key: req.GetKey(), Recorded: d.Known(queue.Chains)}
	if action == queue.Control_ACTION_REMOVE {
		unlock, err := d.outputs.lock(ctx, req.GetTask())
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	var warnings []string
	earlier, err := read(ctx, d, func(r pebble.Reader) (*api.ControlResponse, error) {
		if changed, found, err := c.Repeats(r); found || err != nil {
			return &api.ControlResponse{Changed: changed}, err
		}
		v, err := queue.Read(r, req.GetTask())
		if err != nil {
			return nil, err
		}
		if !mayControl(caller, v.Info.GetUser()) {
			return nil, record.Refuse(record.ErrDenied, "task %d is another user's", v.ID)
		}
		for _, job := range req.GetJobs() {
			if state, err := v.State(job); state == "" {
				return nil, cmp.Or(err, record.Refuse(record.ErrNotFound, "task %d has no job %d; jobs count from 0", v.ID, job))
			}
		}
		if action == queue.Control_ACTION_REMOVE {
			warnings, err = checkRemoval(ctx, r, v, req)
		}
		return nil, err
	})
	if earlier != nil || err != nil {
		return earlier, err
	}
	if req.GetAction() == "retry" {
		return d.retry(ctx, req)
	}
	result, err := d.propose(ctx, &queue.Command{Kind: &queue.Command_Control{Control: c}})
	return &api.ControlResponse{Changed: result.Count, Warnings: warnings}, err
}

// retry submits a task's failed jobs again, under the same numbers, as a task of its owner.
func (d *Desk) retry(ctx context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	digest, err := d.identify(req, req.GetBundle())
	if err = cmp.Or(err, split.CheckNeeds(req.GetNeeds())); err != nil {
		return nil, err
	}
	result, err := d.submit(ctx, req.GetKey(), digest, func(r pebble.Reader, t *draft) error {
		named, err := queue.Read(r, req.GetTask())
		if err != nil {
			return err
		}
		chain, err := queue.ReadChain(r, cmp.Or(named.Info.GetRetryOf(), named.ID))
		if err != nil {
			return err
		}
		return planRetry(req, named, chain, t)
	})
	return &api.ControlResponse{Changed: result.Count, RetryTask: result.ID}, err
}

func planRetry(req *api.ControlRequest, named *queue.View, chain queue.Chain, t *draft) error {
	// What an earlier retry changed stays changed.
	original, spec := chain[0], proto.CloneOf(chain[len(chain)-1].Info.GetSpec())
	spec.Needs = queue.Override(spec.GetNeeds(), req.GetNeeds())
	if b := req.GetBundle(); b != nil {
		spec.Bundle = proto.CloneOf(b)
		spec.Bundle.Stored.Receipts = nil
	}
	t.info.Spec, t.info.RetryOf, t.info.EarlierRetries = spec, original.ID, uint32(len(chain)-1)
	t.info.Submitter, t.info.User, t.info.Groups = t.info.GetUser(), original.Info.GetUser(), original.Info.GetGroups()
	t.info.ReadUploads, t.info.Merges = original.Info.GetReadUploads(), original.Info.GetMerges()
	if err := t.readFrom(original.Info.GetSources()...); err != nil {
		return err
	}
	asked := slices.Sorted(slices.Values(req.GetJobs()))
	err := chain.Each(0, queue.Failed, func(v *queue.View, job uint32) (bool, error) {
		state, err := named.State(job)
		if _, found := slices.BinarySearch(asked, job); err != nil || state == "" || len(asked) > 0 && !found {
			return true, err
		}
		plan, err := v.Plan(job)
		if err != nil {
			return false, err
		}
		if plan.GetNeeds() != nil {
			plan.Needs = queue.Override(plan.GetNeeds(), req.GetNeeds())
		}
		return true, t.add(plan)
	})
	if err == nil && t.info.GetTotal() == 0 {
		what := fmt.Sprintf("task %d has no failed jobs", req.GetTask())
		if len(asked) > 0 {
			what = "none of those jobs has failed"
		}
		return record.Refuse(record.ErrTooEarly, "there is nothing to retry: %s", what)
	}
	return err
}
