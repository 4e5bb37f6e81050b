package userapi

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

const maxNamedJobs = 100_000

// Control implements api.TasksHandler.
func (svc *Service) Control(ctx context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	action, known := map[string]queue.Control_Action{
		"cancel": queue.Control_ACTION_CANCEL, "hold": queue.Control_ACTION_HOLD, "release": queue.Control_ACTION_RELEASE,
		"rm": queue.Control_ACTION_REMOVE, "priority": queue.Control_ACTION_PRIORITISE, "retry": queue.Control_ACTION_UNSPECIFIED,
	}[req.GetAction()]
	if !known {
		return nil, invalid("%.40q is not an action: use cancel, hold, release, priority, retry or rm", req.GetAction())
	}
	if len(req.GetJobs()) > maxNamedJobs {
		return nil, invalid("a request may name at most %d jobs", maxNamedJobs)
	}
	if len(req.GetKey()) > frontend.MaxKey {
		return nil, invalid("a key may have at most %d bytes", frontend.MaxKey)
	}
	caller := auth.Caller(ctx)
	c := &queue.Control{Action: action, Task: req.GetTask(), Jobs: req.GetJobs(), By: caller.GetName(), Key: req.GetKey(), Recorded: true}
	c.Lasting = action != queue.Control_ACTION_CANCEL
	c.Salvages = action == queue.Control_ACTION_CANCEL
	c.LeavesMark = action == queue.Control_ACTION_REMOVE
	c.SettlesRules = action == queue.Control_ACTION_RELEASE
	c.Wary = action == queue.Control_ACTION_RELEASE
	if action == queue.Control_ACTION_RELEASE {
		if err := svc.Datasets.Relieve(ctx, 0); err != nil {
			return nil, err
		}
	}
	if action == queue.Control_ACTION_PRIORITISE {
		if len(req.GetJobs()) > 0 {
			return nil, invalid("a priority is a whole task's")
		}
		if err := checkPriority(req.GetPriority()); err != nil {
			return nil, err
		}
		c.Priority = req.GetPriority()
	}
	if action == queue.Control_ACTION_REMOVE {
		unlock, err := svc.outputs.lock(ctx, req.GetTask())
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	if action == queue.Control_ACTION_REMOVE && len(req.GetStates()) > 0 { // only a retry changes the state of a task that has ended
		pinned, _, unlock, err := svc.lockRetries(ctx, req.GetTask())
		if err != nil {
			return nil, err
		}
		defer unlock()
		ctx = pinned
	}
	var warnings []string
	var recalls []*queue.Recall
	earlier, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.ControlResponse, error) {
		if changed, found, err := c.Repeats(r); found || err != nil {
			return &api.ControlResponse{Changed: changed}, err
		}
		chain, err := queue.ReadChain(r, req.GetTask())
		if req.GetAction() == "retry" && errors.Is(err, record.ErrNotFound) {
			return repeatedRetry(ctx, r, req, err)
		} else if err != nil {
			return nil, err
		}
		v := chain[0]
		if !frontend.MayControl(caller, v.Info.GetUser()) {
			return nil, record.Refuse(record.ErrDenied, "task %d is another user's", v.ID)
		}
		for _, job := range req.GetJobs() {
			if _, state, err := chain.Find(job); state == "" {
				return nil, cmp.Or(err, record.Refuse(record.ErrNotFound, "task %d has no job %d; jobs count from 0", v.ID, job))
			}
		}
		if action == queue.Control_ACTION_REMOVE {
			if warnings, err = svc.checkRemoval(r, v, req); err == nil {
				recalls, err = chain.Recalls(req.GetJobs())
			}
		}
		return nil, err
	})
	if earlier != nil || err != nil {
		return earlier, err
	}
	if req.GetAction() == "retry" {
		return svc.retry(ctx, req)
	}
	if action != queue.Control_ACTION_CANCEL && action != queue.Control_ACTION_REMOVE { // a retry takes over the holds and the priority that it saw
		var unlock func()
		if ctx, _, unlock, err = svc.lockRetries(ctx, req.GetTask()); err != nil {
			return nil, err
		}
		defer unlock()
	}
	for _, recall := range recalls {
		if _, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Recall{Recall: recall}}); err != nil {
			return nil, err
		}
	}
	result, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Control{Control: c}})
	if c.GetSalvages() {
		signal(svc.cancelled)
	}
	return &api.ControlResponse{Changed: result.Count, Warnings: warnings}, err
}
