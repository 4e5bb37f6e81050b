package userapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// endOf gives a period with no end one that is past every record. Those have the group's time, which an earlier leader may have had a little ahead.
func (svc *Service) endOf(toMs int64) int64 {
	return cmp.Or(toMs, svc.Log.Now().Add(time.Minute).UnixMilli())
}

// Usage implements api.AccountsHandler.
func (svc *Service) Usage(ctx context.Context, req *api.UsageRequest) (*api.UsageResponse, error) {
	ways, by := map[string]queue.By{"site": queue.BySite, "user": queue.ByUser, "group": queue.ByGroup}, strings.SplitN(req.GetBy(), ",", 4)
	for i, name := range by {
		if ways[name] == 0 || slices.Contains(by[:i], name) {
			return nil, invalid("usage is kept by site, user or group, not by %.40q", req.GetBy())
		}
	}
	asked := queue.Period{FromMs: req.GetFromMs(), ToMs: svc.endOf(req.GetToMs())}
	const dayMs = 24 * 3600 * 1000
	days := queue.Period{FromMs: asked.FromMs / dayMs * dayMs, ToMs: (asked.ToMs/dayMs + 1) * dayMs}
	exact := days
	if req.GetExactFrom() {
		exact.FromMs = asked.FromMs
	}
	if req.GetExactTo() {
		exact.ToMs = asked.ToMs
	}
	if exact.ToMs < exact.FromMs || exact == days && asked.ToMs < asked.FromMs {
		return nil, invalid("the period ends before it begins")
	}
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.UsageResponse, error) {
		if len(by) > 1 || exact != days {
			rows, err := svc.exactUsage(ctx, r, by, exact)
			if !errors.Is(err, accounting.ErrOnlyDays) {
				return &api.UsageResponse{Rows: rows, FromMs: exact.FromMs, ToMs: exact.ToMs}, err
			} else if len(by) > 1 {
				return nil, invalid("%v: ask for a later period with --from", err)
			}
		}
		rows, err := svc.Archive.Usage(ctx, r, ways[by[0]], asked)
		for _, row := range rows {
			*map[string]*string{"site": &row.Site, "user": &row.User, "group": &row.Group}[by[0]] = row.GetName()
		}
		return &api.UsageResponse{Rows: rows, FromMs: days.FromMs, ToMs: days.ToMs, WholeDays: exact != days}, err
	})
}

// Visits implements api.AccountsHandler.
func (svc *Service) Visits(ctx context.Context, req *api.VisitsRequest) (*api.VisitsResponse, error) {
	caller := auth.Caller(ctx)
	req.Site, req.ToMs = cmp.Or(req.GetSite(), caller.GetSite()), svc.endOf(req.GetToMs())
	if !frontend.IsAdmin(caller) && (caller.GetRole() != api.Role_ROLE_SITE || req.GetSite() != caller.GetSite() || caller.GetOnlyUser() != "") {
		return nil, record.Refuse(record.ErrDenied, "only an admin, or a site for its own hosts, may see whose jobs ran on a host")
	}
	if req.GetSite() == "" || req.GetHost() == "" {
		return nil, invalid("name a site and a host")
	}
	// Live ones first: one that ends in between is then found twice, rather than missed.
	live := svc.Queue.LiveVisits(req)
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.VisitsResponse, error) {
		ended, err := svc.Archive.Visits(ctx, r, req, frontend.LargestPage)
		visits := queue.SumUpVisits(slices.Concat(ended, live), req.GetFromMs())
		return &api.VisitsResponse{Visits: visits, Truncated: len(ended) == frontend.LargestPage}, err
	})
}
