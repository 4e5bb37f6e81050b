package dispatch

import (
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
)

// vetReports makes the pilots' reports fit for the log. One whose output has lost a copy is taken for an
// upload still under way, so that its pilot repeats it. One whose output is gone becomes the grid's fault.
func (s *Service) vetReports(ctx context.Context, asks []*api.Ask) {
	var reports []*api.Report
	var requests []*api.SyncRequest
	var claimed []*api.Stored
	for _, a := range asks {
		a.GetRequest().Fit()
		for _, report := range a.GetRequest().GetReports() {
			withReceipts := report.GetStored()
			s.vet(report)
			if report.GetStored() != nil {
				reports, requests, claimed = append(reports, report), append(requests, a.GetRequest()), append(claimed, withReceipts)
			}
		}
	}
	if s.cfg.Copies == nil {
		return
	}
	for i, verdict := range s.cfg.Copies(ctx, claimed) {
		report, request := reports[i], requests[i]
		switch {
		case verdict == receipts.Kept:
		case verdict == receipts.Pending:
			request.Reports = slices.DeleteFunc(request.Reports, func(r *api.Report) bool { return r == report })
			request.Held = append(request.Held, report.AsUpload())
		case queue.Finished(report.GetOutcome()):
			report.Stored, report.Outcome, report.Cause = nil, api.Outcome_OUTCOME_SYSTEM_FAULT, api.Cause_CAUSE_GRID
			report.Reason = "the stores lost its output before it could commit"
		default:
			report.Stored = nil
		}
	}
}
