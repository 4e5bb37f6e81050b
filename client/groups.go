package client

import (
	"context"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// ForGroup returns a client that shares c's connections, and gives the datasets that it adds to one of the user's groups.
// Its members may then add versions of those names, share them and remove them.
func (c *Client) ForGroup(group string) *Client {
	giving := *c
	giving.group = group
	return &giving
}

// A Production is the outputs of some complete tasks.
type Production struct {
	Tasks        []uint64
	Glob         string // which outputs; empty is all but stdout and stderr, or those that the extended version took
	Extend       bool   // keep the files of the newest version too
	AllowOverlap bool   // though two of the tasks have read the same file
	ReplaceMeta  bool   // with Extend: the metadata is meant for the old files too, whatever it changes
}

// AddProduction makes a dataset of a production. If colleagues extend one at the same time, it gets the outputs of them all.
func (c *Client) AddProduction(ctx context.Context, name string, p Production) (d *api.Dataset, err error) {
	if len(p.Tasks) == 1 && !p.Extend {
		return c.AddOutputs(ctx, name, p.Tasks[0], p.Glob)
	}
	req := &api.AddDatasetRequest{Name: name, FromTasks: p.Tasks, Glob: p.Glob, AllowOverlap: p.AllowOverlap, ReplaceMeta: p.ReplaceMeta, Key: NewKey()}
	if !p.Extend {
		return c.add(ctx, req)
	}
	for {
		newest, showErr := c.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: name, From: 1}) // past the page that has its warmth
		if showErr != nil {
			return nil, showErr
		} else if newest.GetDataset().GetVersion() == req.GetExtends() {
			return nil, err
		}
		req.Extends, req.Key = newest.GetDataset().GetVersion(), NewKey()
		if d, err = c.add(ctx, req); connect.CodeOf(err) != connect.CodeAlreadyExists {
			return d, err
		}
	}
}
