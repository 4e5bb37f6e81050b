package users

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/data/cacheclient"
)

// readAhead is how many files are read at once. They are begun in order.
const readAhead = 8

// Read reads whole files through a region's caches, as `tess cat` does, and
// records what came. It stops at the first that fails.
func Read(ctx context.Context, c *client.Client, log *history.Writer, region string, files []*scenario.File) error {
	var caches *cacheclient.Client
	var connect sync.Once
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readAhead)
	for _, f := range files {
		group.Go(func() error {
			opened, err := c.Datasets.Open(ctx, &api.OpenRequest{Dataset: plainName(f.Dataset), Path: f.Path(), Region: region})
			if err != nil {
				return fmt.Errorf("open %s in %s: %w", f.Name, region, err)
			}
			connect.Do(func() {
				caches = cacheclient.New(c.Dialer(), region, func() *api.Directory { return opened.Directory })
			})
			sum, read := sha256.New(), &history.Read{Region: region, File: f.Name}
			if err = caches.Copy(ctx, sum, opened.Input, 0, opened.GetInput().GetFile().GetSize()); err != nil {
				err = fmt.Errorf("read %s in %s: %w", f.Name, region, err)
				read.Error = err.Error()
			} else {
				read.SHA256 = fmt.Sprintf("%x", sum.Sum(nil))
			}
			log.Add(history.Entry{Read: read})
			return err
		})
	}
	err := group.Wait()
	if caches != nil {
		caches.Close()
	}
	return err
}
