package pilot

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/relayconn"
)

func TestReportsThatDoNotFitWaitAsUploadsAndTheSmallestGoFirst(t *testing.T) {
	req := &api.SyncRequest{}
	for job, size := range []int{api.MaxReport, api.MaxReport, 10, api.MaxReport} {
		req.Reports = append(req.Reports, &api.Report{Id: &api.AttemptID{Job: uint32(job)}, Reason: strings.Repeat("x", size)})
	}
	fit(req)
	if proto.Size(req) > relayconn.MaxRequest || len(req.Reports) != 2 || req.Reports[0].Id.Job != 2 || len(req.Held) != 2 {
		t.Errorf("the request has %d bytes, %d reports and %d held attempts", proto.Size(req), len(req.Reports), len(req.Held))
	}
}

func TestAStrayByteFromOneJobKeepsNoOtherJobsReportBack(t *testing.T) {
	const latin1 = "\xe9nergie"
	req := fit(&api.SyncRequest{
		Machine: &api.Machine{Host: latin1}, Lessons: []*api.Lesson{{Columns: api.NewSelection("Events", []string{latin1})}},
		Reports: []*api.Report{{Skipped: []*api.Skipped{{Reason: latin1}}}, {Reason: "sound"}},
	})
	if _, err := proto.Marshal(req); err != nil || len(req.GetReports()) != 2 {
		t.Errorf("%v: %v", req, err)
	}
}

func TestLongListsOfReusedStepsDoNotKeepARequestTooLarge(t *testing.T) {
	usage, req := &api.Usage{}, &api.SyncRequest{}
	for job := range uint32(10_000) {
		usage.Reused = append(usage.Reused, &api.Reused{Task: 1 << 20, Job: job})
	}
	for job := range uint32(32) {
		req.Reports = append(req.Reports, &api.Report{Id: &api.AttemptID{Job: job}, Usage: usage})
	}
	if req = fit(req); proto.Size(req) > relayconn.MaxRequest || len(req.Reports) == 0 || len(req.Reports[0].GetUsage().GetReused()) != 10_000 {
		t.Errorf("the request has %d bytes and %d reports", proto.Size(req), len(req.Reports))
	}
}
