package store

import (
	"sync"

	"example.org/tess/internal/data/store/packs"
)

// uploading holds the objects that clients are storing through this store. Their two copies
// are made at once, so a repair that saw only one of them would make a third.
type uploading struct {
	mu       sync.Mutex
	requests map[packs.ID]int
}

func (u *uploading) begin(id packs.ID) (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.requests == nil {
		u.requests = map[packs.ID]int{}
	}
	u.requests[id]++
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.requests[id]--
		if u.requests[id] == 0 {
			delete(u.requests, id)
		}
	}
}

// among returns the places in ids of those that are being uploaded.
func (u *uploading) among(ids []packs.ID) (places []int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for i, id := range ids {
		if u.requests[id] > 0 {
			places = append(places, i)
		}
	}
	return places
}
