package pilot

import (
	"context"
	"slices"

	"example.org/tess/api"
)

// stop kills stale attempts. It forgets each at once, unless the leader wants its logs.
func (l *loop) stop(ids []*api.AttemptID, wanted []*api.LastLogs) {
	for _, id := range ids {
		s, i := l.slots[keyOf(id)], slices.IndexFunc(wanted, func(w *api.LastLogs) bool { return keyOf(w.GetId()) == keyOf(id) })
		if s == nil || i < 0 {
			l.forget(id)
			continue
		}
		s.mu.Lock()
		s.logsCapability = wanted[i].GetCapability()
		s.mu.Unlock()
		s.stop()
	}
}

// storeLastLogs ends an attempt that has been killed. It tries for as long as for a failure's logs.
func (p *Pilot) storeLastLogs(ctx context.Context, s *slot) {
	s.mu.Lock()
	capability := s.logsCapability
	s.mu.Unlock()
	if capability == "" {
		return
	}
	ctx, giveUp := context.WithTimeout(ctx, p.leastHold())
	defer giveUp()
	ctx, cancel := p.notice.forJobs().Before(ctx, 0.1)
	defer cancel(nil)
	report := &api.Report{Id: s.binding.GetId(), Outcome: api.Outcome_OUTCOME_STOPPED, Usage: s.attempt.Usage()}
	logs, err := s.attempt.Logs()
	if err == nil {
		letter := p.outbox.Letter(logs)
		letter.ToCentre = p.health.toCentre.Load()
		report.Stored, err = letter.Put(ctx, capability, api.LastLogsObject(report.GetId()), func(bool) {})
	}
	if err != nil {
		p.log.Info("a cancelled attempt's logs were not stored", "attempt", report.GetId(), "error", err)
	}
	s.finish(report)
}
