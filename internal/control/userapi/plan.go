package userapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

// longUnsaved is how long work must go unsaved to be kept off reclaimable machines.
const longUnsaved = time.Hour

// risk works out what a reclaim would cost a task's jobs.
type risk struct {
	spec        *api.TaskSpec
	jobs        int
	steps       uint64
	unsaved     int     // jobs that would start again from nothing
	longest     float64 // of those, as far as the user has said
	unbounded   bool    // one of those has no time at all
	longestStep float64 // of the other jobs, as far as the user has said
	longestJob  float64
}

func (r *risk) add(plan *queue.Plan) {
	steps := api.StepsOf(r.spec.GetProgram(), plan.GetArgs(), plan.GetSizes())
	own, shared := plan.GetNeeds(), r.spec.GetNeeds()
	length := cmp.Or(own.GetEstimateS(), own.GetTimeS(), shared.GetEstimateS(), shared.GetTimeS())
	r.jobs++
	r.steps += uint64(steps.Count())
	r.longestJob = max(r.longestJob, length)
	switch {
	case r.spec.GetProgram().GetCheckpoint() != "", r.spec.GetProgram().GetAutoSave():
	case steps.Count() == 1:
		r.unsaved++
		r.longest, r.unbounded = max(r.longest, length), r.unbounded || length == 0
	default:
		r.longestStep = max(r.longestStep, length*longestStep(steps, plan.GetSizes()))
	}
}

// longestStep is the share of a job's time that its longest step takes, if that goes by bytes.
func longestStep(steps api.Steps, sizes []int64) float64 {
	if !steps.PerInput || len(sizes) == 0 {
		return 1 / float64(max(steps.Count(), 1))
	}
	var most, all float64
	for i, size := range sizes {
		first, end := steps.Reading(i)
		most, all = max(most, float64(size+1)/float64(end-first)), all+float64(size+1)
	}
	return most / all
}

func (r *risk) sentence() string {
	program := r.spec.GetProgram()
	switch {
	case program.GetCheckpoint() != "":
		every := cmp.Or(api.Duration(program.GetSaveEveryS()), api.DefaultSaveEvery)
		return fmt.Sprintf("a reclaim costs a job at most the %s since its last save", units.Duration(every).Human())
	case program.GetAutoSave():
		every := cmp.Or(api.Duration(program.GetSaveEveryS()), api.MostImageLeases*time.Minute)
		return fmt.Sprintf("a reclaim costs a job at most the %s since its last save, if its program can be saved and a like machine is free; `tess why` says if not", units.Duration(every).Human())
	case r.unsaved == 0:
		return "a reclaim costs a job at most one step"
	}
	cost := "its whole run so far"
	if !r.unbounded {
		cost += ", up to " + units.Duration(api.Duration(r.longest)).Human()
	}
	who := "these jobs"
	if r.unsaved < r.jobs {
		who = fmt.Sprintf("%d of these jobs", r.unsaved)
	}
	return fmt.Sprintf("%s %s, so a reclaim costs a job %s; --auto-save, --entries, --slices, --checkpoint or several files with {input} would limit that", who, api.CannotSave, cost)
}

// warnings leaves out jobs that are known to be shorter than a save's interval: saving would gain them nothing.
func (r *risk) warnings() (warnings []string) {
	if r.unbounded || r.longest > api.DefaultSaveEvery.Seconds() {
		warnings = append(warnings, r.sentence())
	}
	const keptOff = "which a reclaim would cost, so it keeps off reclaimable machines unless --site names them or no other fits"
	if step := api.Duration(r.longestStep); step >= longUnsaved {
		warnings = append(warnings, fmt.Sprintf("a step takes up to %s, %s; more --slices, --entries, --auto-save or --checkpoint would limit that", units.Duration(step).Human(), keptOff))
	}
	program := r.spec.GetProgram()
	every := api.Duration(program.GetSaveEveryS())
	if (program.GetCheckpoint() != "" || program.GetAutoSave()) && every >= longUnsaved && (r.longestJob == 0 || r.longestJob >= longUnsaved.Seconds()) {
		warnings = append(warnings, fmt.Sprintf("a job goes %s between saves, %s; a shorter --save-every would limit that", units.Duration(every).Human(), keptOff))
	}
	return warnings
}

