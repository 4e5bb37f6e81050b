package cache

import (
	"context"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// The planner chooses among lenders, whose links may differ by any factor. So each has a judge of its own, and is compared only with
// the origins, on samples. Those pass by the operator's cap on lending, so a lender is never left for keeping to it.

// lenderPaces has those judges, by the lender's name.
type lenderPaces struct{ sync.Map }

// pacesOf returns the judge of one of u's servers.
func (c *Cache) pacesOf(u *upstream, server *api.Node) *liveness.Judge {
	if u != c.lenders {
		return u.paces
	}
	own, _ := c.lenderPaces.LoadOrStore(server.GetName(), c.newJudge())
	return own.(*liveness.Judge)
}

func (c *Cache) newJudge() *liveness.Judge {
	return liveness.NewJudge(func() outlier.Rule { return liveness.TransferRule(c.node.Directory().Lease()) })
}

// sampleLenders settles the doubts about them. One that proves slow is tried again after its rest.
func (c *Cache) sampleLenders(ctx context.Context) error {
	for looks := 1; c.awaitLook(ctx); looks++ {
		for name, own := range c.lenderPaces.Range {
			paces, lender := own.(*liveness.Judge), c.node.Directory().Node(name.(string))
			if lender == nil {
				c.lenderPaces.Delete(name)
			} else if looks%outlier.Looks == 0 && paces.Verdict(lender.GetName()) == outlier.Doubted && c.standing.allowance.forLink() {
				c.settleDoubt(ctx, paces, lender, c.originNodes())
			}
		}
	}
	return nil
}

// passesOverLender reports whether a lender is slow, and the file's own source has not failed.
func (c *Cache) passesOverLender(lender *api.Node, entry *api.File) bool {
	if c.pacesOf(c.lenders, lender).Verdict(lender.GetName()) != outlier.Slow {
		return false
	}
	u, servers := c.sources(entry)
	return len(servers) > 0 && !u.failed.Avoided(servers[0].GetAddress())
}
