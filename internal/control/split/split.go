package split

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

// errEnough stops a split that would pass the task's max_jobs.
var errEnough = errors.New("enough jobs")

type splitter struct {
	spec   *api.TaskSpec
	emit   func(*queue.Plan) error
	braces *braceCheck
	jobs   uint32
	files  uint64 // that those jobs read, counted once for all combinations of the sweeps
	widest int    // the most inputs that checkJob has passed for a job without arguments; -1 at first
}

// Jobs calls emit with the plan of each job of a checked spec, in order.
// A plan lasts only for the call. If max_jobs leaves some out, trial says in words how much is kept.
func Jobs(spec *api.TaskSpec, in Inputs, emit func(*queue.Plan) error) (trial string, err error) {
	s := &splitter{spec: spec, emit: emit, widest: -1}
	jobs := float64(max(int(spec.GetCount()), len(spec.GetJobs()), 1))
	for _, sweep := range spec.GetEach() {
		jobs *= float64(len(sweep.GetValues()))
	}
	if jobs > MaxJobs && (spec.GetMaxJobs() == 0 || spec.GetMaxJobs() > MaxJobs) {
		return "", tooMany()
	}
	var variants []*catalog.Variant
	for _, set := range in.Sets {
		variants = append(variants, set.Variants...)
	}
	if spec.GetCount() > 0 {
		variants = append(variants, &catalog.Variant{})
	}
	if err := CheckBraces(spec, variants); err != nil && !in.BracesAreText {
		return "", err
	}
	s.braces = newBraceCheck(spec, slices.Concat(slices.Collect(maps.Values(in.Origins))...))
	err = s.listed(in)
	empty := &queue.Plan{}
	for i := uint32(0); i < spec.GetCount() && err == nil; i++ {
		err = s.job(empty)
	}
	for i := 0; i < len(in.Sets) && err == nil; i++ {
		err = s.divide(in.Sets[i])
	}
	if !errors.Is(err, errEnough) {
		return "", err
	}
	if len(in.Sets) == 0 {
		return fmt.Sprintf("the first %d of its %.0f jobs", s.jobs, jobs), nil
	}
	var files uint64
	for _, set := range in.Sets {
		files += set.Files
	}
	return fmt.Sprintf("its first %d jobs, over %d of %d files", s.jobs, s.files, files), nil
}

func tooMany() error {
	return invalid("the task would have more than %d jobs: give each more to do, or split the task", MaxJobs)
}

// job emits a job once for each combination of the sweeps.
func (s *splitter) job(plan *queue.Plan) error {
	if s.enough() {
		return errEnough
	}
	s.files += uint64(len(plan.GetFiles()))
	if inputs := len(plan.GetFiles()); inputs > s.widest || len(s.spec.GetJobs()) > 0 || plan.GetLabels()[api.SeedName] != "" {
		if err := checkJob(s.spec, plan, inputs); err != nil {
			return err
		}
		s.widest = inputs
	}
	for _, second := range s.spec.SecondInputs() {
		if _, taken := plan.GetLabels()[second.GetName()]; taken {
			return labelClash(second.GetName())
		}
	}
	if len(s.spec.GetEach()) == 0 {
		return s.vary(plan, nil)
	}
	own := plan.GetLabels()
	defer func() { plan.Labels = own }()
	plan.Labels = make(map[string]string, len(own)+len(s.spec.GetEach()))
	maps.Copy(plan.GetLabels(), own)
	for _, sweep := range s.spec.GetEach() {
		if _, taken := own[sweep.GetName()]; taken {
			return invalid("the jobs already have a label %s, which --each would overwrite: choose another name", sweep.GetName())
		}
	}
	return s.vary(plan, s.spec.GetEach())
}

