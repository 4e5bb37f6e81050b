package logtail

import (
	"context"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

// witnessWait is how long a restore waits for servers that are not stores. None of them is needed.
const witnessWait = 3 * time.Second

// askWitnesses learns from the other servers of stores that joined while all those that are known were away.
func (v *survey) askWitnesses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, n := range v.directory.GetNodes() {
		if n.Role == api.Role_ROLE_STORE || n.Role == api.Role_ROLE_MATCHMAKER || v.witnesses[n.Address] {
			continue
		}
		v.witnesses[n.Address] = true
		calls.Go(func() {
			d, _ := node.AskForStores(ctx, v.dialer, n, v.rollPass) // one that is down, or of release 0.7, says nothing
			mu.Lock()
			defer mu.Unlock()
			if d.GetEpoch() > v.hearsay.GetEpoch() {
				v.hearsay = d
			}
		})
	}
	calls.Wait()
}

// stores lists those to be heard. A witness can only add to them, so that a cache which has been broken into cannot hide one.
func (v *survey) stores() []*api.Node {
	stores := v.directory.Servers(api.Role_ROLE_STORE, "")
	for _, n := range v.hearsay.Servers(api.Role_ROLE_STORE, "") {
		if v.hearsay.GetEpoch() > v.directory.GetEpoch() && v.directory.Node(n.Name) == nil {
			stores = append(stores, n)
		}
	}
	return stores
}
