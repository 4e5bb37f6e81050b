package userapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/condor"
)

const anyArch = api.ArchTag + "any"

// retry submits some of a task's jobs again, under the same numbers, as a task of its owner.
func (svc *Service) retry(ctx context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	laidOver, intent := req.LaidOver, req.GetIntent()
	req.LaidOver, req.Intent = nil, nil // a repeat is laid over the first one's files
	digest, err := svc.identify(ctx, req.GetKey(), req, req.GetBundle())
	if err = cmp.Or(err, split.CheckNeeds(req.GetNeeds())); err != nil {
		return nil, err
	}
	ctx, original, unlock, err := svc.lockRetries(ctx, req.GetTask())
	if err != nil {
		return nil, err
	}
	defer unlock()
	var warnings []string
	result, err := svc.submit(ctx, req.GetKey(), digest, svc.Queue.RoomToStart, func(r pebble.Reader, t *draft) error {
		named, err := queue.Read(r, req.GetTask())
		if err != nil {
			return err
		}
		chain, err := queue.ReadChain(r, original)
		if err != nil {
			return err
		}
		if err := cmp.Or(checkLaidOver(chain, laidOver), checkFollows(r, chain, req.GetFollows())); err != nil {
			return err
		}
		p := &retryPlan{draft: t, req: req, named: named, asked: slices.Sorted(slices.Values(req.GetJobs()))}
		err = cmp.Or(svc.noteIntent(t, intent), p.plan(chain), svc.checkRetrier(ctx, r, chain[0]))
		t.seal.KeepsJobHolds = p.stayHeld > 0
		if p.stayHeld > 0 {
			warnings = []string{fmt.Sprintf("%s still held, until `tess release %d`", jobsAre(p.stayHeld), chain[0].ID)}
		}
		t.info.Warnings = warnings
		return err
	})
	if err == nil && result.Repeat {
		warnings, err = svc.firstWarnings(result.ID)
	}
	resp := &api.ControlResponse{Changed: result.Count, RetryTask: result.ID, Warnings: warnings}
	if err == nil && laidOver != nil {
		err = svc.front.View(ctx, func(r pebble.Reader) (err error) {
			resp.Merges, err = svc.mergesBehind(ctx, r, original, result.ID, *laidOver)
			return err
		})
	}
	return resp, err
}

// lockRetries keeps a task from being started or retried while a request is planned from it and logged, which must be
// under the context returned. The log would let a retry of the one job that stands for a waiting task follow that task's start,
// and both would then run all its jobs.
func (svc *Service) lockRetries(ctx context.Context, task uint64) (pinned context.Context, original uint64, unlock func(), err error) {
	if pinned, err = svc.Log.Pin(ctx); err != nil {
		return nil, 0, nil, err
	}
	err = svc.Log.View(func(r pebble.Reader) (err error) {
		original, err = originalOf(r, task)
		return err
	})
	if err != nil {
		return nil, 0, nil, err
	}
	unlock, err = svc.retries.lock(ctx, original)
	return pinned, original, unlock, err
}

// originalOf is the task that a retry is of. Any other id gives itself.
func originalOf(r pebble.Reader, task uint64) (uint64, error) {
	v, err := queue.Read(r, task)
	if errors.Is(err, record.ErrNotFound) {
		return task, nil
	} else if err != nil {
		return 0, err
	}
	return cmp.Or(v.Info.GetRetryOf(), task), nil
}

// A retryPlan picks the failed jobs, the cancelled ones if asked, and if it has new files or needs, those that a hold or another task keeps from ending.
type retryPlan struct {
	*draft
	req      *api.ControlRequest
	named    *queue.View
	asked    []uint32
	stayHeld uint32
}

