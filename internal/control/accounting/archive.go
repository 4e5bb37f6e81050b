// Package accounting keeps old records in the stores, where years of them cost the matchmakers nothing: who ran on which
// host, and each day's usage. An archive is one object, whose members are gzip streams.
package accounting

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"io"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// Batch is how many records of one kind gather before they are archived: some 25 MB in the log's state, and a few in a store.
const Batch = 250_000

// An Archive moves records from the queue's state to the stores, and finds them in both.
type Archive struct {
	Node   *node.Node
	Log    *replica.Replica
	Stores *storeclient.Client
	Batch  int
}

// Lead archives what is due, once a lease, until ctx ends.
func (a *Archive) Lead(ctx context.Context) {
	run := func(what string, move func(context.Context) error) {
		if err := move(ctx); err != nil && ctx.Err() == nil {
			a.Node.Log.Warn("could not archive "+what+"; will try again", "error", err)
		}
	}
	for {
		select {
		case <-time.After(a.Node.Directory().Lease()):
		case <-ctx.Done():
			return
		}
		run("who ran where", a.MoveVisits)
		run("old usage", a.MoveUsage)
	}
}

func (a *Archive) propose(ctx context.Context, c *queue.Command) error {
	cmd, err := queue.Encode(c)
	if err == nil {
		_, err = a.Log.Propose(ctx, queue.Tag, cmd)
	}
	return err
}

// A draft is an archive that is being written, by its members' names.
type draft map[string]*part

type part struct {
	data bytes.Buffer
	zip  *gzip.Writer
}

func (d draft) write(member string, data []byte) error {
	p := d[member]
	if p == nil {
		p = &part{}
		p.zip, d[member] = gzip.NewWriter(&p.data), p
	}
	_, err := p.zip.Write(data)
	return err
}

// store gives the object a name under prefix that no other leader will.
func (a *Archive) store(ctx context.Context, d draft, prefix string) (*api.Stored, error) {
	var sources []parcel.Source
	for name, p := range d {
		if err := p.zip.Close(); err != nil {
			return nil, err
		}
		sources = append(sources, parcel.Bytes(name, p.data.Bytes()))
	}
	p, err := parcel.New(sources, nil)
	if err != nil {
		return nil, err
	}
	object := prefix + rand.Text() + "/"
	stored, err := a.Stores.Put(ctx, a.Node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: object}), object, p)
	if err != nil {
		return nil, err
	}
	stored.Receipts = nil
	return stored, nil
}

// read returns a member, unzipped, or nothing if the archive has none of that name.
func (a *Archive) read(ctx context.Context, stored *api.Stored, member string) ([]byte, error) {
	capability := a.Node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: stored.GetObject()})
	contents, err := a.Stores.Contents(ctx, capability, stored, member)
	if len(contents) == 0 || err != nil {
		return nil, err
	}
	zip, err := gzip.NewReader(bytes.NewReader(contents[member]))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(zip)
}
