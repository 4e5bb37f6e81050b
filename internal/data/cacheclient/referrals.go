package cacheclient

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

// referralLife is how long a reader keeps away from the owner of a file in high demand.
const referralLife = time.Minute

// referrals remembers the files whose owners have asked their readers to spread out.
type referrals struct {
	mu    sync.Mutex
	files map[uint64]referral
}

type referral struct {
	until time.Time
	pick  int // chooses the cache
}

func (r *referrals) add(file uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.files == nil {
		r.files = map[uint64]referral{}
	}
	now := time.Now()
	maps.DeleteFunc(r.files, func(_ uint64, old referral) bool { return now.After(old.until) })
	r.files[file] = referral{now.Add(referralLife), rand.Int()}
}

// reorder puts this reader's pick first among a file's owners, if it has been referred.
func (r *referrals) reorder(file uint64, owners []*api.Node) (referred bool) {
	r.mu.Lock()
	found, ok := r.files[file]
	r.mu.Unlock()
	if !ok || time.Now().After(found.until) {
		return false
	}
	active := slices.IndexFunc(owners, (*api.Node).GetDraining)
	if active < 0 {
		active = len(owners)
	}
	if active > 0 {
		owners[0], owners[found.pick%active] = owners[found.pick%active], owners[0]
	}
	return true
}
