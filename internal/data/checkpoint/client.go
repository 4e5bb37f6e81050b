// Package checkpoint keeps running jobs' progress on the caches of their region.
//
// A checkpoint is a parcel, filed by task, job, piece, attempt and serial on the two
// caches that the piece hashes to. It never touches the log and is not synced to
// disk: losing one only costs work. As far as a small share of the link allows, caches
// send copies to the stores, for the day when a whole region loses its disks. Whoever loads one verifies all of it.
//
// The caches also keep parts: what the finished pieces of a job leave for its merge.
package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

const (
	copies = 2
	// A save goes to no cache past this many in the job's order, and a load looks at no more.
	reach = 4

	routePrefix = "/v1/checkpoints/"
)

// Version names one of a job's checkpoints.
type Version struct {
	Attempt uint32      `json:"attempt"`
	Serial  uint64      `json:"serial"`
	Hash    parcel.Hash `json:"hash"`
}

// jobPath names the saves of a whole job, or of one piece.
func jobPath(id *api.AttemptID) string {
	if id.GetPiece() > 0 {
		return fmt.Sprintf("%s%d/%d-%d", routePrefix, id.GetTask(), id.GetJob(), id.GetPiece())
	}
	return fmt.Sprintf("%s%d/%d", routePrefix, id.GetTask(), id.GetJob())
}

// compare orders saves from the oldest to the newest.
func (v Version) compare(o Version) int {
	return cmp.Or(cmp.Compare(v.Attempt, o.Attempt), cmp.Compare(v.Serial, o.Serial))
}

func (v Version) path(id *api.AttemptID) string {
	return fmt.Sprintf("%s/%d/%d/%s", jobPath(id), v.Attempt, v.Serial, v.Hash)
}

// Client is safe for concurrent use. Share one, since it remembers which caches are down.
type Client struct {
	caches    *liveness.Client
	stores    *liveness.Client
	region    string
	directory func() *api.Directory
}

// NewClient returns a client for a pilot in region.
func NewClient(caches, stores *liveness.Client, region string, directory func() *api.Directory) *Client {
	return &Client{caches, stores, region, directory}
}

func (c *Client) patience() time.Duration { return liveness.Patience(c.directory().Lease()) }

// rank orders caches for what is filed under a path.
func rank(path string, caches []*api.Node) []*api.Node {
	return content.Rendezvous(content.Key(path), caches, func(n *api.Node) (string, int64) { return n.GetName(), n.GetCapacityBytes() })
}

func keepers(id *api.AttemptID, caches []*api.Node) []*api.Node {
	return rank(jobPath(id), caches)[:min(len(caches), reach)]
}

// targets are the caches to save to, best first.
func (c *Client) targets(id *api.AttemptID) []*api.Node {
	return c.willing(keepers(id, c.directory().Servers(api.Role_ROLE_CACHE, c.region)))
}

// willing leaves out the caches that are draining, unless all are, and puts last those that have failed.
func (c *Client) willing(caches []*api.Node) []*api.Node {
	if staying := slices.DeleteFunc(slices.Clone(caches), (*api.Node).GetDraining); len(staying) > 0 {
		caches = staying
	}
	return c.caches.Prefer(caches, c.patience())
}

// Warm connects to the job's caches, so that a first save under a short notice needs no handshake.
func (c *Client) Warm(ctx context.Context, id *api.AttemptID) {
	caches := c.targets(id)
	for _, n := range caches[:min(len(caches), copies)] {
		c.caches.Probe(ctx, n.GetAddress(), c.patience())
	}
}

// Discard frees the checkpoints of a job that has committed or a piece that is done, as far as the caches answer.
func (c *Client) Discard(ctx context.Context, capability string, id *api.AttemptID) {
	for _, n := range c.targets(id) {
		_, _ = c.caches.Fetch(ctx, liveness.Request{Method: http.MethodDelete, Address: n.GetAddress(), Path: jobPath(id), Token: capability}, c.patience())
	}
}
