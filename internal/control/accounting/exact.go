package accounting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// The daily accounts have one dimension each, and no hours. Finer questions are answered from the visits, which say what each attempt spent.
// An archive of visits has their sums too, as an api.UsageResponse, so only those at a period's edges are read in full.
const (
	spentMember = "spent"

	mostArchives = 400 // some 100M attempts
	mostRows     = 100_000
)

// ErrOnlyDays says that some attempts of a period are known only by the day.
var ErrOnlyDays = errors.New("usage from before release 0.9, from over 53 weeks ago or of over 100M attempts is known only by the day, and by one of site, user and group")

// spending adds up visits by some of site, user and group.
type spending struct {
	by              []string
	rows            map[[3]string]*api.UsageRow
	firstMs, lastMs int64 // of their ends
	onlyDays        bool
}

func newSpending(by ...string) *spending {
	return &spending{by: by, rows: map[[3]string]*api.UsageRow{}}
}

func (s *spending) add(row *api.UsageRow) {
	var names [3]string
	for i, dimension := range [...][2]string{{"site", row.GetSite()}, {"user", row.GetUser()}, {"group", row.GetGroup()}} {
		if slices.Contains(s.by, dimension[0]) {
			names[i] = dimension[1]
		}
	}
	sum := s.rows[names]
	if sum == nil {
		sum = &api.UsageRow{Site: names[0], User: names[1], Group: names[2]}
		s.rows[names] = sum
	}
	sum.UsefulS, sum.LostS, sum.CpuS = sum.GetUsefulS()+row.GetUsefulS(), sum.GetLostS()+row.GetLostS(), sum.GetCpuS()+row.GetCpuS()
	sum.Attempts, sum.Committed = sum.GetAttempts()+row.GetAttempts(), sum.GetCommitted()+row.GetCommitted()
}

// visit counts v, which it may change. key starts with its host's.
func (s *spending) visit(key []byte, v *api.Visit) {
	s.firstMs, s.lastMs = min(cmp.Or(s.firstMs, v.GetEndedMs()), v.GetEndedMs()), max(s.lastMs, v.GetEndedMs())
	if s.onlyDays = s.onlyDays || v.Spent == nil; v.GetSpent().GetAttempts() > 0 || v.GetSpent().GetCpuS() > 0 {
		v.Spent.Site, v.Spent.User = siteOf(key), v.GetUser()
		s.add(v.GetSpent())
	}
}

func (s *spending) response() *api.UsageResponse {
	rows := slices.SortedFunc(maps.Values(s.rows), func(a, b *api.UsageRow) int { return slices.Compare(a.Names(s.by), b.Names(s.by)) })
	return &api.UsageResponse{Rows: rows, FromMs: s.firstMs, ToMs: s.lastMs, WholeDays: s.onlyDays}
}

// Exact adds up the attempts that ended in a period, by some of site, user and group.
func (a *Archive) Exact(ctx context.Context, r pebble.Reader, by []string, p queue.Period) ([]*api.UsageRow, error) {
	archives, err := queue.VisitArchives(r, p.FromMs, p.ToMs)
	if err != nil {
		return nil, err
	} else if len(archives) > mostArchives {
		return nil, ErrOnlyDays
	}
	var mu sync.Mutex
	sum := newSpending(by...)
	count := func(key []byte, v *api.Visit) {
		if p.FromMs <= v.GetEndedMs() && v.GetEndedMs() < p.ToMs {
			mu.Lock()
			defer mu.Unlock()
			sum.visit(key, v)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(usageReaders)
	for _, stored := range archives {
		group.Go(func() error {
			whole := &api.UsageResponse{}
			data, err := a.read(ctx, stored, spentMember)
			if err := cmp.Or(err, proto.Unmarshal(data, whole)); err != nil {
				return err
			}
			switch known := len(data) > 0; {
			case known && (whole.GetToMs() < p.FromMs || whole.GetFromMs() >= p.ToMs):
			case known && p.FromMs <= whole.GetFromMs() && whole.GetToMs() < p.ToMs:
				mu.Lock()
				defer mu.Unlock()
				sum.onlyDays = sum.onlyDays || whole.GetWholeDays()
				for _, row := range whole.GetRows() {
					sum.add(row)
				}
			default:
				for i := 0; i < members && err == nil; i++ {
					err = a.eachVisit(ctx, stored, strconv.Itoa(i), nil, count)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read older usage from the stores: %w", err)
	}
	switch err := queue.EachVisit(r, count); {
	case err != nil:
		return nil, err
	case sum.onlyDays:
		return nil, ErrOnlyDays
	case len(sum.rows) > mostRows:
		return nil, record.Refuse(record.ErrInvalid, "that would be over %d rows: ask for a shorter period, or fewer dimensions", mostRows)
	}
	return sum.response().GetRows(), nil
}
