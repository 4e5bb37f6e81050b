package pilot

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/tess/internal/platform/outlier"
)

// A pilot looks at its own relay after between one and two times returnLeases.
const returnLeases = 2

// own returns the relay that the pilot uses while all is well, or nothing if there is none. Each gets an equal share of the pilots,
// and one that is added takes only its share. The caller holds u.mu.
func (u *uplink) own() (address string) {
	if all := u.relays(); len(all) > 0 {
		return slices.MaxFunc(all, func(a, b string) int { return cmp.Compare(maphash.String(u.seed, a), maphash.String(u.seed, b)) })
	}
	return ""
}

// spread takes the pilot back to its own relay once that answers. Otherwise each restart of a relay would leave its pilots with the others for good.
// A pilot that is still turning from one relay to the next is left to do so.
func (u *uplink) spread(ctx context.Context) {
	for looked := time.Now(); pause(ctx, returnLeases*u.lease()+rand.N(returnLeases*u.lease()+1)); looked = time.Now() {
		u.mu.Lock()
		own, current, settled := u.own(), u.address, u.left.Before(looked)
		u.mu.Unlock()
		if own == "" || own == current || !settled || u.paces.Verdict(own) != outlier.Sound || !u.relayConns.Answers(ctx, own, u.token()) {
			continue
		}
		u.mu.Lock()
		if u.left.Before(looked) {
			u.address = own
		}
		u.mu.Unlock()
	}
}
