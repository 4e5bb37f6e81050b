package userapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/friends"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/split"
)

// A task's second inputs are found when it is submitted, to refuse then what can be. If any is a task's outputs,
// or the inputs themselves are, that is only a trial, and they are found again and logged when the task starts.

// seconds is the files of a task's second inputs, in the order of its spec.
type seconds struct {
	spec    *api.TaskSpec
	with    [][]*api.File
	friends []*friends.Set
	fresh   []*api.File // outputs, which have no ids until they are registered
	first   []*api.File // the friends of job 0
	input   func(id uint64) (*api.File, error)
}

// nameSeconds freezes the draft's second inputs, which the caller must be able to read, and finds their files if those are there.
// It returns the datasets among them.
func (svc *Service) nameSeconds(ctx context.Context, t *draft) (sets []*catalog.Header, _ error) {
	spec := t.info.GetSpec()
	for i, s := range spec.SecondInputs() {
		if i < len(spec.GetWith()) {
			t.info.With = append(t.info.With, &queue.Common{Name: s.GetName()})
		} else {
			t.info.Friends = append(t.info.Friends, s.GetName())
		}
		if s.GetTask() == 0 {
			h, err := datasets.Find(ctx, t.r, s.GetDataset())
			if err != nil {
				return nil, fmt.Errorf("%s: %w", s.Typed(), err)
			}
			s.Dataset, sets = h.Ref(), append(sets, h)
		}
	}
	done, err := t.await(ctx, split.SecondTasks(spec))
	if done && err == nil {
		err = svc.findSeconds(ctx, t)
	}
	if err == nil && t.seconds != nil && len(t.seconds.fresh) == 0 {
		t.info.With = t.seconds.common()
	}
	return sets, err
}

// findSeconds sets the draft's seconds, if it has any.
func (svc *Service) findSeconds(ctx context.Context, t *draft) error {
	spec, r := t.info.GetSpec(), t.r
	if len(t.info.GetWith())+len(t.info.GetFriends()) == 0 {
		return nil
	}
	s := &seconds{spec: spec, input: func(id uint64) (*api.File, error) { return catalog.File(r, id) }}
	for i, in := range spec.SecondInputs() {
		isFriend, most, how := i >= len(spec.GetWith()), datasets.MaxListed, inPairs
		if !isFriend {
			most, how = split.MaxCommonFiles-len(slices.Concat(s.with...)), allAtOnce
		}
		files, err := svc.secondFiles(ctx, t, in, most, how)
		switch {
		case err != nil:
		case len(files) > most && !isFriend:
			err = invalid("every step gets all files of --with, so a task may have at most %d: did you mean --friend?", split.MaxCommonFiles)
		case len(files) > most:
			err = invalid("a --friend may have at most %d files", most)
		case isFriend && len(in.GetPairs()) > 0:
			s.friends = append(s.friends, friends.Listed(files, in.GetPairs()))
		case isFriend:
			var set *friends.Set
			set, err = friendSet(r, t.info.GetUser(), files)
			s.friends = append(s.friends, set)
		default:
			s.with = append(s.with, files)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", in.Typed(), err)
		}
		if in.GetTask() != 0 {
			s.fresh = append(s.fresh, files...)
		}
	}
	t.seconds = s
	return nil
}