// Plan implements api.TasksHandler.
func (svc *Service) Plan(ctx context.Context, req *api.PlanRequest) (*api.PlanResponse, error) {
	frozen, err := split.Freeze(req.GetSpec())
	if err != nil {
		return nil, err
	}
	leave, err := svc.front.EnterLarge(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	return frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.PlanResponse, error) {
		info := &queue.Info{User: auth.Caller(ctx).GetName(), Groups: auth.Caller(ctx).GetGroups(), Spec: frozen}
		if err := svc.delivery.Arrange(ctx, r, info); err != nil {
			return nil, err
		}
		resp, risk, warmth, seen := &api.PlanResponse{}, &risk{spec: frozen}, svc.Datasets.NewWarmth(), map[uint64]uint64{}
		if resp.KeepS = float64(info.GetKeepMs()) / 1000; info.GetDelivery() != nil {
			resp.DeliversTo = info.GetDelivery().To()
		}
		var first *queue.Plan
		t := &draft{info: info, r: r, leave: leave}
		take := t.checkInputs
		if frozen.GetReuse() && len(frozen.GetInputTasks()) == 0 { // outputs have no ids until their reader starts
			take = t.add
		}
		emit := func(plan *queue.Plan) error {
			if err := take(plan); err != nil {
				return err
			}
			risk.add(plan)
			if first == nil {
				first = proto.CloneOf(plan)
			}
			var bytes int64
			for i, file := range plan.GetFiles() {
				size := plan.GetSizes()[i]
				bytes += size
				if bit := uint64(1) << (file % 64); seen[file/64]&bit == 0 { // ids are dense
					seen[file/64] |= bit
					resp.Files, resp.Bytes = resp.GetFiles()+1, resp.GetBytes()+size
					warmth.Add(ctx, file, size)
				}
			}
			resp.MostFiles, resp.MostBytes = max(resp.GetMostFiles(), uint32(len(plan.GetFiles()))), max(resp.GetMostBytes(), bytes)
			return nil
		}
		var outputs []*api.File // which have no ids yet, and are cold
		var err error
		if len(frozen.GetInputTasks()) > 0 {
			warmth.Live = nil
			if _, err = svc.nameSeconds(ctx, t); err == nil {
				outputs, err = svc.rehearseSplit(ctx, t, emit)
			}
		} else {
			err = svc.splitTask(ctx, req.GetSpec(), t, emit)
		}
		if err != nil {
			return nil, err
		}
		if err := svc.resolveSoftware(ctx, r, info); err != nil {
			return nil, err
		}
		if err := t.planReuse(ctx, r, svc.Directory()); err != nil {
			return nil, err
		} else if info.GetTotal() > 0 {
			resp.Reusable = t.reusable
		}
		resp.Jobs, resp.Steps, resp.WarmBytes = uint32(risk.jobs), risk.steps, warmth.Total(ctx)
		resp.Datasets, resp.Reclaim = frozen.GetDatasets(), risk.sentence()
		resp.Warnings = leftOutWarnings(ctx, r, t.inherited)
		if _, _, err := svc.Queue.Room(info.GetUser(), resp.GetJobs(), svc.settings()); err != nil {
			resp.Warnings = append(resp.Warnings, "it would be refused now: "+err.Error())
		}
		if resp.First, err = describeFirst(r, info, first, outputs); err == nil {
			t.seconds.describe(resp.GetFirst())
		}
		return resp, err
	})
}

// describeFirst describes a job. If there are outputs, its files are places among them.
func describeFirst(r pebble.Reader, info *queue.Info, plan *queue.Plan, outputs []*api.File) (*api.Binding, error) {
	job := queue.NewJob(info, plan, nil)
	if outputs == nil {
		return binding.NewBuilder(r, nil, nil).Describe(info, job)
	}
	job.Files = nil
	b, err := binding.NewBuilder(r, nil, nil).Describe(info, job)
	for i := 0; i < len(plan.GetFiles()) && err == nil; i++ {
		b.Inputs = append(b.Inputs, &api.Input{File: outputs[plan.GetFiles()[i]]})
	}
	return b, err
}
