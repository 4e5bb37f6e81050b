package userapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/progress"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/syntax/units"
)

const (
	maxFailuresRead = 20_000
	maxCausesShown  = 10

	aboutToStart = "the tasks before it are done, and it starts as soon as their outputs are listed and the queue has room for its jobs"
)

type account []string

func (a *account) say(format string, args ...any) { *a = append(*a, fmt.Sprintf(format, args...)) }

// Why implements api.TasksHandler.
func (svc *Service) Why(ctx context.Context, req *api.WhyRequest) (*api.WhyResponse, error) {
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.WhyResponse, error) {
		chain, err := readChain(ctx, r, req.GetTask())
		if err != nil {
			return nil, err
		}
		var lines account
		var spent []*api.TaskHours
		if req.Job != nil {
			err = svc.whyJob(ctx, r, chain, req.GetJob(), &lines)
		} else if err = svc.whyTask(ctx, r, chain, &lines); err == nil {
			spent, err = svc.tellHours(ctx, chain, &lines)
		}
		return &api.WhyResponse{Lines: lines, Hours: spent}, err
	})
}

func since(t time.Time) string { return units.Duration(max(time.Since(t), 0)).Human() }

func (svc *Service) whyJob(ctx context.Context, r pebble.Reader, chain queue.Chain, number uint32, lines *account) error {
	job, err := chain.Job(number)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%d.%d", chain[0].ID, number)
	wait, err := queue.NewStatuses(r).Wait(job.Task.ID, job.Task.Progress)
	if err != nil {
		return err
	}
	if job.Blocked && job.Reason != "" {
		lines.say("job %s is %s, and will not run until `tess release %[1]s`", name, job.Reason)
	}
	switch {
	case job.Blocked && len(job.Task.Progress.GetAwaits()) > 0:
		lines.say("job %s has not started: %s", name, cmp.Or(wait.Reason, aboutToStart))
	case job.Blocked:
		lines.say("job %s waits for the %d jobs whose outputs it merges", name, len(job.Plan.GetParts()))
	case job.Waiting:
		lines.say("job %s has waited %s", name, since(job.Since))
	case job.State == queue.Held:
		lines.say("job %s is held: %s", name, job.Reason)
		lines.say("`tess release %s` lets it run", name)
	case job.State == queue.Failed:
		lines.say("job %s failed: %s", name, job.Reason)
		lines.say("%s", remedy(job, name, name))
	case job.State == queue.Cancelled:
		lines.say("job %s will not run: %s", name, job.Reason)
	case job.State == queue.Committed:
		lines.say("job %s has committed", name)
		where, err := svc.delivery.DescribeJob(r, chain, job)
		if *lines = append(*lines, where...); err != nil {
			return err
		}
		const few = 10
		skipped := job.History.GetSkipped()
		for i, o := range skipped {
			if i == few || bare(o) {
				lines.say("it left out %d more, which `tess show %s` lists", len(skipped)-i, name)
				break
			}
			lines.say("it left out a step: %s", o.GetReason())
		}
	default:
		lines.say("job %s is running", name)
	}
	listed := &api.Job{State: job.State}
	for _, run := range job.Earlier {
		listed.Attempts = append(listed.Attempts, run.GetAttempt())
	}
	if progress := listed.PieceProgress(); progress != "" {
		lines.say("it runs in pieces: %s", progress)
	}
	if job.Waiting || job.State == queue.Running {
		*lines = append(*lines, svc.Live.WhyWaiting(ctx, job.Task.ID, number)...)
	}
	for _, run := range job.Earlier {
		a := run.GetAttempt()
		where := fmt.Sprintf("attempt %d on %s at %s", a.GetId().GetAttempt(), a.GetHost(), a.GetSite())
		if a.Piece() != "" {
			where = a.Piece() + ", " + where
		}
		switch {
		case run.Live() && listed.Races(a):
			lines.say("%s races attempt %d, which is taking longer than it should; the first to finish counts, and the other costs no try", where, a.GetRaces())
		case run.Live() && a.Piece() != "": // told above
		case run.Live():
			lines.say("%s began %s ago", where, since(time.UnixMilli(a.GetStartedMs())))
		case retry.CostsTry(a.GetOutcome()) && !a.GetOutlived():
			lines.say("%s: %s", where, retry.Describe(a))
		case !queue.Finished(a.GetOutcome()):
			lines.say("%s cost no try: %s", where, retry.Describe(a))
		}
		tellSaves(a, where, lines)
	}
	return nil
}

