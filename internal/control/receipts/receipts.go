// Package receipts tells whether the copies that an object's receipts speak of still exist.
//
// A receipt names its store's holdings, which change whenever the store may have lost a copy. While the
// store reports the same ones the receipt stands, at no cost. Otherwise the stores are asked,
// and those that answer ask those that do not: a store may be cut off from the leader alone.
package receipts

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
)

// A Verdict is what has become of an object since it was stored.
type Verdict int

// The verdicts.
const (
	Kept    Verdict = iota // stores at two sites have it, as placement.Suffice demands
	Pending                // repair, or a store's return, may yet give it such copies
	Missing                // no store that answers has it, and the others have long been silent
	Gone                   // every store answers, and none has it
)

// A Checker is safe for concurrent use.
type Checker struct {
	Nodes func() []*api.NodeState // what the servers last said of themselves
	// Holds returns the answers of those stores that give one soon.
	Holds func(context.Context, []*api.Node, []storeclient.ID) map[string]storeclient.Holding
	// AskThrough is Holds, and has those stores ask the others too. One that finds no second copy makes one.
	AskThrough func(ctx context.Context, stores []*api.Node, others []string, ids []storeclient.ID) map[string]storeclient.Holding
	// LongSilence is how long a silent store is waited for.
	LongSilence func() time.Duration

	mu     sync.Mutex
	silent map[string]silence // by store
}

// A silence is a run of questions to which a store has given the leader no answer.
// It starts again whenever another store has had one from it.
type silence struct{ first, last time.Time }

// Check judges objects whose receipts have passed auth.Keyring.CheckStored.
func (c *Checker) Check(ctx context.Context, objects []*api.Stored) []Verdict {
	if len(objects) == 0 {
		return nil
	}
	stores := slices.DeleteFunc(c.Nodes(), func(n *api.NodeState) bool { return n.GetNode().GetRole() != api.Role_ROLE_STORE })
	verdicts := make([]Verdict, len(objects))
	listed := placement.Stores(stores)
	suffice := func(names map[string]bool) bool {
		return placement.Suffice(placement.Stores(stores, func(n *api.NodeState) bool { return names[n.GetNode().GetName()] }), listed)
	}
	var doubtful []int
	for i, stored := range objects {
		if !suffice(standing(stores, stored)) {
			doubtful = append(doubtful, i)
		}
	}
	for batch := range slices.Chunk(doubtful, storeclient.HoldsBatch) {
		ids := make([]storeclient.ID, len(batch))
		for at, i := range batch {
			ids[at] = storeclient.ID{Key: objects[i].GetObject(), Hash: parcel.HashFrom(objects[i].GetManifestHash())}
		}
		answers, has := c.Holds(ctx, c.worthAsking(stores), ids), map[string][]bool{}
		for name, answer := range answers {
			has[name] = answer.Has
		}
		found := func(at int) map[string]bool { return copies(standing(stores, objects[batch[at]]), has, at) }
		for at := range batch {
			if !suffice(found(at)) {
				c.addHearsay(ctx, stores, ids, has)
				break
			}
		}
		nowhere := c.noteSilence(stores, answers, has)
		for at, i := range batch {
			if holders := found(at); len(holders) == 0 {
				verdicts[i] = nowhere
			} else if !suffice(holders) {
				verdicts[i] = Pending
			}
		}
	}
	return verdicts
}

// copies returns the holders of the object at some place in a question. An answer overrules a receipt.
func copies(holders map[string]bool, has map[string][]bool, at int) map[string]bool {
	for name := range has {
		if has[name][at] {
			holders[name] = true
		} else {
			delete(holders, name)
		}
	}
	return holders
}

// addHearsay adds to has what the stores in it can learn from the rest.
func (c *Checker) addHearsay(ctx context.Context, stores []*api.NodeState, ids []storeclient.ID, has map[string][]bool) {
	var heard []*api.Node
	var unheard []string
	for _, n := range stores {
		if name := n.GetNode().GetName(); has[name] != nil {
			heard = append(heard, n.GetNode())
		} else {
			unheard = append(unheard, name)
		}
	}
	if len(heard) == 0 || len(unheard) == 0 {
		return
	}
	for _, answer := range c.AskThrough(ctx, heard, unheard, ids) {
		for _, name := range unheard {
			if len(answer.Others[name]) == len(ids) {
				has[name] = answer.Others[name]
			}
		}
	}
}

// worthAsking leaves out the stores that neither report nor answered the last question, so that a frozen one is waited for once.
func (c *Checker) worthAsking(stores []*api.NodeState) (nodes []*api.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range stores {
		if _, silent := c.silent[n.GetNode().GetName()]; n.GetUp() || !silent {
			nodes = append(nodes, n.GetNode())
		}
	}
	return nodes
}

// standing returns the stores whose receipts for an object are still true, by their own last reports.
func standing(stores []*api.NodeState, stored *api.Stored) map[string]bool {
	holders := map[string]bool{}
	for _, receipt := range stored.GetReceipts()[:min(len(stored.GetReceipts()), 2)] { // CheckStored may have read no further
		claims, _ := auth.Peek(receipt)
		if claims.GetHoldings() != "" && slices.ContainsFunc(stores, func(n *api.NodeState) bool {
			return n.GetUp() && n.GetNode().GetName() == claims.GetName() && n.GetStatus().GetHoldings() == claims.GetHoldings()
		}) {
			holders[claims.GetName()] = true
		}
	}
	return holders
}

// noteSilence returns the verdict on an object that none of the answers has.
func (c *Checker) noteSilence(stores []*api.NodeState, answers map[string]storeclient.Holding, has map[string][]bool) Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, long, silent, verdict := time.Now(), c.LongSilence(), map[string]silence{}, Gone
	for _, n := range stores {
		name := n.GetNode().GetName()
		if _, answered := answers[name]; answered {
			continue
		}
		if has[name] != nil {
			silent[name] = silence{now, now}
			continue
		}
		s := c.silent[name]
		if now.Sub(s.last) > long/2 { // it may have been back meanwhile
			s.first = now
		}
		silent[name] = silence{s.first, now}
		if now.Sub(s.first) < long {
			verdict = Pending
		}
		verdict = min(verdict, Missing)
	}
	c.silent = silent
	return verdict
}
