// Package reuse finds the steps of a new task that committed jobs have already run.
//
// It keeps no table of steps. Both sides' keys are worked out from what the log has of their tasks, so nothing
// outlives a task, and no pilot's word decides what is the same.
//
// A step's key holds all that its program is told, since nothing shows what a program has read. So it holds the job's number,
// unless the user has waived that with --no-job-number. The task's number is never told, and only tasks with --reuse are built on.
package reuse

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

const (
	// MaxUnits is the most inputs, or jobs without {input}, that a task with --reuse may have. Each takes 200 bytes while it is planned.
	MaxUnits = 1_000_000
	// A search reads so many tasks that have the recipe, and so many of their units.
	mostAlike, mostRead = 10_000, 10 * MaxUnits
)

// A Task is one that has been planned and not yet logged.
type Task struct {
	Info *queue.Info
	// Plans calls fn with each job's plan, in order. It may be called twice.
	Plans func(fn func(*queue.Plan) error) error
	// Again says that the plans are some of an earlier task's. A job may then reuse only the jobs that it was going to,
	// since the others from which it must be kept apart are not there to be seen.
	Again bool
}

// Plan sets the task's recipe, and calls emit with each of its plans, to which it has added what the job may reuse.
// revoked lists the tokens whose work does not count.
func Plan(ctx context.Context, r pebble.Reader, revoked []string, t Task, emit func(*queue.Plan) error) (*api.Reusable, error) {
	s := &search{Task: t, r: r, revoked: revoked, wants: map[key]*want{}, sizes: map[int64]int{}}
	var err error
	if s.trees, err = treesOf(r, t.Info); err != nil {
		return nil, err
	}
	s.recipe = recipeOf(t.Info, s.trees)
	t.Info.Recipe = s.recipe[:]
	earlier, err := s.candidates()
	if err == nil && len(earlier) > 0 {
		err = t.Plans(func(plan *queue.Plan) error { return cmp.Or(ctx.Err(), s.ask(plan)) })
	}
	for i := 0; i < len(earlier) && err == nil && s.goesOn(); i++ {
		if err = s.read(ctx, earlier[i]); errors.Is(err, queue.ErrArchived) { // so its steps run again
			err = ctx.Err()
		}
	}
	if err != nil {
		return nil, err
	}
	count := &api.Reusable{}
	return count, t.Plans(func(plan *queue.Plan) error {
		if count.Of += unitsOf(t.Info, plan); count.GetOf() > MaxUnits {
			return errTooLarge
		}
		count.Found += s.answer(plan)
		return emit(plan)
	})
}

var errTooLarge = record.Refuse(record.ErrInvalid, "with --reuse a task may have at most %d inputs, or jobs without {input}: split it", MaxUnits)

func unitsOf(info *queue.Info, plan *queue.Plan) uint64 {
	if api.PerInput(info.GetSpec().GetProgram().GetCommand()) || api.PerInput(plan.GetArgs()) {
		return uint64(len(plan.GetFiles()))
	}
	return 1
}

// A source is a committed job.
type source struct {
	task   uint64
	job    uint32
	makers queue.Makers
}

// A match is where a unit's steps begin in a source.
type match struct {
	*source
	from uint32
}

// An asker is a job of the new task.
type asker struct {
	job   uint32
	only  []*api.Reused // see Task.Again
	units []slot
	whole *source
}

type slot struct {
	first, end uint32
	size       int64
	match
}

// A want is all the places in the new task that have one key.
type want struct {
	places []place // in job order
}

// A place is a unit of a job, or the whole job if that is -1.
type place struct {
	*asker
	unit int
}

// of returns the places that a committed job of some number may fill. Jobs that a user has made alike are meant as
// separate runs, so they must not all get one result.
func (w *want) of(job uint32) []place {
	if w == nil {
		return nil
	} else if w.places[0].job == w.places[len(w.places)-1].job {
		return w.places
	}
	find := func(job uint32) int {
		i, _ := slices.BinarySearchFunc(w.places, job, func(p place, job uint32) int { return cmp.Compare(p.job, job) })
		return i
	}
	return w.places[find(job):find(job+1)]
}

type search struct {
	Task
	r       pebble.Reader
	revoked []string
	trees   [3]tree
	recipe  key

	askers []*asker // in job order, until they are answered
	wants  map[key]*want
	sizes  map[int64]int // counts the units that have no match yet by their first input, so that most jobs are passed over by their plans alone
	asked  uint64
	seen   uint64 // units of earlier tasks

	builder   *binding.Builder
	described int
}

func (s *search) goesOn() bool { return len(s.sizes) > 0 && s.seen < mostRead }

// candidates lists the tasks that have the recipe and may be built on, newest first.
func (s *search) candidates() (tasks []uint64, _ error) {
	if s.Info.ToldItsNumber() {
		return nil, nil
	}
	all, err := queue.WithRecipe(s.r, s.recipe[:], mostAlike)
	if err != nil {
		return nil, err
	}
	for _, id := range all {
		v, err := queue.Read(s.r, id)
		if err != nil {
			return nil, err
		}
		if v.Progress.GetCommitted() == 0 || !s.mayBuildOn(v.Progress) {
			continue
		}
		trees, err := treesOf(s.r, v.Info)
		if record.IsRefusal(err) { // its software has been removed
			continue
		} else if err != nil {
			return nil, err
		}
		if recipeOf(v.Info, trees) == s.recipe && slices.EqualFunc(trees[:], s.trees[:], tree.vouched) {
			tasks = append(tasks, id)
		}
	}
	return tasks, nil
}

