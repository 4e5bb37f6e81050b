package dispatch

import (
	"iter"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/prefetch"
)

// prefetched goes through some events, and calls fetch with each batch of them first.
func prefetched[T any](events []T, fetch func([]T)) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i, event := range events {
			if i%prefetch.Size == 0 {
				fetch(events[i:min(i+prefetch.Size, len(events))])
			}
			if !yield(i, event) {
				return
			}
		}
	}
}

// A fetcher knows what the loop reads for each kind of event. In a large grid the loop mostly waits for memory otherwise.
type fetcher struct {
	r     *reconciler
	hints schedule.Hints
	ids   []schedule.AttemptID // is used again for each batch
}

func (f *fetcher) calls(calls []*call) {
	batch := prefetch.Each(calls, func(c *call) *call { return c })
	pilots := prefetch.Then(batch, func(c *call) *pilot { return f.r.pilots[c.incarnation] })
	prefetch.Text(batch, func(c *call) string { return c.name })
	prefetch.Text(pilots, func(p *pilot) string { return p.name })
}

func (f *fetcher) leases(pilots []*pilot) {
	prefetch.Each(pilots, func(p *pilot) *float64 { return &p.heard })
	prefetch.Each(pilots, func(p *pilot) *health.Pilot { return &p.health })
}

func (f *fetcher) requests(due []*pilot) {
	pilots := prefetch.Each(due, func(p *pilot) *pilot { return p })
	requests := prefetch.Then(pilots, func(p *pilot) *api.SyncRequest { return p.request })
	attempts := prefetch.Follow(lists(pilots))
	held := prefetch.Follow(prefetch.First(requests, (*api.SyncRequest).GetHeld))
	reports := prefetch.Follow(prefetch.First(requests, (*api.SyncRequest).GetReports))
	prefetch.Then(requests, (*api.SyncRequest).GetMachine)
	prefetch.Then(attempts, func(a *attempt) *api.Usage { return a.usage })
	f.enrolments(pilots)
	prefetch.Then(held, (*api.Held).GetId)
	prefetch.Then(held, (*api.Held).GetUsage)
	prefetch.Then(reports, (*api.Report).GetId)
	prefetch.Then(reports, (*api.Report).GetUsage)
	prefetch.Then(reports, (*api.Report).GetStored)
	f.hints.WillObserve(firstIDs(f, due, (*api.SyncRequest).GetHeld))
	f.hints.WillEnd(firstIDs(f, due, (*api.SyncRequest).GetReports))
}

// enrolments is for those of some pilots that the scheduler has yet to hear of.
func (f *fetcher) enrolments(pilots prefetch.Batch[pilot]) {
	f.ids = f.ids[:0]
	pilots = prefetch.Then(pilots, func(p *pilot) *pilot {
		if p.enrolled || len(p.attempts) == 0 {
			return nil
		}
		f.ids = append(f.ids, p.attempts[0].id)
		return p
	})
	machines := prefetch.Then(pilots, func(p *pilot) *api.Machine { return p.request.GetMachine() })
	prefetch.Text(machines, (*api.Machine).GetHost)
	prefetch.Text(machines, (*api.Machine).GetVersion)
	attempts := prefetch.Follow(lists(pilots))
	units := prefetch.Then(attempts, func(a *attempt) *readUnit { return a.ahead.Load() })
	prefetch.First(units, func(u *readUnit) []string { return u.unit.Needs.Tags })
	tasks := prefetch.Then(attempts, func(a *attempt) *queue.Task { return a.task })
	prefetch.Then(prefetch.Then(tasks, func(t *queue.Task) *api.Needs { return t.Needs }), (*api.Needs).GetResources)
	f.hints.WillAdopt(f.ids, prefetch.First(units, func(u *readUnit) []schedule.Input { return u.unit.Inputs }))
}

// firstIDs names the first attempt in a list of each request that has yet to be acted on.
func firstIDs[T interface{ GetId() *api.AttemptID }](f *fetcher, pilots []*pilot, list func(*api.SyncRequest) []T) []schedule.AttemptID {
	f.ids = f.ids[:0]
	for _, p := range pilots {
		if all := list(p.request); p.fresh && len(all) > 0 {
			f.ids = append(f.ids, attemptID(all[0].GetId()))
		}
	}
	return f.ids
}

func lists(pilots prefetch.Batch[pilot]) prefetch.Batch[*attempt] {
	prefetch.First(pilots, func(p *pilot) []overAttempt { return p.over })
	return prefetch.First(pilots, func(p *pilot) []*attempt { return p.attempts })
}

func (f *fetcher) bindings(bound []schedule.Binding) {
	lists(prefetch.Each(bound, func(b schedule.Binding) *pilot { return f.r.pilots[b.Pilot] }))
}

func (f *fetcher) changes(changes []queue.Change) {
	var some [prefetch.Size]*queue.Run
	for i, c := range changes {
		some[i] = c.Run
	}
	f.runs(slices.DeleteFunc(some[:len(changes)], func(run *queue.Run) bool { return run == nil }))
}

func (f *fetcher) runs(runs []*queue.Run) {
	batch := prefetch.Each(runs, func(run *queue.Run) *queue.Run { return run })
	logged := prefetch.Then(batch, (*queue.Run).GetAttempt)
	prefetch.Then(batch, (*queue.Run).GetResources)
	prefetch.Then(logged, (*api.Attempt).GetId)
	prefetch.Then(logged, (*api.Attempt).GetUsage)
	attempts := prefetch.Follow(lists(prefetch.Then(batch, func(run *queue.Run) *pilot { return f.r.pilots[run.GetIncarnation()] })))
	prefetch.Then(attempts, func(a *attempt) *api.Usage { return a.usage })
}

func fetchJobs(jobs []*queue.Job) {
	batch := prefetch.Each(jobs, func(j *queue.Job) *queue.Job { return j })
	prefetch.Then(batch, func(j *queue.Job) *queue.Plan { return j.Plan })
	prefetch.Then(batch, func(j *queue.Job) *queue.History { return j.History })
	prefetch.First(batch, func(j *queue.Job) []uint64 { return j.Files })
}
