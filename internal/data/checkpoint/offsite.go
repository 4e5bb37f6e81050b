package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

const (
	// offsiteShare is the part of a region's way out that copies of checkpoints may take.
	offsiteShare = 0.03
	// assumedLink, in bytes a second, stands in for a link whose rate the grid was not told: 100 Mb/s.
	assumedLink = 12.5e6

	turnsPerLease = 4
	// mostInBatch bounds the files that are open at once.
	mostInBatch = 256

	// The body of a request to batchPath is a run of saves, each a label and then the parcel.
	batchPath = "/v2/checkpoint-copies"
	// In one to handoutsPath, the handout comes before each label.
	handoutsPath = "/v2/handout-copies"
)

// label goes before a save in a batch, in big-endian order.
type label struct {
	Task    uint64
	Job     uint32
	Piece   uint32
	Attempt uint32
	Serial  uint64
	Hash    parcel.Hash
	Size    int64
}

// uploader sends a cache's saves to a store, so that a region that loses all its caches costs its jobs only the last few.
//
// At each turn the cache's allowance is divided equally among the jobs that have saved since their last copy,
// and a job's newest save goes once the job has earned its size. So small ones go often, and large ones seldom or never.
type uploader struct {
	node    *node.Node
	saveDir *saveDir

	mu     sync.Mutex
	earned map[job]float64
	owed   float64 // bytes sent ahead of the allowance
}

// note says that a job has a new save here.
func (c *uploader) note(j job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.earned[j] += 0
}

func (c *uploader) run(ctx context.Context) {
	transport := c.node.Dialer.Bulk(api.Role_ROLE_STORE)
	defer transport.CloseIdleConnections()
	client := liveness.NewClient(&http.Client{Transport: transport})
	for {
		turn := c.node.Directory().Lease() / turnsPerLease
		select {
		case <-ctx.Done():
			return
		case <-time.After(turn):
			c.takeTurn(ctx, client, turn)
		}
	}
}

func (c *uploader) takeTurn(ctx context.Context, client *liveness.Client, turn time.Duration) {
	d, region := c.node.Directory(), c.node.Region
	stores := content.Rendezvous(content.Key(c.node.Name), placement.AtCentre(d),
		func(n *api.Node) (string, int64) { return n.GetName(), 1 })
	if len(stores) == 0 {
		return
	}
	link, caches := cmp.Or(d.Region(region).GetLinkBytesPerS(), assumedLink), len(d.Servers(api.Role_ROLE_CACHE, region))
	due := c.due(offsiteShare * link * turn.Seconds() / float64(max(caches, 1)))
	if len(due) == 0 {
		return
	}
	patience := liveness.Patience(d.Lease())
	to := client.Prefer(stores, patience)[0].GetAddress()
	if handouts := slices.DeleteFunc(slices.Clone(due), func(s saved) bool { return s.handout == 0 }); len(handouts) > 0 {
		_ = c.send(ctx, client, to, handoutsPath, handouts, patience) // a store of release 0.7 refuses them. Each job's next save is tried again.
	}
	due = slices.DeleteFunc(due, func(s saved) bool { return s.handout != 0 })
	if err := c.send(ctx, client, to, batchPath, due, patience); err != nil {
		client.Avoid(to, d.Lease())
		for _, s := range due {
			c.note(s.job)
		}
	}
}

// due shares out one turn's allowance, and returns the saves to send.
func (c *uploader) due(allowance float64) (due []saved) {
	c.mu.Lock()
	defer c.mu.Unlock()
	share := allowance / float64(max(len(c.earned), 1))
	c.owed = max(c.owed-allowance, 0)
	for j, earned := range c.earned {
		s, ok := c.saveDir.best(j)
		switch size := float64(s.size + int64(binary.Size(label{}))); {
		case !ok:
			delete(c.earned, j)
		// Jobs that started together have earned their copies together, and must not send them all at once.
		case earned+share >= size && c.owed < allowance && len(due) < mostInBatch:
			due, c.owed = append(due, s), c.owed+size
			delete(c.earned, j)
		default:
			c.earned[j] += share
		}
	}
	return due
}

func (c *uploader) send(ctx context.Context, client *liveness.Client, address, path string, saves []saved, patience time.Duration) error {
	var parts []io.Reader
	var size int64
	for _, s := range saves {
		f, err := c.saveDir.open(s.job, s.Version)
		if err != nil {
			continue // it has just been replaced, and its successor is noted
		}
		defer f.Close()
		if f.manifest == nil {
			continue // it is damaged, and would leave the batch short
		}
		var head []byte
		if path == handoutsPath {
			head = binary.BigEndian.AppendUint64(nil, s.handout)
		}
		head, _ = binary.Append(head, binary.BigEndian, label{s.task, s.job.job, s.piece, s.Attempt, s.Serial, s.Hash, f.Size()}) // cannot fail
		parts, size = append(parts, bytes.NewReader(head), f), size+int64(len(head))+f.Size()
	}
	_, err := client.Fetch(ctx, liveness.Request{Method: http.MethodPost, Address: address, Path: path,
		Token: c.node.Token(auth.Data), Body: io.NopCloser(io.MultiReader(parts...)), Size: size}, patience)
	return err
}
