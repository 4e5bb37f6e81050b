package datasets

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
)

// An orphan is a file that has been seen only at origins which have left the grid, as when one has died, or release 0.9 has drained it.
// No origin would be waited for while its disk with that file is away. So the leader asks who lists it, and logs those as its takers.

// PlaceOrphans runs until ctx, that of one leadership, ends. It looks whenever the origins change, and less and less often while orphans are left.
func (svc *Service) PlaceOrphans(ctx context.Context) {
	var looked string
	var again time.Time
	for rest := time.Duration(1); ctx.Err() == nil; {
		changed, lease := svc.Front.Node.Changed(), svc.Front.Directory().Lease()
		if now := svc.originsNow(); svc.Front.Known(queue.Mended) && (now != looked || !again.IsZero() && time.Now().After(again)) {
			if now != looked {
				rest = 1
			}
			left, err := svc.placeOrphans(ctx, now)
			svc.Front.Note(ctx, "find the files of origins that have left", err)
			if looked, again = now, (time.Time{}); left || err != nil {
				again, rest = time.Now().Add(rest*lease), min(2*rest, aheadRest)
			}
		}
		select {
		case <-changed:
		case <-time.After(lease):
		case <-ctx.Done():
		}
	}
}

func (svc *Service) originsNow() (all string) {
	for _, n := range svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		all += fmt.Sprintf("%q ", n.GetName())
	}
	return all
}

// placeOrphans goes through the datasets for as long as the origins stay as they are, and reports whether it may have left any.
func (svc *Service) placeOrphans(ctx context.Context, origins string) (left bool, _ error) {
	datasets, err := frontend.Read(ctx, svc.Front, byUrgency)
	if err != nil || origins == "" {
		return false, err
	}
	pace := rate.NewLimiter(aheadRate, catalog.PageSize)
	for _, d := range datasets {
		for from, files := uint64(0), d.GetDataset().GetFiles(); from < files; from += catalog.PageSize {
			if err := pace.WaitN(ctx, int(min(files-from, catalog.PageSize))); err != nil || svc.originsNow() != origins {
				return true, err
			}
			orphans, err := svc.orphansOf(d, from)
			if err != nil {
				return true, err
			}
			placed, err := svc.place(ctx, orphans)
			if err != nil {
				return true, err
			}
			left = left || placed < len(orphans)
		}
	}
	return left, nil
}

// orphansOf returns those among a page of a dataset's files.
func (svc *Service) orphansOf(d *catalog.Header, from uint64) (orphans []*api.File, _ error) {
	directory, read := svc.Front.Directory(), 0
	err := svc.Front.Log.View(func(r pebble.Reader) error {
		return d.Members(r, from, func(m catalog.Member) (bool, error) {
			f, err := catalog.File(r, m.File)
			if err != nil {
				return false, err
			}
			past, err := catalog.PastOf(r, f)
			if len(past.Seen) > 0 && !slices.ContainsFunc(past.Seen, func(origin string) bool { return directory.Node(origin) != nil }) {
				orphans = append(orphans, f)
			}
			read++
			return read < catalog.PageSize, err
		})
	})
	return orphans, err
}

// place logs the origins that list some orphans, and returns how many have one now.
func (svc *Service) place(ctx context.Context, orphans []*api.File) (int, error) {
	if len(orphans) == 0 {
		return 0, nil
	}
	taken, placed := map[string][]uint64{}, map[uint64]bool{}
	for _, origin := range svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		listed, _ := svc.glance(ctx, origin, orphans)
		if _, err := svc.pick(ctx, orphans, func(r pebble.Reader, f *api.File) (has bool, err error) {
			if its := listed[f.GetPath()]; its != nil {
				has, err = mayBeCopy(r, f, origin.GetName(), its)
			}
			if has {
				taken[origin.GetName()], placed[f.GetId()] = append(taken[origin.GetName()], f.GetId()), true
			}
			return false, err
		}); err != nil {
			return 0, err
		}
	}
	return len(placed), svc.logTakers(ctx, taken, true)
}
