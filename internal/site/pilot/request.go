package pilot

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/relayconn"
)

// maxRequest leaves room for the session, which goes with it.
const maxRequest = relayconn.MaxRequest - 64<<10

// fit returns a request that can be sent, and is small enough for a relay. The largest reports wait for a later one, and are listed as uploads meanwhile.
func fit(req *api.SyncRequest) *api.SyncRequest {
	if req = api.Sendable(req); proto.Size(req) <= maxRequest {
		return req
	}
	req.Lessons = nil
	for local := req.GetLocal(); len(local.GetEntrusted()) > 1 && proto.Size(local) > maxRequest/2; {
		local.Entrusted = local.Entrusted[:len(local.Entrusted)/2]
	}
	slices.SortFunc(req.Reports, func(a, b *api.Report) int { return cmp.Compare(proto.Size(a), proto.Size(b)) })
	for over := proto.Size(req) - maxRequest; over > 0 && len(req.GetReports()) > 0; {
		last := len(req.GetReports()) - 1
		report := req.GetReports()[last]
		held := report.AsUpload()
		req.Reports, req.Held = req.GetReports()[:last], append(req.Held, held)
		over -= proto.Size(report) - proto.Size(held)
	}
	return req
}
