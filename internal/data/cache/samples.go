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

// Only a brief sample grows, so that none takes a sound link for over a second.
const sampleGrowth, briefSample = 4, time.Second / 4

// sampleSize is what takes an eighth of a second at some pace.
func sampleSize(p outlier.Pace) int64 {
	return int64(min(max(p.Rate()/8, content.BlockSize), node.MostZeros))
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
	p := outlier.Of(time.Since(began), int64(len(got)))
	if err != nil {
		p.Calls = 0
	}
	return p
}

func lags(sample, bar outlier.Pace) bool {
	return sample.Over(liveness.TransferFloor) && sample.Behind(bar)
}

// rank has another cache compared with the origins, and not those with it.
func (c *Cache) rank(server *api.Node) int {
	if server.GetRole() == api.Role_ROLE_CACHE {
		return int(placement.Near)
	}
	return int(placement.To(server, c.node.Region))
}

// sampleSuppliers keeps slow servers at rest while their samples are slow. A doubted one is sampled beside another, like for like.
func (c *Cache) sampleSuppliers(ctx context.Context) error {
	for next := map[string]time.Time{}; c.awaitLook(ctx); {
		d := c.node.Directory()
		for paces, servers := range map[*liveness.Judge][]*api.Node{
			c.stores.paces:  d.Servers(api.Role_ROLE_STORE, ""),
			c.origins.paces: append(d.Servers(api.Role_ROLE_ORIGIN, ""), c.members.matching(func(p *peer) bool { return p.answered })...),
		} {
			for _, server := range servers {
				name := server.GetName()
				verdict := paces.Verdict(name)
				if verdict != outlier.Slow {
					c.standing.proven.Delete(name)
				}
				if verdict == outlier.Sound || time.Now().Before(next[name]) {
					continue
				} else if verdict == outlier.Slow {
					c.resample(ctx, paces, server)
				} else if c.standing.allowance.left() && server.GetRegion() == c.node.Region || c.standing.allowance.forLink() {
					c.settleDoubt(ctx, paces, server, servers)
				}
				next[name] = time.Now().Add(liveness.Patience(d.Lease()))
			}
		}
	}
	return nil
}

// resample also takes back a peer that does well without having stepped aside, since it only had a crowd.
func (c *Cache) resample(ctx context.Context, paces *liveness.Judge, server *api.Node) {
	name := server.GetName()
	bar, near := paces.Bar(name), server.GetRegion() == c.node.Region
	if !near && !c.standing.allowance.forLink() {
		return
	}
	sample := c.sample(ctx, server, sampleSize(bar))
	switch paces.Note(name, c.rank(server), sample); {
	case lags(sample, bar):
		c.standing.proven.Store(name, true)
	case !near:
		c.standing.allowance.spend(sampleSize(bar))
	case slices.Contains(names(c.members.matching(present)), name):
		paces.Acquit(name)
	}
}

func present(p *peer) bool { return !p.gone }

// settleDoubt condemns a server if one of some others does far better on a sample.
func (c *Cache) settleDoubt(ctx context.Context, paces *liveness.Judge, server *api.Node, others []*api.Node) {
	others = slices.DeleteFunc(slices.Clone(others), func(n *api.Node) bool {
		return n == server || c.rank(n) < c.rank(server) || paces.Verdict(n.GetName()) != outlier.Sound
	})
	if len(others) == 0 {
		return
	}
	other := others[rand.IntN(len(others))]
	own, rival, vain := compare(sampleSize(paces.Total(server.GetName())), server.GetRole() == api.Role_ROLE_CACHE, func(size int64) (own, rival outlier.Pace) {
		var beside sync.WaitGroup
		beside.Go(func() { rival = c.sample(ctx, other, size) })
		own = c.sample(ctx, server, size)
		beside.Wait()
		return own, rival
	})
	if c.standing.allowance.spend(vain); vain == 0 {
		paces.Condemn(server.GetName(), c.rank(server), own, rival)
		c.standing.proven.Store(server.GetName(), true)
	}
}

// compare returns a pair of samples of which the first lags, or else the bytes that it has taken in vain.
// A brief sample is mostly handshakes and waits for a core, so one that only hints at a lag is followed by a larger one.
// So is one that shows a lag, if the rival's rate is needed: a peer steps aside by that.
func compare(size int64, needsRate bool, take func(size int64) (own, rival outlier.Pace)) (slow, bar outlier.Pace, vain int64) {
	for more := true; more; size = min(sampleGrowth*size, node.MostZeros) {
		own, rival := take(size)
		vain += 2 * size
		more = size < node.MostZeros && rival.Busy < briefSample && own.Over(liveness.TransferFloor) && rival.Rate() > outlier.Factor/2*own.Rate()
		if lags(own, rival) {
			slow, bar, more = own, rival, more && needsRate && sampleSize(rival) < node.MostZeros
		}
	}
	if lags(slow, bar) {
		vain = 0
	}
	return slow, bar, vain
}

func (c *Cache) awaitLook(ctx context.Context) bool {
	select {
	case <-time.After(liveness.Patience(c.node.Directory().Lease()) / outlier.Looks):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
