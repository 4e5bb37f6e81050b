package dispatch

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// logStays tells the log of the attempts that p still has though they have ended, so that their visits to its host are whole.
func (r *reconciler) logStays(p *pilot) {
	stay := func(id *api.AttemptID, wall float64, used *api.Usage) {
		if r.own(p, id) != nil {
			return
		}
		if o, _ := p.findOver(id); !o.finished { // a busy pilot repeats most reports before it hears that they are settled
			r.logStay(p, id, wall, used.GetSavedS())
			r.about(id.GetTask(), func() { r.overtake(p.id, id, used) })
		}
	}
	for _, h := range p.request.GetHeld() {
		stay(h.GetId(), 0, h.GetUsage())
	}
	for _, report := range p.request.GetReports() {
		stay(report.GetId(), report.GetUsage().GetWallS(), report.GetUsage())
		if hasLastLogs(report) {
			r.log(&queue.Op{Stay: &queue.Stay{Id: report.GetId(), Incarnation: p.id, WallS: report.GetUsage().GetWallS(), Logs: report.GetStored()}}, nil)
		}
	}
}

// hasLastLogs reports whether a report is of a stopped attempt that has stored its logs.
func hasLastLogs(report *api.Report) bool {
	return report.GetOutcome() == api.Outcome_OUTCOME_STOPPED && report.GetStored().GetObject() == api.LastLogsObject(report.GetId())
}

// objectOf is the object that a report may name.
func objectOf(report *api.Report) string {
	if hasLastLogs(report) {
		return report.GetStored().GetObject()
	}
	return api.AttemptObject(report.GetId())
}

func (r *reconciler) logStay(p *pilot, id *api.AttemptID, wall, saved float64) {
	r.log(&queue.Op{Stay: &queue.Stay{Id: id, Incarnation: p.id, WallS: wall, SavedS: saved, Tells: saved > 0}}, nil)
}
