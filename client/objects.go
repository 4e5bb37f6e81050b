package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/results"
	"example.org/tess/internal/syntax/glob"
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

// ReadFile verifies one file that an attempt stored, such as "stdout" or an output, and writes it to w.
// The attempt is job.Result() or another of job.Attempts. A name that it lacks is fs.ErrNotExist.
func (c *Client) ReadFile(ctx context.Context, job Job, attempt *api.Attempt, name string, w io.Writer) error {
	stores, capability, err := c.access(job, attempt)
	if err != nil {
		return err
	}
	return storeError(stores.Read(ctx, capability, attempt.GetStored(), name, w))
}

// Output describes a file that was fetched.
type Output = results.File

// Extract fetches and verifies into dir all that an attempt stored, or the files that fit some patterns.
// A file gets its name only when it is whole and on the disk, and a second call fetches only what is missing or has changed.
func (c *Client) Extract(ctx context.Context, job Job, attempt *api.Attempt, dir string, patterns ...string) ([]Output, error) {
	stores, capability, err := c.access(job, attempt)
	if err != nil {
		return nil, err
	}
	outputs := []Output{}
	var names []string
	if len(patterns) > 0 || attempt.GetUsage().GetKeptSteps() {
		if names, err = c.pickedNames(ctx, job, attempt, patterns); err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return outputs, nil
		}
	}
	manifest, err := stores.ExtractDurably(ctx, capability, attempt.GetStored(), dir, names...)
	if err != nil {
		return nil, storeError(err)
	}
	for _, f := range manifest.Shown() {
		if picked(patterns, f.Name) {
			outputs = append(outputs, Output{Name: f.Name, Size: f.Size, BLAKE3: f.Hash.String()})
		}
	}
	return outputs, nil
}

// pickedNames lists the files that Extract would fetch.
func (c *Client) pickedNames(ctx context.Context, job Job, attempt *api.Attempt, patterns []string) (names []string, _ error) {
	files, err := c.StoredFiles(ctx, job, attempt)
	for _, f := range files {
		if picked(patterns, f.Name) {
			names = append(names, f.Name)
		}
	}
	return names, err
}

func picked(patterns []string, name string) bool {
	return len(patterns) == 0 || slices.ContainsFunc(patterns, func(pattern string) bool { return picks(pattern, name) })
}

// picks reports whether a pattern fits an output's name, with or without the folder of its step.
func picks(pattern, name string) bool {
	_, inStep, _ := api.CutStep(name)
	return glob.Picks(pattern, name) || glob.Picks(pattern, inStep)
}
