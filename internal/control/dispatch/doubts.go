package dispatch

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// doubts are the handouts that a relay takes for lost. It may only have restarted, and their pilots or another relay know better.
// Their jobs wait meanwhile, since they may yet commit or leave saves.
type doubts map[uint64]map[uint32][]*doubt // by task and job

type doubt struct {
	*api.Sighting
	ending bool // it is on its way to the log
}

func (all doubts) add(id schedule.JobID, s *api.Sighting) {
	if all[id.Task] == nil {
		all[id.Task] = map[uint32][]*doubt{}
	}
	all[id.Task][id.Job] = append(all[id.Task][id.Job], &doubt{Sighting: s})
}

// doubt takes a relay's word that a handout is lost, and reports whether it is too early to believe that.
func (r returns) doubt(s *api.Sighting) bool {
	id := attemptID(s.GetReport().GetId())
	if id.Handout == 0 || !r.tooEarly(s) {
		return false
	}
	if j := r.job(id.JobID); j != nil && j.Waiting && len(j.History.GetPieces()) == 0 {
		r.backlog.sched.Withdraw(id.JobID)
		r.backlog.doubted.add(id.JobID, s)
		called := r.contact[s.GetPilot().GetRegion()].doubted
		called[s.GetIncarnation()] = cmp.Or(called[s.GetIncarnation()], r.now)
	}
	return true
}

// tooEarly holds until the region is back, and then for as long as the pilot calls and its request has yet to cross.
func (r returns) tooEarly(s *api.Sighting) bool {
	region := s.GetPilot().GetRegion()
	if !r.hasSpoken(region) {
		return true
	}
	called, doubted := r.contact[region].doubted[s.GetIncarnation()]
	return doubted && r.now < called+r.lease() && !r.hasAsked(r.pilots[s.GetIncarnation()])
}

// endDoubts logs the doubted handouts whose time is up. That changes nothing for those that have been adopted since.
// A job does not wait for a region that has fallen silent again.
func (r returns) endDoubts() {
	if len(r.backlog.doubted) == 0 {
		for _, region := range r.contact {
			clear(region.doubted)
		}
	}
	for task, jobs := range r.backlog.doubted {
		for job, doubted := range jobs {
			// Of several relays' accounts of one handout the log takes the first.
			slices.SortStableFunc(doubted, func(a, b *doubt) int {
				u, v := a.GetReport().GetUsage(), b.GetReport().GetUsage()
				return cmp.Compare(v.GetSavedS(), u.GetSavedS())
			})
			for _, d := range doubted {
				op, inTouch := &queue.Op{}, r.inTouch(d.GetPilot().GetRegion())
				if d.ending || inTouch && r.tooEarly(d.Sighting) {
					continue
				} else if inTouch {
					op = r.adoption(d.Sighting)
				}
				d.ending = true
				r.log(op, func(bool) { r.settle(schedule.JobID{Task: task, Job: job}, d) })
			}
		}
	}
}

func (r returns) settle(id schedule.JobID, d *doubt) {
	jobs := r.backlog.doubted[id.Task]
	if jobs[id.Job] = slices.DeleteFunc(jobs[id.Job], func(other *doubt) bool { return other == d }); len(jobs[id.Job]) > 0 {
		return
	}
	if delete(jobs, id.Job); len(jobs) == 0 {
		delete(r.backlog.doubted, id.Task)
	}
	r.backlog.offer(id)
}
