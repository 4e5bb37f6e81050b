package accounting_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// grid is a queue and two stores.
type grid struct {
	*accounting.Archive
	t     testing.TB
	queue *datedQueue
}

// datedQueue takes the time from the test.
type datedQueue struct {
	*queue.Queue
	nowMs  atomic.Int64
	oldLog atomic.Bool // commands are as release 0.8 logged them
}

func (q *datedQueue) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	if c := new(queue.Command); q.oldLog.Load() && proto.Unmarshal(cmd, c) == nil {
		c.Version = 5
		cmd = must(proto.Marshal(c))
	}
	return q.Queue.Apply(b, time.UnixMilli(q.nowMs.Load()), cmd)
}

func newGrid(t testing.TB, batch int) *grid {
	g := nodetest.New(t, &api.Settings{LeaseS: 2})
	for i := range 2 {
		n := g.Join(&api.Node{Name: fmt.Sprint("store-", i), Role: api.Role_ROLE_STORE}, "")
		g.Run(n, func(ctx context.Context) error { return store.Run(ctx, n, store.Config{}) })
		g.Settle(n)
	}
	q := &datedQueue{Queue: queue.New()}
	q.nowMs.Store(time.Now().UnixMilli())
	log := replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q})
	toStores := &http.Client{Transport: g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}
	t.Cleanup(toStores.CloseIdleConnections)
	return &grid{&accounting.Archive{Node: g.Matchmaker, Log: log, Stores: storeclient.New(toStores, g.Directory), Batch: batch}, t, q}
}

func (g *grid) do(c *queue.Command) (r queue.Result) {
	waittest.Until(g.t, "the log takes a command", func() bool {
		result, err := g.Log.Propose(g.t.Context(), queue.Tag, must(queue.Encode(c)))
		r, _ = result.(queue.Result)
		return err == nil
	})
	return r
}

func view[T any](g *grid, read func(pebble.Reader) (T, error)) (v T) {
	must(0, g.Log.View(func(r pebble.Reader) (err error) {
		v, err = read(r)
		return err
	}))
	return v
}