func (p *retryPlan) plan(chain queue.Chain) error {
	// What an earlier retry changed stays changed.
	original, spec, info := chain[0], proto.CloneOf(chain[len(chain)-1].Info.GetSpec()), p.info
	spec.Needs = p.amend(spec.GetNeeds())
	if b := p.req.GetBundle(); b != nil {
		spec.Bundle = proto.CloneOf(b)
		spec.Bundle.Stored.Receipts = nil
	}
	info.Spec, info.RetryOf, info.EarlierRetries = spec, original.ID, uint32(len(chain)-1)
	info.Submitter, info.User, info.Groups = info.GetUser(), original.Info.GetUser(), original.Info.GetGroups()
	info.ReadUploads, info.Merges, info.FanIn = original.Info.GetReadUploads(), original.Info.GetMerges(), original.Info.GetFanIn()
	info.CountsRanges, info.Sampled = original.Info.GetCountsRanges(), original.Info.GetSampled()
	state := queue.Failed
	for _, v := range chain {
		info.MaySkip = max(info.GetMaySkip(), v.Info.GetMaySkip())
		if p.req.GetCancelled() || p.amends() && (v.Progress.GetHeld()+v.Progress.GetBlocked() > 0 || v.Progress.GetHold() != "") {
			state = ""
		}
	}
	if err := p.readFrom(original.Info.GetSources()...); err != nil {
		return err
	}
	err := chain.Each(0, state, func(v *queue.View, job uint32) (bool, error) { return true, p.consider(v, job) })
	if err != nil || info.GetTotal() > 0 {
		return err
	}
	what := fmt.Sprintf("task %d has no failed jobs", p.req.GetTask())
	if len(p.asked) > 0 {
		what = "none of those jobs has failed"
	}
	if !p.req.GetCancelled() && original.Progress.GetCancelled() > 0 {
		what += "; add --cancelled to run cancelled ones"
	}
	return record.Refuse(record.ErrTooEarly, "there is nothing to retry: %s", what)
}

func (p *retryPlan) amends() bool {
	return p.req.GetBundle() != nil || p.req.GetNeeds() != nil || p.req.GetDropsRequired()
}

// amend lays the request's needs over a task's or a job's.
func (p *retryPlan) amend(needs *api.Needs) *api.Needs {
	if p.req.GetDropsRequired() {
		needs = queue.WithoutRequired(needs)
	}
	needs = queue.Override(needs, queue.Amended(needs, p.req.GetNeeds()))
	if slices.Contains(needs.GetTags(), anyArch) { // it has displaced the old architecture, and no machine has it
		needs.Tags = slices.DeleteFunc(needs.Tags, func(tag string) bool { return tag == anyArch })
	}
	return needs
}

// consider adds a job, which counts in v, if the retry is for it.
func (p *retryPlan) consider(v *queue.View, job uint32) error {
	if _, found := slices.BinarySearch(p.asked, job); len(p.asked) > 0 && !found {
		return nil
	}
	if state, err := p.named.State(job); err != nil || state == "" && p.named.Info.GetRetryOf() != 0 {
		return err
	}
	state, err := v.State(job)
	hold := v.Progress.GetHold()
	if err != nil || state == queue.Committed {
		return err
	}
	byHand, err := v.HeldByHand(job)
	held := state == queue.Held || hold != "" || byHand
	switch {
	case err != nil:
		return err
	case state == queue.Failed:
	case state == queue.Cancelled && p.req.GetCancelled():
		p.info.RerunsCancelled++
	case state != queue.Cancelled && p.amends() && (held || len(v.Progress.GetAwaits()) > 0):
		p.info.RerunsCancelled++
		p.info.TakesOver++
		if held && (hold == "" || queue.ByHand(hold) || byHand) { // what a person has held is theirs to release
			(*queue.Bits)(&p.seal.Held).Add(job)
			p.stayHeld++
		}
	default:
		return nil
	}
	if len(v.Info.GetAwaits()) > 0 { // it never started
		p.info.Awaits, p.info.Unplanned, p.info.StrictPlan = v.Info.GetAwaits(), v.Info.GetUnplanned(), v.Info.GetStrictPlan()
	}
	p.info.With, p.info.Friends = v.Info.GetWith(), v.Info.GetFriends()
	p.info.Seeds, p.info.SeedsPerJob = v.Info.GetSeeds(), v.Info.GetSeedsPerJob()
	if v.Info.GetUnplanned() {
		return p.add(&queue.Plan{})
	}
	plan, err := v.Plan(job)
	if err != nil {
		return err
	}
	if plan.GetNeeds() != nil {
		plan.Needs = queue.Amended(p.info.GetSpec().GetNeeds(), p.amend(plan.GetNeeds()))
	}
	plan.Args = condor.Retried(p.info.GetSpec().GetProgram().GetCommand(), plan.GetArgs(), p.info.GetRetryOf())
	return p.add(plan)
}
