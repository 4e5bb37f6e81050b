package store

import (
	"context"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// The leader holds the jobs of users who store too much of the last room, but it cannot foresee what those that run will write.
// So a store applies the same rule to each output as it arrives, by what it has itself taken from that user. It allows twice
// as much, so that users are held, and told why, before their finished jobs have to wait.
const rationMultiple = 2 * api.RoomMultiple

// A ration knows, for each user, bytes that the store surely holds or is receiving. It takes whatever is deleted off every user's.
// The rest could be anybody's, so it counts against whoever has taken more than is left.
type ration struct {
	mu      sync.Mutex
	taken   map[string]int64
	pending int64 // of those, the bytes that are not stored yet
	removed int64 // as the disk had counted them
}

// take counts an object, unless that is too much for its user. It measures under its lock, or uploads that come together would each be given the same room.
func (r *ration) take(user string, size int64, measure func() (packs.Usage, error)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	usage, _ := measure() // the write reports a disk that cannot be measured
	if gone := usage.Removed - r.removed; gone > 0 {
		for name := range r.taken {
			r.add(name, -gone)
		}
		r.removed = usage.Removed
	}
	had, left := r.taken[user], usage.Free-max(usage.Arriving, r.pending)-size
	if had+size > left {
		unknown := usage.Bytes + r.pending
		for _, known := range r.taken {
			unknown -= known
		}
		had += max(unknown, 0)
	}
	if had > 0 && (had+size)/rationMultiple > left && size <= usage.Free {
		return false
	}
	r.add(user, size)
	r.pending += size
	return true
}

func (r *ration) settle(user string, size int64, stored bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending -= size; !stored {
		r.add(user, -size)
	}
}

func (r *ration) add(user string, bytes int64) {
	if r.taken == nil {
		r.taken = map[string]int64{}
	}
	if r.taken[user] += bytes; r.taken[user] <= 0 {
		delete(r.taken, user)
	}
}

type ownerKey struct{}

// withOwner tells those that h calls whose output a request brings, if it is a job's. Another store passes that on in the query.
func withOwner(h handler) handler {
	return func(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
		caller := auth.Caller(r.Context())
		owner := caller.GetOwner()
		if caller.GetRole() == api.Role_ROLE_STORE {
			owner = r.URL.Query().Get("owner")
		}
		return h(r.WithContext(context.WithValue(r.Context(), ownerKey{}, owner)), beat)
	}
}

func ownerOf(ctx context.Context) string {
	owner, _ := ctx.Value(ownerKey{}).(string)
	return owner
}

// rationed calls put, which stores an object, if its owner may have the room.
func (s *server) rationed(owner string, id packs.ID, size int64, put func() error) error {
	if owner == "" {
		return put()
	}
	if _, absent := s.disk.Find(id); absent == nil {
		return put()
	}
	if !s.ration.take(owner, size, s.disk.Usage) {
		return refuse(http.StatusInsufficientStorage, "the last of the store's room is kept for users who store less")
	}
	err := put()
	s.ration.settle(owner, size, err == nil)
	return err
}

// unconfirmed reports whether the leader says that an object is that of an attempt which has yet to report it. Another store's ration may have
// refused it, which a restart here forgets, so its repair must leave that store's reserve alone. With no word from the leader, it counts as confirmed.
func (s *server) unconfirmed(ctx context.Context, object string) bool {
	if at := s.unheardAt.Load(); at != nil && time.Since(*at) < s.Directory().Lease() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	homes, err := s.homes(ctx, []string{object, ""}) // no attempt has made the second, so a leader that knows the question names it
	if err != nil {
		s.unheardAt.Store(new(time.Now()))
	}
	_, confirmed := homes[object]
	return len(homes) > 0 && !confirmed
}
