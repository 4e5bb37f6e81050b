package accounting

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// An archive of usage has two members, each a queue.Accounts.
const (
	daysMember = "days"
	sumsMember = "sums" // one for each name, which is all that a question about the archive's whole period needs

	usageReaders = 4 // each may hold a batch, decoded
)

// MoveUsage archives old days of usage until none are due.
func (a *Archive) MoveUsage(ctx context.Context) error {
	for _, by := range []queue.By{queue.BySite, queue.ByUser, queue.ByGroup} {
		for more := true; more; {
			var err error
			if more, err = a.moveDays(ctx, by); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *Archive) moveDays(ctx context.Context, by queue.By) (due bool, err error) {
	var c *queue.ArchiveUsage
	var days []*queue.Account
	err = a.Log.View(func(r pebble.Reader) (err error) {
		c, days, err = queue.DueUsage(r, by, a.Batch)
		return err
	})
	if c == nil || err != nil {
		return false, err
	}
	d, sums := draft{}, queue.Sums{}
	for _, day := range days {
		sums.Add(day)
	}
	for member, accounts := range map[string][]*queue.Account{daysMember: days, sumsMember: slices.Collect(maps.Values(sums))} {
		data, err := proto.Marshal(&queue.Accounts{Accounts: accounts})
		if err == nil {
			err = d.write(member, data)
		}
		if err != nil {
			return true, err
		}
	}
	if c.Archive.Stored, err = a.store(ctx, d, "usage/"); err != nil {
		return true, err
	}
	return true, a.propose(ctx, &queue.Command{Kind: &queue.Command_ArchiveUsage{ArchiveUsage: c}})
}

// Usage adds up a period, as far as r knows.
func (a *Archive) Usage(ctx context.Context, r pebble.Reader, by queue.By, p queue.Period) ([]*api.UsageRow, error) {
	archives, err := queue.UsageArchives(r, by, p)
	if err != nil {
		return nil, err
	}
	found := make([]queue.Sums, len(archives))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(usageReaders)
	for i, archive := range archives {
		group.Go(func() (err error) {
			found[i], err = a.readUsage(ctx, archive, p)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read older usage from the stores: %w", err)
	}
	sums := queue.Sums{}
	for _, some := range found {
		for _, account := range some {
			sums.Add(account)
		}
	}
	err = sums.AddLogged(r, by, p)
	return sums.Rows(), err
}

func (a *Archive) readUsage(ctx context.Context, archive *queue.UsageArchive, p queue.Period) (queue.Sums, error) {
	member := daysMember
	if p.Has(archive.GetFirstDay()) && p.Has(archive.GetLastDay()) {
		member = sumsMember
	}
	data, err := a.read(ctx, archive.GetStored(), member)
	if err != nil {
		return nil, err
	}
	all, sums := &queue.Accounts{}, queue.Sums{}
	err = proto.Unmarshal(data, all)
	for _, account := range all.GetAccounts() {
		if member == sumsMember || p.Has(account.GetDay()) {
			sums.Add(account)
		}
	}
	return sums, err
}