// remedy says what would help a failed job.
func remedy(job *queue.Job, name, target string) string {
	needs := job.Needs.GetResources()
	switch job.History.GetCause().GetOutcome() {
	case api.Outcome_OUTCOME_FAILED:
		return fmt.Sprintf("see `tess logs %s` or try `tess run-local %s`; `tess retry %s --send ...` reruns with new files", name, name, target)
	case api.Outcome_OUTCOME_OUT_OF_MEMORY:
		return fmt.Sprintf("it had %s: try `tess retry %s --memory %s`", units.Size(needs.GetMemoryBytes()).Human(), target, units.Size(2*needs.GetMemoryBytes()))
	case api.Outcome_OUTCOME_OUT_OF_DISK:
		return fmt.Sprintf("it had %s: try `tess retry %s --disk %s`", units.Size(needs.GetDiskBytes()).Human(), target, units.Size(2*needs.GetDiskBytes()))
	case api.Outcome_OUTCOME_OUT_OF_TIME:
		had := units.Duration(api.Duration(job.Needs.GetTimeS()))
		return fmt.Sprintf("it had %s: try `tess retry %s --time %s`", had.Human(), target, 2*had)
	case api.Outcome_OUTCOME_RECLAIMED, api.Outcome_OUTCOME_LOST:
		return "shorter jobs, or ones that save with --checkpoint or --slices, would get through"
	default:
		return fmt.Sprintf("once that is put right, `tess retry %s` reruns it", target)
	}
}

func (svc *Service) whyTask(ctx context.Context, r pebble.Reader, chain queue.Chain, lines *account) error {
	s, err := queue.Status(r, chain[0].ID, chain[0].Progress)
	if err != nil {
		return err
	}
	lines.say("task %d is %s: %d of %d jobs have committed", s.GetTask(), s.GetState(), s.GetCommitted(), s.GetTotal())
	if v := s.GetVerdict(); v.Describe() != "" && v.GetState() != api.VerdictPending {
		lines.say("%s", v.Describe())
	}
	svc.delivery.AddDelays(s)
	*lines = append(*lines, s.DescribeKeeping()...)
	if s.GetSkippedSteps() > 0 {
		lines.say("--skip-failed has left out %d of its steps: `tess get` lists them in the manifest", s.GetSkippedSteps())
	}
	if s.GetFailed() > 0 {
		if err := groupFailures(chain, s.GetFailed(), lines); err != nil {
			return err
		}
	}
	if err := svc.tellRetrying(chain, s, lines); err != nil {
		return err
	}
	if s.GetHeld() > 0 {
		lines.say("%s held: %s", jobsAre(s.GetHeld()), cmp.Or(s.GetReason(), fmt.Sprintf("see `tess jobs %d --state held`", s.GetTask())))
		if slices.ContainsFunc(chain, func(v *queue.View) bool { return v.Progress.GetHeld() > 0 || v.Progress.GetHold() != "" }) {
			lines.say("  `tess release %d` lets them run, and `tess retry %[1]d --send ...` gives them new files", s.GetTask())
		}
	}
	if s.GetCancelled() > 0 {
		lines.say("%s cancelled; `tess retry --cancelled %d` runs them", jobsAre(s.GetCancelled()), s.GetTask())
	}
	if s.GetRunning() > 0 {
		lines.say("%s running", jobsAre(s.GetRunning()))
		if unsaved, job := svc.Live.Unsaved(withRetries(s)); unsaved > 0 {
			lines.say("  the saves of %d are not being kept, so a reclaim would cost all since the last: see `tess why %d.%d`", unsaved, s.GetTask(), job)
		}
	}
	if s.GetQueued() == 0 {
		return nil
	}
	lines.say("%s queued", jobsAre(s.GetQueued()))
	for _, v := range chain {
		first, _, err := queue.Window(r, v.ID, 0, 1)
		if err != nil {
			return err
		}
		if len(first) > 0 {
			lines.say("  the first, %d.%d, has waited %s", s.GetTask(), first[0].Number, since(first[0].Since))
			for _, line := range svc.Live.WhyWaiting(ctx, v.ID, first[0].Number) {
				lines.say("  %s", line)
			}
			return nil
		}
	}
	if slices.ContainsFunc(chain, func(v *queue.View) bool { return len(v.Progress.GetAwaits()) > 0 && v.Progress.GetBlocked() > 0 }) {
		lines.say("  %s", cmp.Or(s.GetReason(), aboutToStart))
		return nil
	}
	lines.say("  they merge the outputs of jobs that have yet to commit")
	return nil
}

