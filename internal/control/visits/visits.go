// Package visits keeps the record of who ran on which host in the stores, where a year of it costs the matchmakers nothing.
//
// An archive is one object. Each of its members is a gzip stream of the visits of the hosts that
// hash to its name: for each, its key and then its api.Visit, both with a length.
package visits

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

const (
	// Batch is how many visits gather before they are archived: some 25 MB in the log's state, and a few in a store.
	Batch = 250_000
	// members is part of the format.
	members = 64
	readers = 16
)

// An Archive moves visits from the queue's state to the stores, and finds them in both.
type Archive struct {
	Node   *node.Node
	Log    *replica.Replica
	Stores *storeclient.Client
	Batch  int
}

// member names the part of an archive that has a host's visits. key starts with the host's.
func member(key []byte) string {
	const endOfText = "\x00\x00"
	site := bytes.Index(key, []byte(endOfText)) + len(endOfText)
	host := site + bytes.Index(key[site:], []byte(endOfText))
	return fmt.Sprint(crc32.ChecksumIEEE(key[:host]) % members)
}

// Lead archives what is due, once a lease and while known says that every matchmaker can follow, until ctx ends.
func (a *Archive) Lead(ctx context.Context, known func() bool) {
	for {
		select {
		case <-time.After(a.Node.Directory().Lease()):
		case <-ctx.Done():
			return
		}
		if !known() {
			continue
		}
		if err := a.Move(ctx); err != nil && ctx.Err() == nil {
			a.Node.Log.Warn("could not archive who ran where; will try again", "error", err)
		}
	}
}

// Move archives visits until none are due.
func (a *Archive) Move(ctx context.Context) error {
	for {
		w := writer{parts: map[string]*part{}, archive: &queue.VisitArchive{FromMs: math.MaxInt64, ToMs: math.MinInt64}}
		var c *queue.ArchiveVisits
		err := a.Log.View(func(r pebble.Reader) (err error) {
			c, err = queue.DueVisits(r, a.Batch, w.add)
			return err
		})
		if c == nil || err != nil {
			return err
		}
		if len(w.parts) > 0 {
			if c.Archive, err = a.store(ctx, &w, queue.VisitObjects(c.GetNumber())+rand.Text()+"/"); err != nil {
				return err
			}
		}
		cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_ArchiveVisits{ArchiveVisits: c}})
		if err == nil {
			_, err = a.Log.Propose(ctx, queue.Tag, cmd)
		}
		if err != nil {
			return err
		}
	}
}

type part struct {
	data bytes.Buffer
	zip  *gzip.Writer
}

type writer struct {
	parts   map[string]*part
	archive *queue.VisitArchive
	row     []byte
}

func (w *writer) add(key, value []byte) error {
	var v api.Visit
	if err := proto.Unmarshal(value, &v); err != nil {
		return err
	}
	w.archive.FromMs, w.archive.ToMs = min(w.archive.GetFromMs(), v.GetStartedMs()), max(w.archive.GetToMs(), v.GetEndedMs())
	name := member(key)
	p := w.parts[name]
	if p == nil {
		p = &part{}
		p.zip, w.parts[name] = gzip.NewWriter(&p.data), p
	}
	w.row = protowire.AppendBytes(protowire.AppendBytes(w.row[:0], key), value)
	_, err := p.zip.Write(w.row)
	return err
}

func (a *Archive) store(ctx context.Context, w *writer, object string) (*queue.VisitArchive, error) {
	var sources []parcel.Source
	for name, p := range w.parts {
		if err := p.zip.Close(); err != nil {
			return nil, err
		}
		sources = append(sources, parcel.Bytes(name, p.data.Bytes()))
	}
	p, err := parcel.New(sources, nil)
	if err != nil {
		return nil, err
	}
	stored, err := a.Stores.Put(ctx, a.Node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: object}), object, p)
	if err != nil {
		return nil, err
	}
	stored.Receipts, w.archive.Stored = nil, stored
	return w.archive, nil
}

// Find lists up to limit ended attempts that were on a host at some time in the request's period, as far as r knows.
func (a *Archive) Find(ctx context.Context, r pebble.Reader, req *api.VisitsRequest, limit int) (visits []*api.Visit, err error) {
	archives, err := queue.VisitArchives(r, req.GetFromMs(), req.GetToMs())
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(archives, readers) {
		found := make([][]*api.Visit, len(some))
		group, ctx := errgroup.WithContext(ctx)
		for i, stored := range some {
			group.Go(func() (err error) {
				found[i], err = a.read(ctx, stored, req)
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

func (a *Archive) read(ctx context.Context, stored *api.Stored, req *api.VisitsRequest) (visits []*api.Visit, err error) {
	host := queue.HostKey(req.GetSite(), req.GetHost())
	capability := a.Node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: stored.GetObject()})
	contents, err := a.Stores.Contents(ctx, capability, stored, member(host))
	if len(contents) == 0 || err != nil {
		return nil, err
	}
	zip, err := gzip.NewReader(bytes.NewReader(contents[member(host)]))
	if err != nil {
		return nil, err
	}
	rows, err := io.ReadAll(zip)
	for len(rows) > 0 && err == nil {
		key, n := protowire.ConsumeBytes(rows)
		value, m := protowire.ConsumeBytes(rows[max(n, 0):])
		if n < 0 || m < 0 {
			return nil, fmt.Errorf("%s: %w", stored.GetObject(), protowire.ParseError(min(n, m)))
		}
		rows = rows[n+m:]
		if !bytes.HasPrefix(key, host) {
			continue
		}
		v := &api.Visit{}
		if err = proto.Unmarshal(value, v); v.GetStartedMs() <= req.GetToMs() && req.GetFromMs() <= v.GetEndedMs() {
			visits = append(visits, v)
		}
	}
	return visits, err
}
