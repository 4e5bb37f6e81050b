package queue

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// stopMs is about how long an order to stop takes to reach a pilot that is in touch.
const stopMs = 2000

// stay files a second, longer visit for an attempt that went on after it was ended here, as one does whose pilot is cut off.
func (s *step) stay(c *Stay) {
	id, h, info := c.GetId(), &History{}, &Info{}
	if t, at := s.find(id.GetTask(), id.GetJob()); at != absent {
		h = s.history(t, id.GetJob())
	} else {
		s.Get(jobsKey(id.GetTask()).U32(id.GetJob()), h)
	}
	i := slices.IndexFunc(h.GetRuns(), func(r *Run) bool {
		return r.GetIncarnation() == c.GetIncarnation() && proto.Equal(r.GetAttempt().GetId(), id)
	})
	if i < 0 {
		return
	}
	a, end := proto.CloneOf(h.GetRuns()[i].GetAttempt()), s.now
	if ran := c.GetWallS() * 1000; ran > 0 && ran < float64(end-a.GetStartedMs()) {
		end = a.GetStartedMs() + int64(ran)
	}
	givenUp := a.GetOutcome() == api.Outcome_OUTCOME_LOST || a.GetOutcome() == api.Outcome_OUTCOME_STOPPED
	if givenUp && end > a.GetEndedMs()+stopMs && s.Get(infoKey(id.GetTask()), info) {
		a.EndedMs = end
		s.fileVisit(info.GetUser(), a)
	}
}

func (c *Command) hasStay() bool {
	return slices.ContainsFunc(cmp.Or(c.GetBatch(), c.GetPieceBatch()).GetOps(), func(op *Op) bool { return op.GetStay() != nil })
}
