package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/results"
)

// storesAt returns the client of the stores, having told it where the grid says they are.
func (c *Client) storesAt(nodes []*api.Node) *storeclient.Client {
	c.noteStores(nodes)
	c.directory.Store(&api.Directory{Nodes: nodes})
	return c.stores
}

// storeError gives stores that are down the code that means "later".
func storeError(err error) error {
	if errors.Is(err, storeclient.ErrUnreachable) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// upload stores the files as one object.
func (c *Client) upload(ctx context.Context, files []parcel.Source, note []byte) (*api.Upload, error) {
	p, err := parcel.New(files, note)
	if err != nil {
		return nil, err
	}
	place, err := c.Tasks.Reserve(ctx, &api.ReserveRequest{Size: p.Size})
	if err != nil {
		return nil, err
	}
	stored, err := c.storesAt(place.GetStores()).Put(ctx, place.GetCapability(), place.GetObject(), p)
	if err != nil {
		c.unreserve(ctx, &api.Upload{Stored: &api.Stored{Object: place.GetObject()}})
		return nil, storeError(err)
	}
	return &api.Upload{Stored: stored, Manifest: p.Proto()}, nil
}

// unreserve gives back the room of those uploads that nothing has come to use. If it fails, the grid does so after a day.
func (c *Client) unreserve(ctx context.Context, uploads ...*api.Upload) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
	defer cancel()
	for _, u := range uploads {
		if u != nil {
			_, _ = c.Tasks.Unreserve(ctx, &api.UnreserveRequest{Object: u.GetStored().GetObject()})
		}
	}
}

// ErrNothingStored means that an attempt is still running, or lost its machine before it stored anything.
var ErrNothingStored = errors.New("stored nothing")

// access returns what reads the object of one of a job's attempts.
func (c *Client) access(job Job, attempt *api.Attempt) (stores *storeclient.Client, capability string, err error) {
	switch {
	case job.GetRemoved():
		return nil, "", fmt.Errorf("the outputs of job %d have been removed", job.GetJob())
	case attempt.GetStored() == nil:
		return nil, "", fmt.Errorf("job %d %w", job.GetJob(), ErrNothingStored)
	}
	return c.storesAt(job.page.GetStores()), job.page.GetCapabilities()[attempt.GetId().GetTask()], nil
}

// fromStores calls read for the object of one of a job's attempts. Copies move to stores that were added after the job was listed,
// so an object is gone only if those that the grid names now lack it too.
func (c *Client) fromStores(ctx context.Context, job Job, attempt *api.Attempt, read func(stores *storeclient.Client, capability string) error) error {
	stores, capability, err := c.access(job, attempt)
	if err != nil {
		return err
	}
	if err = read(stores, capability); !errors.Is(err, storeclient.ErrGone) {
		return storeError(err)
	}
	if job, err = c.Job(ctx, attempt.GetId().GetTask(), job.GetJob()); err != nil {
		return err
	}
	now := &api.Directory{Nodes: job.page.GetStores()} // which other reads, with the old list, must not replace
	stores = storeclient.New(&http.Client{Transport: c.bulk}, func() *api.Directory { return now })
	stores.GiveUpAfter = c.stores.GiveUpAfter
	return storeError(read(stores, capability))
}

// ReadFile verifies one file that an attempt stored, such as "stdout" or an output, and writes it to w.
// The attempt is job.Result() or another of job.Attempts. A name that it lacks is fs.ErrNotExist.
func (c *Client) ReadFile(ctx context.Context, job Job, attempt *api.Attempt, name string, w io.Writer) error {
	return c.fromStores(ctx, job, attempt, func(stores *storeclient.Client, capability string) error {
		return stores.Read(ctx, capability, attempt.GetStored(), name, w)
	})
}

// Output describes a file that was fetched.
type Output = results.File

// Extract fetches and verifies into dir all that an attempt stored, or the files that fit some patterns.
// A file gets its name only when it is whole and on the disk, and a second call fetches only what is missing or has changed.
func (c *Client) Extract(ctx context.Context, job Job, attempt *api.Attempt, dir string, patterns ...string) ([]Output, error) {
	return c.extract(ctx, job, attempt, dir, picker{patterns: patterns})
}

func (c *Client) extract(ctx context.Context, job Job, attempt *api.Attempt, dir string, pick picker) (_ []Output, err error) {
	outputs := []Output{}
	var names []string
	if len(pick.patterns) > 0 || attempt.GetUsage().GetKeptSteps() {
		if names, err = c.pickedNames(ctx, job, attempt, pick); err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return outputs, nil
		}
	}
	var manifest *parcel.Manifest
	if err := c.fromStores(ctx, job, attempt, func(stores *storeclient.Client, capability string) (err error) {
		manifest, err = stores.ExtractDurably(ctx, capability, attempt.GetStored(), dir, names...)
		return err
	}); err != nil {
		return nil, err
	}
	for _, f := range manifest.Shown() {
		if pick.takes(f.Name) {
			outputs = append(outputs, Output{Name: f.Name, Size: f.Size, BLAKE3: f.Hash.String()})
		}
	}
	return outputs, nil
}

// pickedNames lists the files that extract would fetch.
func (c *Client) pickedNames(ctx context.Context, job Job, attempt *api.Attempt, pick picker) (names []string, _ error) {
	files, err := c.StoredFiles(ctx, job, attempt)
	for _, f := range files {
		if pick.takes(f.Name) {
			names = append(names, f.Name)
		}
	}
	return names, err
}