// secondFiles lists the files of a second input. It may stop once there are more than most.
func (svc *Service) secondFiles(ctx context.Context, t *draft, in *api.SecondInput, most int, how meeting) (files []*api.File, _ error) {
	if in.GetTask() != 0 {
		sources, err := t.readSources([]uint64{in.GetTask()})
		if err != nil {
			return nil, err
		}
		return svc.fetchSources(ctx, sources, in.GetGlob(), how)
	}
	h, err := catalog.Find(t.r, in.GetDataset())
	if err == nil && h.GetDataset().GetFiles() > manySources {
		err = t.awaitLargeTurn()
	}
	if err != nil {
		return nil, err
	}
	sets, err := split.Datasets(t.r, []*catalog.Header{h})
	if err != nil {
		return nil, err
	}
	picks, err := memberPicker(ctx, t.r, sets.Sets[0].Members, in.GetGlob())
	if err != nil {
		return nil, err
	}
	err = sets.Sets[0].Members(func(m catalog.Member) (bool, error) {
		f, err := catalog.File(t.r, m.File)
		if err != nil || !picks(m, f) {
			return true, cmp.Or(err, ctx.Err())
		}
		files = append(files, f)
		return len(files) <= most, queue.CheckKept(t.r, f)
	})
	if err == nil && len(files) == 0 {
		err = invalid("no file of the dataset matches %q", in.GetGlob())
	}
	return files, err
}

// friendSet takes files that are all outputs, or of which none is.
func friendSet(r pebble.Reader, user string, files []*api.File) (_ *friends.Set, err error) {
	all, views := make([]*friends.Candidate, len(files)), map[uint64]*queue.View{}
	var job *queue.Job
	var stems friends.Stems
	for i, f := range files {
		all[i] = &friends.Candidate{File: f}
		task, number := f.Maker()
		if task == 0 {
			continue
		}
		if views[task] == nil {
			views[task], err = queue.Read(r, task)
		}
		if err == nil && (job == nil || job.Task.ID != task || job.Number != number) {
			job, err = views[task].Job(number)
			stems = nil
		}
		if err == nil {
			err = trace(r, job, all[i])
		}
		if err == nil && all[i].From == nil && len(job.Files) > 1 {
			if stems == nil {
				stems, err = stemsOf(r, job.Files)
			}
			all[i].Among = stems
		}
		if err != nil {
			return nil, err
		}
	}
	if job == nil {
		return friends.Named(all, func(path string) bool {
			f, err := catalog.Lookup(r, path, user)
			return f != nil || err != nil
		}), nil
	}
	return friends.Outputs(all), nil
}

func stemsOf(r pebble.Reader, files []uint64) (friends.Stems, error) {
	stems := friends.Stems{}
	for _, id := range files {
		f, err := catalog.File(r, id)
		if err != nil {
			return nil, err
		}
		stems.Add(f.GetPath())
	}
	return stems, nil
}

// trace says which input of its job an output was made from.
func trace(r pebble.Reader, job *queue.Job, c *friends.Candidate) (err error) {
	program, name := job.Task.Info.GetSpec().GetProgram(), fmt.Sprintf("job %d.%d", job.Task.ID, job.Number)
	step, _, inStep := api.CutStep(c.File.GetPath())
	switch c.Labels = job.Plan.GetLabels(); {
	case len(job.History.GetSkipped()) > 0:
		c.Doubt = name + " left out some steps"
	case program.GetSample() != 0:
		c.Doubt = name + " ran only a sample"
	case len(job.Files) == 1:
		c.From, err = catalog.File(r, job.Files[0])
	case inStep && api.KeepsSteps(program, job.Steps.Count()) && job.Steps.PerInput && job.Steps.Count() == len(job.Files) && step < uint64(len(job.Files)):
		c.From, err = catalog.File(r, job.Files[step])
	default:
		c.Doubt = fmt.Sprintf("%s made its outputs from %d inputs together. Make friends with one file to a job, or with {input} and --keep-steps", name, len(job.Files))
	}
	return err
}

func (s *seconds) common() (all []*queue.Common) {
	for i, files := range s.with {
		c := &queue.Common{Name: s.spec.GetWith()[i].GetName()}
		for _, f := range files {
			c.Files, c.Sizes = append(c.Files, f.GetId()), append(c.Sizes, f.GetSize())
		}
		all = append(all, c)
	}
	return all
}

// among has inputs found in a list, where the catalogue may not have them yet. s may be nil.
func (s *seconds) among(files []*api.File) {
	if s == nil || len(s.friends) == 0 {
		return
	}
	byID := make(map[uint64]*api.File, len(files))
	for _, f := range files {
		byID[f.GetId()] = f
	}
	s.input = func(id uint64) (*api.File, error) { return byID[id], nil }
}

