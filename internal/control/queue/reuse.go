package queue

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// recipeKeys is followed by the complement of a task's id. A row is written with its task, and removed with it.
func recipeKeys(recipe []byte) record.Key { return record.Key("qR").Text(string(recipe)) }

// WithRecipe lists the newest tasks that have a recipe, at most so many.
func WithRecipe(r pebble.Reader, recipe []byte, most int) (tasks []uint64, _ error) {
	err := record.Scan(r, recipeKeys(recipe), recipeKeys(recipe).End(), func(key record.Key, _ []byte) (bool, error) {
		tasks = append(tasks, ^key.LastU64())
		return len(tasks) < most, nil
	})
	return tasks, err
}

// Reuses reports whether the task was accepted with --reuse. A leader of release 0.6 passes the spec's word on unread.
func (i *Info) Reuses() bool { return len(i.GetRecipe()) > 0 }

// Spares reports whether the job is planned to take all the steps from first up to end from others.
func (j *Job) Spares(first, end int) bool { return api.Covered(j.Plan.GetReused(), first, end) }

// Makers stands for all the machines that had a hand in an output.
type Makers struct {
	Tokens   []string // of their sites, sorted
	Personal bool     // some ran only the owner's jobs, so nobody else has agreed to trust them
}

// Reusable returns the attempt that committed the job, and who made its output. The attempt is nil if the output has
// left the stores, or if it is not known that all who made it still have the grid's trust, and are of a sound release.
func (j *Job) Reusable(revoked []string) (winner *api.Attempt, m Makers) {
	dropped := j.History.GetDropped() || j.Task.Info.GetDelivery().GetDropCopies() // a backup may be too old to have the mark
	if j.Output() == nil || dropped || len(j.Earlier) >= maxRuns {                 // a full history may have forgotten some
		return nil, m
	}
	// A handout goes on from the saves of all that its relay knew. The leader never hears of some, if that relay's ledger is lost.
	if j.MayResume && slices.ContainsFunc(j.Earlier, (*Run).Handout) {
		return nil, m
	}
	m = Makers{Tokens: slices.Clone(j.Plan.GetReusedTokens()), Personal: j.Plan.GetReusedPersonal()}
	for _, run := range j.Earlier {
		m.Tokens, m.Personal = append(m.Tokens, run.GetToken()), m.Personal || run.GetPersonal()
		if run.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			winner = run.GetAttempt()
		}
	}
	slices.Sort(m.Tokens)
	m.Tokens = slices.Compact(m.Tokens)
	if !winner.GetUsage().GetVetted() || slices.ContainsFunc(m.Tokens, func(token string) bool { return token == "" || slices.Contains(revoked, token) }) {
		return nil, m
	}
	return winner, m
}

// EachPlan calls fn with the plans of jobs 0 up to span, given the pages that a Pager has made of them.
func EachPlan(pages []*Page, span uint32, fn func(*Plan) error) (err error) {
	var rest []byte
	for job, v := uint32(0), new(View); job < span && err == nil; job++ {
		if rest == nil && len(pages) > 0 {
			rest = pages[0].GetPlans()
		}
		plan := &Plan{Job: job}
		if rest, err = v.findPlan(rest, plan); len(pages) > 0 && job == pages[0].GetLast() {
			rest, pages = nil, pages[1:]
		}
		err = errors.Join(err, fn(plan))
	}
	return err
}

// Lacks reports whether the task that s seals has no such job.
func (s *Seal) Lacks(job uint32) bool { return Bits(s.GetAbsent()).has(job) }

// ToldItsNumber reports whether a client of release 0.8 has asked that a task with --reuse be told its number. Such a task shares no steps.
func (i *Info) ToldItsNumber() bool {
	return i.GetSpec().GetBundle().GetMentions()[api.TaskVariable] != ""
}
