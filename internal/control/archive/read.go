package archive

import (
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// Beside returns r with the archived jobs too. A read waits for its volume until ctx ends, and the fetch then goes on, for the next.
// A nil Archive adds nothing.
func (a *Archive) Beside(ctx context.Context, r pebble.Reader) pebble.Reader {
	if a == nil {
		return r
	}
	return queue.WithLibrary(r, func(volume *queue.Volume) (*queue.JobRecords, error) {
		object := volume.GetStored().GetObject()
		if records := a.cache.get(object); records != nil {
			return records, nil
		} else if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		select {
		case fetched := <-a.cache.fetches.DoChan(object, func() (any, error) { return a.fetch(volume) }):
			records, _ := fetched.Val.(*queue.JobRecords)
			return records, fetched.Err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	})
}

var errSlow = errors.New("the stores are slow to give them")

// Glance calls fn with the present state and the archive, for one who has others waiting. All its reads together wait a few seconds at most.
func (a *Archive) Glance(log *replica.Replica, fn func(pebble.Reader) error) error {
	if a == nil {
		return log.View(fn)
	}
	ctx, cancel := context.WithTimeoutCause(a.running, liveness.Patience(a.node.Directory().Lease()), errSlow)
	defer cancel()
	return log.View(func(r pebble.Reader) error { return fn(a.Beside(ctx, r)) })
}

func (a *Archive) fetch(volume *queue.Volume) (*queue.JobRecords, error) {
	stored := volume.GetStored()
	sealed, err := a.getEither(a.running, stored)
	if errors.Is(err, storeclient.ErrGone) {
		return nil, record.Refuse(record.ErrTooEarly, "none has them now, so they were removed before a restore, or lost: %v", err)
	} else if err != nil {
		return nil, err
	}
	records, err := unpack(sealed, volume.GetKey())
	if err == nil {
		a.cache.put(stored.GetObject(), records)
	}
	return records, err
}

// cacheSize holds the records of about 200,000 jobs.
const cacheSize = 64 << 20

// A cache has the volumes that were last fetched. They never change, and only the state says which are in use.
type cache struct {
	fetches singleflight.Group

	mu      sync.Mutex
	volumes map[string]*queue.JobRecords // by object
	order   []string                     // oldest first
	size    int
}

func (c *cache) get(object string) *queue.JobRecords {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.volumes[object]
}

func (c *cache) put(object string, records *queue.JobRecords) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.volumes == nil {
		c.volumes = map[string]*queue.JobRecords{}
	} else if c.volumes[object] != nil {
		return
	}
	c.volumes[object], c.order, c.size = records, append(c.order, object), c.size+proto.Size(records)
	for c.size > cacheSize && len(c.order) > 1 {
		c.size -= proto.Size(c.volumes[c.order[0]])
		delete(c.volumes, c.order[0])
		c.order = c.order[1:]
	}
}