// tellRetrying names the causes of failures that have yet to use up their jobs' tries.
func (svc *Service) tellRetrying(chain queue.Chain, s *api.TaskStatus, lines *account) error {
	const fewCauses = 3
	survey, err := progress.Read(chain, s, svc.Queue.SomeRunning)
	if err != nil {
		return err
	}
	jobs, told := survey.Retrying(), map[string]bool{}
	if len(jobs) > 0 {
		lines.say("%s%s being tried again after failing", map[bool]string{false: "at least "}[survey.Exact()], jobsAre(uint32(len(jobs))))
	}
	for _, job := range jobs {
		var last *api.Attempt
		for _, run := range job.Earlier {
			if a := run.GetAttempt(); retry.CostsTry(a.GetOutcome()) && !a.GetOutlived() {
				last = a
			}
		}
		if cause := fmt.Sprint(last.GetExitCode(), commonWords(last.GetReason())); last != nil && !told[cause] && len(told) < fewCauses {
			told[cause] = true
			lines.say("  %[1]d.%[2]d has used %[3]d of its %[4]d tries, and `tess logs %[1]d.%[2]d` has more: %[5]s", s.GetTask(), job.Number, job.History.GetTries(), retry.Tries, retry.Describe(last))
		}
	}
	return nil
}

func jobsAre(n uint32) string {
	if n == 1 {
		return "1 job is"
	}
	return fmt.Sprintf("%d jobs are", n)
}

// commonWords drops the words of a reason that differ from job to job: those with a digit or a slash.
func commonWords(reason string) []string {
	return slices.DeleteFunc(strings.Fields(reason), func(word string) bool { return strings.ContainsAny(word, "0123456789/") })
}

type failureGroup struct {
	example *queue.Job
	jobs    []string // the first few
	count   uint32
}

// groupFailures puts jobs together whose exit codes are the same, and whose reasons have the same commonWords.
func groupFailures(chain queue.Chain, failed uint32, lines *account) error {
	var groups []*failureGroup
	byCause, seen := map[string]*failureGroup{}, uint32(0)
	err := chain.Each(0, queue.Failed, func(v *queue.View, number uint32) (bool, error) {
		job, err := v.Job(number)
		if err != nil {
			return false, err
		}
		cause := fmt.Sprint(job.History.GetCause().GetExitCode(), commonWords(job.Reason))
		g := byCause[cause]
		if g == nil {
			g = &failureGroup{example: job}
			byCause[cause], groups = g, append(groups, g)
		}
		g.count++
		if g.count <= 3 {
			g.jobs = append(g.jobs, fmt.Sprintf("%d.%d", chain[0].ID, number))
		}
		seen++
		return seen < min(failed, maxFailuresRead), nil
	})
	slices.SortStableFunc(groups, func(a, b *failureGroup) int { return cmp.Compare(b.count, a.count) })
	for _, g := range groups[:min(len(groups), maxCausesShown)] {
		examples := strings.Join(g.jobs, ", ")
		if int(g.count) > len(g.jobs) {
			examples += ", ..."
		}
		lines.say("%d failed (%s): %s", g.count, examples, g.example.Reason)
		lines.say("  %s", remedy(g.example, g.jobs[0], fmt.Sprint(chain[0].ID)))
		failed -= g.count
	}
	if failed > 0 {
		lines.say("%d more failed: see `tess jobs %d --state failed`", failed, chain[0].ID)
	}
	return err
}
