package factory

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/api/resource"
	"example.org/tess/internal/platform/dial"
)

// A factory offers what its pilots have had, or else a job that fits none of them would have pilots started for ever.
// But they may have met a passing fault, such as a full disk. So when none has joined for a while it also asks about
// all that the site's file allows, and if there is more work for that, it starts one pilot as a trial.
const (
	// trialCycles is that while. It doubles with each trial that shows nothing new, so many times.
	trialCycles, trialDoublings = 16, 4
	// remembered is how many pilots in a row must have less, at least, for the most that one had to be forgotten.
	remembered = 32
)

// A size is the most that some pilots have had. A zero is unknown.
type size struct {
	resource.Vector
	seconds float64
}

func (s size) widened(o size) size {
	return size{s.Max(o.Vector), max(s.seconds, o.seconds)}
}

// experience is what a factory has learned since it started.
type experience struct {
	tags         []string
	newer, older size
	joins        int // as the policy last counted them
	newerSince   int // joins
	quiet        int // cycles since the last
	trying       bool
	trials       int // in a row that showed nothing new
}

func (x *experience) most() size { return x.newer.widened(x.older) }

// learn takes a cycle's answer, and how many pilots have joined in all. It reports whether the answer was to a hope that a pilot has now tested.
func (x *experience) learn(answer *api.OfferResponse, joins int) (tested bool) {
	largest, before := answer.GetLargest(), x.most()
	tested = joins > x.joins && (x.trying || x.joins == 0)
	if largest != nil { // the site may have gone back to an earlier release
		x.tags = slices.DeleteFunc(x.tags, api.IsBuildTag)
	}
	x.tags = slices.Compact(slices.Sorted(slices.Values(slices.Concat(x.tags, largest.GetTags()))))
	if x.quiet++; joins > x.joins {
		if x.trying {
			x.trials++
		}
		x.joins, x.quiet, x.trying = joins, 0, false
	}
	if largest == nil {
		return tested
	}
	if joins-x.newerSince >= remembered {
		x.older, x.newer, x.newerSince = x.newer, size{}, joins
	}
	x.newer = x.newer.widened(size{largest.GetTotal().Vector(), answer.GetLongestS()})
	if now := x.most(); !now.Within(before.Plus(1, before.Vector)) || now.seconds/2 > before.seconds {
		x.trials = 0
	}
	return tested
}

func (x *experience) trialDue() bool {
	return x.joins == 0 || x.quiet >= trialCycles<<min(x.trials, trialDoublings)
}

// least ignores a zero, which is unknown.
func least[T int64 | float64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// request describes a pilot like those that have joined, or for a trial, the best that the site's file allows.
func (f *Factory) request(trial bool, lendable int, problem string) *api.OfferRequest {
	p, had := f.cfg.Pilot, f.seen.most()
	asked := resource.Vector{Cores: p.Cores, GPUs: p.GPUs, Memory: int64(p.Memory), Disk: int64(p.Disk)}
	tags := slices.Concat(f.cfg.tags, f.seen.tags)
	if trial {
		had = size{}
	}
	if trial || f.seen.joins == 0 || len(f.seen.tags) == 0 { // pilot.program may be of another release
		tags = append(append(tags, api.BuildTags()...), api.TraceTag)
	}
	if len(f.seen.tags) == 0 { // until a pilot has shown whether it can isolate its jobs, and on what processor
		tags = append(tags, api.SoftwareTag)
		if !slices.ContainsFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, api.ArchTag) }) {
			tags = append(tags, api.ArchTag+"amd64", api.ArchTag+"arm64")
		}
	}
	if f.seen.joins == 0 { // those that it has heard are old, and may be of another file
		had = size{Vector: asked.Or(had.Vector)}
	}
	had.Cores, had.GPUs = asked.Cores, asked.GPUs // which every pilot that joins lends
	idle := p.Idle.Std().Seconds()
	if f.cfg.wholeNodes() { // dismissing a pilot would not free its node
		idle = 0
	}
	return &api.OfferRequest{
		Factory: f.cfg.id(), TimeS: least(p.usableTime().Seconds(), had.seconds), Lendable: uint32(lendable),
		CycleS: f.cfg.Cycle.Std().Seconds(), IdleS: idle, Problem: api.Text(problem), Holding: f.holding(lendable), DryRun: f.dryRun, OldestKey: f.oldestKey(),
		Machine: &api.Machine{
			Tags: slices.Compact(slices.Sorted(slices.Values(tags))), Reclaimable: p.Reclaimable,
			Total: api.NewResources(asked.Or(had.Vector).Min(had.Or(asked))),
		},
	}
}

// consult makes a cycle's offer, and takes in the answer.
func (f *Factory) consult(ctx context.Context, now time.Time, ended map[string]*entry) (*api.OfferResponse, error) {
	for {
		answer, err := f.offer(ctx, f.lendable(now), f.problem())
		if err != nil {
			return nil, err
		}
		f.hear(now, answer, ended)
		if !f.seen.learn(answer, f.joins) {
			return answer, nil
		}
	}
}

// offer tells the matchmaker what the site could lend. The offer for a trial comes last, so that it stands and data is staged for it.
func (f *Factory) offer(ctx context.Context, lendable int, problem string) (*api.OfferResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, max(f.cfg.Cycle.Std(), 5*time.Second))
	defer cancel()
	if f.release.lack != "" {
		lendable, problem = 0, f.release.lack
	}
	likely, allowed := f.request(false, lendable, problem), f.request(true, lendable, problem)
	answer, err := dial.Retry(ctx, time.Second, f.demand.Offer, api.Sendable(likely))
	if err != nil {
		return nil, fmt.Errorf("ask the matchmaker: %w", err)
	}
	f.learnMatchmakers(answer.GetMatchmakers())
	f.newestKey = answer.GetNewestKey()
	if answer.GetWanted() > 0 || lendable == 0 || !f.seen.trialDue() || proto.Equal(likely, allowed) {
		return answer, nil
	}
	if trial, err := f.demand.Offer(ctx, api.Sendable(allowed)); err == nil { // or else in the next cycle
		trial.Left, trial.Wanted = append(trial.Left, answer.GetLeft()...), min(trial.GetWanted(), 1)
		proto.Merge(trial, &api.OfferResponse{SentBytes: answer.GetSentBytes()})
		f.seen.trying, answer = trial.GetWanted() > 0, trial
	}
	return answer, nil
}
