// Package checkpoint keeps running jobs' progress on the caches of their region.
//
// A checkpoint is a parcel, filed by task, job, piece, attempt and serial on the two
// caches that the piece hashes to. It never touches the log:
// losing one only costs work. What no cache takes or can go on keeping goes to the stores. As far as a small share of the link allows, caches
// send copies to the stores, for the day when a whole region loses its disks. Whoever loads one verifies all of it.
//
// The caches also keep parts: what the finished pieces of a job leave for its merge.
package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

const (
	copies = 2
	// A save goes to no cache past this many in the job's order.
	reach = 4
	// mostStrays bounds the jobs whose strays a client remembers. Those that it forgets are left to expire.
	mostStrays = 4096

	routePrefix = "/v1/checkpoints/"
)

// Version names one of a job's checkpoints.
type Version struct {
	Attempt uint32      `json:"attempt"`
	Serial  uint64      `json:"serial"`
	Hash    parcel.Hash `json:"hash"`
}

// jobPath names the saves of a whole job, of one piece, or of one handout.
func jobPath(id *api.AttemptID) string {
	if id.GetPiece() > 0 {
		return fmt.Sprintf("%s%d/%d-%d", routePrefix, id.GetTask(), id.GetJob(), id.GetPiece())
	}
	return fmt.Sprintf("%s%d/%s", routePrefix, id.GetTask(), jobOf(id).number())
}

func jobOf(id *api.AttemptID) job {
	return job{id.GetTask(), id.GetJob(), id.GetPiece(), id.GetHandout()}
}

func (j job) id() *api.AttemptID {
	return &api.AttemptID{Task: j.task, Job: j.job, Piece: j.piece, Handout: j.handout}
}

// number is the job's in a path. That has the handout too, since several may share an attempt's number.
func (j job) number() string {
	if j.handout != 0 {
		return fmt.Sprintf("%d~%d", j.job, j.handout)
	}
	return fmt.Sprint(j.job)
}

// handoutIn returns the handout that a request's path names, or 0.
func handoutIn(r *http.Request) uint64 {
	_, text, _ := strings.Cut(r.PathValue("job"), "~")
	handout, _ := strconv.ParseUint(text, 10, 64)
	return handout
}

// addressed returns the attempt that the caller may act as in a request, or nil. Any attempt of a job may read what another has left.
func addressed(r *http.Request) *api.AttemptID {
	caller, handout := auth.Caller(r.Context()), handoutIn(r)
	id := proto.CloneOf(caller.GetAttempt())
	switch {
	case id == nil:
	case caller.GetStock() && handout != 0:
		id.Handout, id.Attempt = handout, math.MaxUint32
	case r.Method == http.MethodGet:
		id.Handout = handout
	case caller.GetStock():
		return nil
	}
	return id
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
	// Notice, if set before the first save, is closed when the machine has had notice.
	Notice <-chan struct{}

	caches    *liveness.Client
	stores    *liveness.Client
	region    string
	directory func() *api.Directory
	loading   sync.Map // by api.AttemptKey

	mu     sync.Mutex
	strays map[string][]server // by jobPath: where saves lie that Discard would not find by itself
}

// NewClient returns a client for a pilot in region.
func NewClient(caches, stores *liveness.Client, region string, directory func() *api.Directory) *Client {
	return &Client{caches: caches, stores: stores, region: region, directory: directory, strays: map[string][]server{}}
}

func (c *Client) patience() time.Duration { return liveness.Patience(c.directory().Lease()) }

// rank orders caches for what is filed under a path.
func rank(path string, caches []*api.Node) []*api.Node {
	return content.Rendezvous(content.Key(path), caches, func(n *api.Node) (string, int64) { return n.GetName(), n.GetCapacityBytes() })
}

// keepers are the servers that take what is filed under a path. Those that are draining are left out, unless all are.
func keepers(path string, servers []*api.Node) []*api.Node {
	if staying := slices.DeleteFunc(slices.Clone(servers), (*api.Node).GetDraining); len(staying) > 0 {
		servers = staying
	}
	return rank(path, servers)[:min(len(servers), reach)]
}

// today returns a region's caches, as a binding named them, at their present addresses, and any that have joined them since.
// One that the directory lacks stays, since the binding may be the newer.
func (c *Client) today(named []*api.Node) []*api.Node {
	if len(named) == 0 {
		return nil
	}
	caches := c.directory().Servers(api.Role_ROLE_CACHE, named[0].GetRegion())
	for _, n := range named {
		if !slices.ContainsFunc(caches, hasName(n)) {
			caches = append(caches, n)
		}
	}
	return caches
}

func hasName(of *api.Node) func(*api.Node) bool {
	return func(n *api.Node) bool { return n.GetName() == of.GetName() }
}

// targets are the caches to save to, best first.
func (c *Client) targets(id *api.AttemptID) []*api.Node {
	return c.willing(c.caches, jobPath(id), c.directory().Servers(api.Role_ROLE_CACHE, c.region))
}

// willing returns the keepers, with those that have failed last.
func (c *Client) willing(via *liveness.Client, path string, servers []*api.Node) []*api.Node {
	return via.Prefer(keepers(path, servers), c.patience())
}

func (c *Client) noteStray(id *api.AttemptID, s server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.strays) > mostStrays {
		clear(c.strays)
	}
	if path := jobPath(id); !slices.Contains(c.strays[path], s) {
		c.strays[path] = append(c.strays[path], s)
	}
}

// Warm connects to the job's caches, so that a first save under a short notice needs no handshake.
func (c *Client) Warm(ctx context.Context, id *api.AttemptID) {
	caches := c.targets(id)
	for _, n := range caches[:min(len(caches), copies)] {
		c.caches.Probe(ctx, n.GetAddress(), c.patience())
	}
}

// Discard frees the checkpoints of a job that has committed or a piece that is done, as far as their servers answer.
func (c *Client) Discard(ctx context.Context, capability string, id *api.AttemptID) {
	for _, n := range c.targets(id) {
		c.noteStray(id, server{c.caches, n.GetAddress()})
	}
	c.mu.Lock()
	servers := c.strays[jobPath(id)]
	delete(c.strays, jobPath(id))
	c.mu.Unlock()
	for _, s := range servers {
		_, _ = s.via.Fetch(ctx, liveness.Request{Method: http.MethodDelete, Address: s.address, Path: jobPath(id), Token: capability}, c.patience())
	}
}