func (s *splitter) vary(plan *queue.Plan, sweeps []*api.Sweep) error {
	if len(sweeps) > 0 {
		for _, value := range sweeps[0].GetValues() {
			plan.Labels[sweeps[0].GetName()] = value
			if err := s.vary(plan, sweeps[1:]); err != nil {
				return err
			}
		}
		return nil
	}
	if s.enough() {
		return errEnough
	}
	if s.jobs == MaxJobs {
		return tooMany()
	}
	plan.Job = s.jobs
	s.jobs++
	return s.emit(plan)
}

func (s *splitter) enough() bool { return s.jobs > 0 && s.jobs == s.spec.GetMaxJobs() }

func (s *splitter) listed(in Inputs) error {
	for i, job := range s.spec.GetJobs() {
		plan, err := s.listedJob(job, in)
		if err == nil {
			err = s.job(plan)
		}
		if err != nil {
			return fmt.Errorf("job %d: %w", i, err)
		}
	}
	return nil
}

func (s *splitter) listedJob(job *api.JobSpec, in Inputs) (*queue.Plan, error) {
	variant := in.variantOf(job)
	needs := queue.Requiring(s.spec.GetNeeds(), job.GetNeeds())
	plan := &queue.Plan{Args: job.GetArgs(), Needs: needs, Dataset: variant.GetDataset(), Labels: variant.GetLabels(), Meta: variant.GetMeta(), Env: job.GetEnv()}
	if proto.Size(plan) > maxSpecBytes || uses(job.GetArgs(), "\x00") {
		return nil, invalid("its arguments are longer than %d bytes, or have a zero byte", maxSpecBytes)
	}
	err := cmp.Or(CheckNeeds(job.GetNeeds()), checkEnv(job.GetEnv()), s.braces.job(variant, job))
	for name := range job.GetLabels() {
		err = cmp.Or(err, checkLabel(name))
	}
	for _, sweep := range s.spec.GetEach() {
		err = cmp.Or(err, checkSwept(slices.Concat(s.spec.GetProgram().GetCommand(), job.GetArgs()), sweep.GetName()))
	}
	if err != nil {
		return nil, err
	}
	for _, input := range job.GetInputs() {
		m := in.Listed[input]
		plan.Files, plan.Sizes = append(plan.Files, m.File), append(plan.Sizes, m.Size)
	}
	return plan, nil
}

// filling is a job that may take more files.
type filling struct {
	plan  queue.Plan
	bytes int64
}

// divide fills jobs with files in order.
func (s *splitter) divide(set Set) error {
	files, size := int(s.spec.GetFilesPerJob()), s.spec.GetSizePerJob()
	if s.spec.GetGather() && set.Files > MaxJobInputs {
		return invalid("--gather would give one job %d inputs, and the limit is %d: use `tess merge` first", set.Files, MaxJobInputs)
	}
	if files == 0 && size == 0 && !s.spec.GetGather() {
		files = 1
	}
	open := make([]filling, len(set.Variants))
	for i, v := range set.Variants {
		open[i].plan.Dataset, open[i].plan.Labels, open[i].plan.Env = v.GetDataset(), v.GetLabels(), set.Env
		open[i].plan.Meta = v.GetMeta()
	}
	err := set.Members(func(m catalog.Member) (bool, error) {
		f := &open[m.Variant]
		if size > 0 && f.bytes+m.Size > size {
			if err := s.finish(f); err != nil {
				return false, err
			}
		}
		f.plan.Files, f.plan.Sizes, f.bytes = append(f.plan.Files, m.File), append(f.plan.Sizes, m.Size), f.bytes+m.Size
		if n := len(f.plan.GetFiles()); n == files || n > MaxJobInputs {
			return true, s.finish(f)
		}
		return true, nil
	})
	for i := 0; i < len(open) && err == nil; i++ {
		err = s.finish(&open[i])
	}
	return err
}

func (s *splitter) finish(f *filling) error {
	if len(f.plan.GetFiles()) == 0 {
		return nil
	}
	err := s.job(&f.plan)
	f.plan.Files, f.plan.Sizes, f.bytes = f.plan.GetFiles()[:0], f.plan.GetSizes()[:0], 0
	return err
}
