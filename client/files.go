package client

import (
	"context"
	"io"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
)

// JobsPage is one call of Tasks.Jobs. next is where the next page starts, or 0.
func (c *Client) JobsPage(ctx context.Context, req *api.JobsRequest) (jobs []Job, next uint32, _ error) {
	page, err := c.Tasks.Jobs(ctx, req)
	for _, job := range page.GetJobs() {
		jobs = append(jobs, Job{job, page})
	}
	return jobs, page.GetNext(), err
}

// StoredFiles lists what one of a job's attempts stored.
func (c *Client) StoredFiles(ctx context.Context, job Job, attempt *api.Attempt) (files []Output, _ error) {
	var manifest *parcel.Manifest
	if err := c.fromStores(ctx, job, attempt, func(stores *storeclient.Client, capability string) (err error) {
		manifest, err = stores.Manifest(ctx, capability, attempt.GetStored())
		return err
	}); err != nil {
		return nil, err
	}
	for _, f := range manifest.Shown() {
		files = append(files, Output{Name: f.Name, Size: f.Size, BLAKE3: f.Hash.String()})
	}
	return files, nil
}

// StreamFile is [Client.ReadFile] for a reader that knows the size. It writes as the bytes come, and the last only once all are verified.
func (c *Client) StreamFile(ctx context.Context, job Job, attempt *api.Attempt, name string, w io.Writer) error {
	stores, capability, err := c.access(job, attempt)
	if err != nil {
		return err
	}
	return storeError(stores.Stream(ctx, capability, attempt.GetStored(), name, w))
}
