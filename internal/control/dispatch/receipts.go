package dispatch

import (
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/data/placement"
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

// maxPartField bounds the name of a part's region, and its hash.
const maxPartField = 256

// freeListBytes of an output's manifest count against no quota, so that a job with a few files is charged just their size.
const freeListBytes = 4 << 10

// vet makes a report, which has passed Fit, fit for the log: small, and naming an object only if two stores vouch for it.
func (s *Service) vet(report *api.Report) {
	if part := report.GetPart(); len(part.GetHash()) > maxPartField || len(part.GetRegion()) > maxPartField {
		report.Part = nil
	}
	report.LostParts = report.GetLostParts()[:min(len(report.GetLostParts()), 2*api.MaxPieces)]
	var stored *api.Stored
	if claimed := report.GetStored(); claimed != nil {
		if vouchers, err := s.cfg.Node.Keys.Receipts(claimed, objectOf(report)); err == nil {
			stored = &api.Stored{Object: claimed.GetObject(), ManifestHash: claimed.GetManifestHash(), Size: claimed.GetSize()}
			if listed := max(vouchers[0].GetListBytes(), vouchers[1].GetListBytes()) - freeListBytes; listed > 0 {
				stored.ListBytes = listed
			}
			if regions := placement.Regions(s.cfg.Node.Directory(), vouchers[0].GetName(), vouchers[1].GetName()); len(regions) > 0 {
				stored.Regions = regions
			}
		} else if queue.Finished(report.GetOutcome()) {
			report.Outcome, report.Reason = api.Outcome_OUTCOME_SYSTEM_FAULT, "its output is not proven to be stored: "+err.Error()
		}
	}
	report.Stored, report.Parked = stored, nil
}
