package logtail

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

// witnessWait is how long a restore waits for servers that are not stores. None of them is needed.
const witnessWait = 3 * time.Second

func witnessesIn(d *api.Directory) []*api.Node {
	return slices.DeleteFunc(slices.Clone(d.GetNodes()), func(n *api.Node) bool {
		return n.Role == api.Role_ROLE_STORE || n.Role == api.Role_ROLE_MATCHMAKER
	})
}

// askWitnesses learns from the other servers of a directory of stores that joined while all those that are known were away.
func (v *survey) askWitnesses(ctx context.Context, d *api.Directory) {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	unasked := slices.DeleteFunc(witnessesIn(d), func(n *api.Node) bool { _, asked := v.witnesses[seatOf(n)]; return asked })
	answers := make([]node.Roll, len(unasked))
	var calls sync.WaitGroup
	for i, n := range unasked {
		calls.Go(func() { answers[i], _ = node.AskForStores(ctx, v.dialer, n, v.rollPass) }) // one that is down, or of release 0.7, says nothing
	}
	calls.Wait()
	for i, roll := range answers {
		if v.witnesses[seatOf(unasked[i])] = roll; roll.GetEpoch() > v.hearsay.GetEpoch() {
			v.hearsay = roll.Directory
		}
	}
}

// witnessed reports whether the other servers of a directory would know of new stores: one has not been down since it heard a leader, or all answer.
// Stores cannot tell a cut from the matchmakers' death, so their word counts only in a grid that has no other servers.
func (v *survey) witnessed(d *api.Directory) bool {
	witnesses := witnessesIn(d)
	if len(witnesses) == 0 {
		return !allRestarted(v.heard)
	}
	return slices.ContainsFunc(witnesses, func(n *api.Node) bool { return v.witnesses[seatOf(n)].Led }) ||
		v.hearsay != nil && !slices.ContainsFunc(witnesses, func(n *api.Node) bool {
			return v.witnesses[seatOf(n)].Directory == nil && n.Role != api.Role_ROLE_SITE_CACHE // which is often out of reach
		})
}

// stores lists those to be heard. A witness can only add to them, so that a cache which has been broken into cannot hide one.
// A name that has gone to another machine thus comes twice.
func (v *survey) stores() []*api.Node {
	stores := v.directory.Servers(api.Role_ROLE_STORE, "")
	for _, n := range v.hearsay.Servers(api.Role_ROLE_STORE, "") {
		if v.hearsay.GetEpoch() > v.directory.GetEpoch() && v.directory.Node(n.Name).GetAddress() != n.Address {
			stores = append(stores, n)
		}
	}
	return stores
}