// mayBuildOn reports whether all who will see the new task may see another. An admin's rights count for nothing here.
func (s *search) mayBuildOn(other *queue.Progress) bool {
	reads := func(group string) bool { return slices.Contains(other.GetReaders(), group) }
	if other.GetUser() != s.Info.GetUser() && !slices.ContainsFunc(s.Info.GetGroups(), reads) {
		return false
	}
	return s.Info.GetSpec().GetPrivate() || !slices.ContainsFunc(s.Info.GetGroups(), func(group string) bool { return !reads(group) })
}

func (s *search) keys(info *queue.Info, job *queue.Job) (units []unit, whole key, _ error) {
	const mostKept = 10_000 // a builder keeps every file that it has read
	if s.described += len(job.Files); s.builder == nil || s.described > mostKept {
		s.builder, s.described = binding.NewBuilder(s.r, nil, nil), 0
	}
	b, err := s.builder.Describe(info, job)
	if err == nil {
		units, whole = keysOf(b, job)
	}
	return units, whole, err
}

// leadSize is the size of a unit's first input, or -1.
func leadSize(plan *queue.Plan, unit int) int64 {
	if len(plan.GetSizes()) == 0 {
		return -1
	}
	return plan.GetSizes()[unit]
}

// ask notes what a job of the new task would run.
func (s *search) ask(plan *queue.Plan) error {
	if s.asked += unitsOf(s.Info, plan); s.asked > MaxUnits {
		return errTooLarge
	}
	units, whole, err := s.keys(s.Info, queue.NewJob(s.Info, plan, nil))
	a := &asker{job: plan.GetJob(), only: plan.GetReused(), units: make([]slot, len(units))}
	add := func(k key, unit int) {
		s.wants[k] = cmp.Or(s.wants[k], &want{})
		s.wants[k].places = append(s.wants[k].places, place{a, unit})
	}
	for i, u := range units {
		a.units[i] = slot{first: u.first, end: u.end, size: leadSize(plan, i)}
		if u.key != (key{}) {
			add(u.key, i)
			s.sizes[a.units[i].size]++
		}
	}
	if whole != (key{}) {
		add(whole, -1)
	}
	s.askers = append(s.askers, a)
	return err
}

// read takes what an earlier task's committed jobs have.
func (s *search) read(ctx context.Context, task uint64) error {
	v, err := queue.Read(s.r, task)
	if err != nil {
		return err
	}
	return queue.Chain{v}.Each(0, queue.Committed, func(v *queue.View, number uint32) (bool, error) {
		plan, err := v.Plan(number)
		units := unitsOf(v.Info, plan)
		s.seen += units
		for i := 0; i < int(units) && err == nil; i++ {
			if s.sizes[leadSize(plan, i)] > 0 {
				err = s.take(v, number)
				break
			}
		}
		return s.goesOn(), cmp.Or(err, ctx.Err())
	})
}

func (s *search) take(v *queue.View, number uint32) error {
	job, err := v.Job(number)
	if err != nil {
		return err
	}
	winner, makers := job.Reusable(s.revoked)
	if winner == nil || makers.Personal && v.Info.GetUser() != s.Info.GetUser() {
		return nil
	}
	units, whole, err := s.keys(v.Info, job)
	src := &source{task: v.ID, job: number, makers: makers}
	skipped := job.History.GetSkipped()
	for _, p := range s.wants[whole].of(number) {
		if len(skipped) == 0 && p.whole == nil && s.allows(p.asker, src) {
			p.whole = src
			for i, u := range units {
				s.fill(&p.units[i], match{src, u.first})
			}
		}
	}
	for i := 0; i < len(units) && winner.GetUsage().GetKeptSteps(); i++ {
		if slices.ContainsFunc(skipped, func(o *api.Omission) bool { return units[i].first <= o.GetStep() && o.GetStep() < units[i].end }) {
			continue
		}
		for _, p := range s.wants[units[i].key].of(number) {
			if p.units[p.unit].source == nil && s.allows(p.asker, src) {
				s.fill(&p.units[p.unit], match{src, units[i].first})
			}
		}
	}
	return err
}

func (s *search) allows(a *asker, src *source) bool {
	return !s.Again || slices.ContainsFunc(a.only, func(r *api.Reused) bool { return r.GetTask() == src.task && r.GetJob() == src.job })
}

func (s *search) fill(at *slot, m match) {
	if at.source == nil {
		if s.sizes[at.size]--; s.sizes[at.size] == 0 {
			delete(s.sizes, at.size)
		}
	}
	at.match = m
}

// answer writes into the next job's plan what has been found for it, and returns for how many units that is.
func (s *search) answer(plan *queue.Plan) (found uint64) {
	plan.Reused, plan.ReusedTokens, plan.ReusedPersonal = nil, nil, false
	if len(s.askers) == 0 {
		return 0
	}
	a, named := s.askers[0], map[*source]*api.Reused{}
	s.askers = s.askers[1:]
	for _, at := range a.units {
		if at.source == nil {
			continue
		}
		if named[at.source] == nil {
			named[at.source] = &api.Reused{Task: at.task, Job: at.job, Whole: a.whole != nil}
			plan.Reused, plan.ReusedTokens = append(plan.Reused, named[at.source]), append(plan.ReusedTokens, at.makers.Tokens...)
			plan.ReusedPersonal = plan.GetReusedPersonal() || at.makers.Personal
		}
		named[at.source].Add(at.first, at.end, at.from)
		found++
	}
	slices.Sort(plan.ReusedTokens)
	plan.ReusedTokens = slices.Compact(plan.ReusedTokens)
	return found
}
