package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/outlier"
)

// idleAfterSample is how many times a sample's length must pass after one that showed nothing, so that a full link loses little to them.
const idleAfterSample = 32

// sampleSize is what takes a quarter of a second at some rate.
func sampleSize(rate float64) int64 {
	return int64(min(max(rate/4, content.BlockSize), node.MostZeros))
}

func (c *Cache) linkSampleSize() int64 {
	_, _, rate := c.link.load()
	return sampleSize(rate)
}

// sample times a server on bytes that cost it no work. One that does not answer has no pace.
func (c *Cache) sample(ctx context.Context, server *api.Node, size int64) outlier.Pace {
	client := c.upstreamOf(server).failed
	if server.GetRole() == api.Role_ROLE_CACHE {
		client = c.lenders.failed
	}
	limited, cancel := context.WithTimeout(ctx, liveness.Patience(c.node.Directory().Lease()))
	defer cancel()
	began := time.Now()
	req := liveness.Request{Method: http.MethodGet, Address: server.GetAddress(), Path: fmt.Sprint(node.ZerosPath, size), Token: c.node.Token(auth.Data)}
	got, err := client.Fetch(limited, req, c.originPatience())
	if err != nil && limited.Err() == nil {
		return outlier.Pace{}
	}
	return outlier.Of(time.Since(began), int64(len(got)))
}

func lags(sample, bar outlier.Pace) bool {
	return sample.Over(liveness.TransferFloor) && sample.Behind(bar)
}

// rank has a peer compared with the origins, and not those with it.
func (c *Cache) rank(server *api.Node) int { return int(placement.To(server, c.node.Region)) }

// sampleSuppliers keeps slow servers at rest while their samples are slow. A doubted one is sampled beside another, like for like.
func (c *Cache) sampleSuppliers(ctx context.Context) error {
	for next := map[string]time.Time{}; c.awaitLook(ctx); {
		d := c.node.Directory()
		for paces, servers := range map[*liveness.Judge][]*api.Node{
			c.stores.paces:  d.Servers(api.Role_ROLE_STORE, ""),
			c.origins.paces: append(d.Servers(api.Role_ROLE_ORIGIN, ""), c.members.matching(func(p *peer) bool { return p.answered })...),
		} {
			for _, server := range servers {
				name, began := server.GetName(), time.Now()
				switch verdict := paces.Verdict(name); {
				case began.Before(next[name]):
				case verdict == outlier.Slow:
					c.resample(ctx, paces, server)
					next[name] = time.Now().Add(liveness.Patience(d.Lease()))
				case verdict == outlier.Doubted && !c.outdone(ctx, paces, server, servers):
					next[name] = time.Now().Add(max(idleAfterSample*time.Since(began), c.patience()))
				}
			}
		}
	}
	return nil
}

// resample also takes back a peer that does well without having stepped aside, since it only had a crowd.
func (c *Cache) resample(ctx context.Context, paces *liveness.Judge, server *api.Node) {
	name := server.GetName()
	bar := paces.Bar(name)
	sample := c.sample(ctx, server, sampleSize(bar.Rate()))
	if paces.Note(name, c.rank(server), sample); !lags(sample, bar) && slices.Contains(names(c.members.matching(present)), name) {
		paces.Acquit(name)
	}
}

func present(p *peer) bool { return !p.gone }

// outdone condemns a server if one of some others does far better on a sample.
func (c *Cache) outdone(ctx context.Context, paces *liveness.Judge, server *api.Node, others []*api.Node) bool {
	others = slices.DeleteFunc(slices.Clone(others), func(n *api.Node) bool {
		return n == server || c.rank(n) < c.rank(server) || paces.Verdict(n.GetName()) != outlier.Sound
	})
	if len(others) == 0 {
		return false
	}
	size := c.linkSampleSize()
	if c.rank(server) == int(placement.Near) {
		size = node.MostZeros
	}
	var rival outlier.Pace
	var beside sync.WaitGroup
	beside.Go(func() { rival = c.sample(ctx, others[rand.IntN(len(others))], size) })
	own := c.sample(ctx, server, size)
	if beside.Wait(); !lags(own, rival) {
		return false
	}
	paces.Condemn(server.GetName(), c.rank(server), own, rival)
	return true
}

func (c *Cache) awaitLook(ctx context.Context) bool {
	select {
	case <-time.After(liveness.Patience(c.node.Directory().Lease()) / outlier.Looks):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
