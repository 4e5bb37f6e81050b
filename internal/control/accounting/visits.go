package accounting

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// Each member of an archive of visits has those of the hosts that hash to its name: for each, its key and then its
// api.Visit, both with a length.
const (
	members      = 64 // part of the format
	visitReaders = 16
	endOfText    = "\x00\x00" // in a key
)

// member names the part of an archive that has a host's visits. key starts with the host's.
func member(key []byte) string {
	site := bytes.Index(key, []byte(endOfText)) + len(endOfText)
	host := site + bytes.Index(key[site:], []byte(endOfText))
	return fmt.Sprint(crc32.ChecksumIEEE(key[:host]) % members)
}

func siteOf(key []byte) string { return string(key[:bytes.Index(key, []byte(endOfText))]) }

// MoveVisits archives visits until none are due.
func (a *Archive) MoveVisits(ctx context.Context) error {
	for {
		w := visitWriter{draft: draft{}, spent: newSpending("site", "user", "group"), archive: &queue.VisitArchive{FromMs: math.MaxInt64, ToMs: math.MinInt64}}
		var c *queue.ArchiveVisits
		err := a.Log.View(func(r pebble.Reader) (err error) {
			c, err = queue.DueVisits(r, a.Batch, w.add)
			return err
		})
		if c == nil || err != nil {
			return err
		}
		if len(w.draft) > 0 {
			c.Archive = w.archive
			sums, err := proto.Marshal(w.spent.response())
			if err := cmp.Or(err, w.draft.write(spentMember, sums)); err != nil {
				return err
			}
			if c.Archive.Stored, err = a.store(ctx, w.draft, queue.VisitObjects(c.GetNumber())); err != nil {
				return err
			}
		}
		if err := a.propose(ctx, &queue.Command{Kind: &queue.Command_ArchiveVisits{ArchiveVisits: c}}); err != nil {
			return err
		}
	}
}

type visitWriter struct {
	draft   draft
	archive *queue.VisitArchive
	row     []byte
	spent   *spending
}

func (w *visitWriter) add(key, value []byte) error {
	var v api.Visit
	if err := proto.Unmarshal(value, &v); err != nil {
		return err
	}
	w.archive.FromMs, w.archive.ToMs = min(w.archive.GetFromMs(), v.GetStartedMs()), max(w.archive.GetToMs(), queue.LastConcern(&v))
	w.spent.visit(key, &v)
	w.row = protowire.AppendBytes(protowire.AppendBytes(w.row[:0], key), value)
	return w.draft.write(member(key), w.row)
}

// Visits lists up to limit ended attempts that concern the request's host and period, as far as r knows.
func (a *Archive) Visits(ctx context.Context, r pebble.Reader, req *api.VisitsRequest, limit int) (visits []*api.Visit, err error) {
	archives, err := queue.VisitArchives(r, req.GetFromMs(), req.GetToMs())
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(archives, visitReaders) {
		found := make([][]*api.Visit, len(some))
		group, ctx := errgroup.WithContext(ctx)
		for i, stored := range some {
			group.Go(func() (err error) {
				found[i], err = a.readVisits(ctx, stored, req)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, fmt.Errorf("read older visits from the stores: %w", err)
		}
		visits = append(visits, slices.Concat(found...)...)
		if len(visits) >= limit {
			return visits[:limit], nil
		}
	}
	recent, err := queue.Visits(r, req, limit-len(visits))
	return append(visits, recent...), err
}

func (a *Archive) readVisits(ctx context.Context, stored *api.Stored, req *api.VisitsRequest) (visits []*api.Visit, err error) {
	host := queue.HostKey(req.GetSite(), req.GetHost())
	err = a.eachVisit(ctx, stored, member(host), host, func(_ []byte, v *api.Visit) {
		if queue.Concerns(v, req) {
			visits = append(visits, v)
		}
	})
	return visits, err
}

// eachVisit calls fn with those of an archive's member whose keys have a prefix.
func (a *Archive) eachVisit(ctx context.Context, stored *api.Stored, member string, prefix []byte, fn func(key []byte, v *api.Visit)) error {
	rows, err := a.read(ctx, stored, member)
	for len(rows) > 0 && err == nil {
		key, n := protowire.ConsumeBytes(rows)
		value, m := protowire.ConsumeBytes(rows[max(n, 0):])
		if n < 0 || m < 0 {
			return fmt.Errorf("%s: %w", stored.GetObject(), protowire.ParseError(min(n, m)))
		}
		if rows = rows[n+m:]; bytes.HasPrefix(key, prefix) {
			v := &api.Visit{}
			err = proto.Unmarshal(value, v)
			fn(key, v)
		}
	}
	return err
}