// pair gives a job the friends of its inputs, unless some second input has no ids yet. s may be nil.
func (s *seconds) pair(plan *queue.Plan) error {
	if s == nil {
		return nil
	}
	if len(s.friends) > 0 && len(plan.GetFiles()) == 0 {
		return invalid("job %d has no input for --friend %s to pair with", plan.GetJob(), s.spec.GetFriends()[0].GetName())
	}
	var found []*api.File
	for i := 0; i < len(plan.GetFiles()) && len(s.friends) > 0; i++ {
		input, err := s.input(plan.GetFiles()[i])
		if err != nil {
			return err
		}
		for k, set := range s.friends {
			friend, err := set.Pair(input, plan.GetLabels())
			if err != nil {
				return invalid("--friend %s: %v", s.spec.GetFriends()[k].Typed(), err)
			}
			found = append(found, friend)
		}
	}
	if plan.GetJob() == 0 {
		s.first = found
	}
	plan.Friends, plan.FriendSizes = nil, nil
	sizes := slices.Clone(plan.GetSizes())
	for i, f := range slices.Concat(found, slices.Concat(s.with...)) {
		if sizes = append(sizes, f.GetSize()); i < len(found) && len(s.fresh) == 0 {
			plan.Friends, plan.FriendSizes = append(plan.Friends, f.GetId()), append(plan.FriendSizes, f.GetSize())
		}
	}
	return queue.CheckJobBytes(sizes)
}

// describe adds the second inputs to the binding of job 0. s may be nil.
func (s *seconds) describe(b *api.Binding) {
	if s == nil {
		return
	}
	b.With, b.Friends = nil, nil
	for i, files := range s.with {
		b.With = append(b.With, &api.NamedInputs{Name: s.spec.GetWith()[i].GetName()})
		for _, f := range files {
			b.With[i].Inputs = append(b.With[i].Inputs, &api.Input{File: f})
		}
	}
	for i, in := range s.spec.GetFriends() {
		b.Friends = append(b.Friends, &api.NamedInputs{Name: in.GetName(), Listed: len(in.GetPairs()) > 0})
		for k := i; k < len(s.first); k += len(s.friends) {
			b.Friends[i].Inputs = append(b.Friends[i].Inputs, &api.Input{File: s.first[k]})
		}
	}
}

// startSeconds finds the second inputs of a task that starts, and registers the outputs among them.
// If the task has its jobs, it gives them their friends.
func (svc *Service) startSeconds(ctx context.Context, task uint64, t *draft) error {
	if !t.info.GetUnplanned() && len(split.SecondTasks(t.info.GetSpec())) == 0 {
		return nil
	}
	if err := svc.findSeconds(ctx, t); err != nil || t.seconds == nil {
		return err
	}
	if err := svc.register(ctx, t.seconds.fresh); err != nil {
		return err
	}
	t.seconds.fresh, t.info.With = nil, t.seconds.common()
	if t.info.GetUnplanned() || len(t.info.GetFriends()) == 0 && !t.info.Reuses() {
		return nil
	}
	v, err := queue.Read(t.r, task)
	if err == nil && t.info.GetSpan() > manySources {
		err = t.awaitLargeTurn()
	}
	if err != nil {
		return err
	}
	t.replan, err = v.Replan(untilDone(ctx, func(plan *queue.Plan) error {
		return cmp.Or(t.seconds.pair(plan), t.store(plan))
	}), &t.seal)
	return err
}

// checkSecondsReader refuses a caller who may see a task, and may not read its second inputs.
func checkSecondsReader(ctx context.Context, r pebble.Reader, spec *api.TaskSpec) (err error) {
	for _, in := range spec.SecondInputs() {
		if in.GetTask() != 0 {
			_, err = readChain(ctx, r, in.GetTask())
		} else {
			err = datasets.CheckReader(ctx, r, in.GetDataset())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
