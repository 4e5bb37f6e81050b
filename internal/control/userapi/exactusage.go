package userapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/queue"
)

// exactUsage adds up the attempts that ended in a period. With one dimension, its rows have all that the daily accounts would give.
func (svc *Service) exactUsage(ctx context.Context, r pebble.Reader, by []string, p queue.Period) ([]*api.UsageRow, error) {
	now := svc.Log.Now().UnixMilli()
	if p.FromMs < now-queue.VisitsKept.Milliseconds() { // the daily accounts tell whether any are gone
		gone, err := svc.Archive.Usage(ctx, r, queue.BySite, queue.Period{FromMs: p.FromMs, ToMs: min(p.ToMs, now-queue.VisitsKept.Milliseconds())})
		if len(gone) > 0 || err != nil {
			return nil, cmp.Or(err, accounting.ErrOnlyDays)
		}
	}
	rows, err := svc.Archive.Exact(ctx, r, by, p)
	if err != nil {
		return nil, err
	}
	if slices.Equal(by, []string{"site"}) {
		rows, err = svc.addIdle(ctx, rows, p, now)
	}
	for _, row := range rows {
		if row.Name = strings.Join(row.Names(by), ","); slices.Equal(by, []string{"user"}) {
			row.StoredBytes = svc.Queue.Storer(row.GetUser()).Stored
		}
	}
	return rows, err
}

// addIdle takes what the sites lent from the record of hours.
func (svc *Service) addIdle(ctx context.Context, rows []*api.UsageRow, p queue.Period, nowMs int64) ([]*api.UsageRow, error) {
	var lent map[string]float64
	unlogged := svc.Live.UnloggedHours(ctx)
	err := svc.Log.View(func(r pebble.Reader) (err error) {
		lent, err = hours.Lent(r, unlogged, p.FromMs, p.ToMs, nowMs)
		return err
	})
	for _, row := range rows {
		row.IdleS = max(lent[row.GetSite()]-row.GetUsefulS()-row.GetLostS(), 0)
		delete(lent, row.GetSite())
	}
	for site, coreS := range lent {
		rows = append(rows, &api.UsageRow{Site: site, IdleS: coreS})
	}
	slices.SortFunc(rows, func(a, b *api.UsageRow) int { return cmp.Compare(a.GetSite(), b.GetSite()) })
	return rows, err
}
