package cache

import (
	"sync"
	"time"

	"example.org/tess/internal/platform/turn"
)

// answers has the questions that were lately put to other servers, so that many who would ask the same share one.
type answers[K comparable, V any] struct {
	mu    sync.Mutex
	since time.Time
	asked map[K]func() (V, error)
}

// once calls ask, unless that has been done for key within some part of the last period.
func (a *answers[K, V]) once(key K, period time.Duration, ask func() (V, error)) (V, error) {
	a.mu.Lock()
	if time.Since(a.since) > period {
		a.since, a.asked = time.Now(), map[K]func() (V, error){}
	}
	if a.asked[key] == nil {
		a.asked[key] = turn.OnceValues(ask)
	}
	answer := a.asked[key]
	a.mu.Unlock()
	return answer()
}

func (a *answers[K, V]) forget(key K) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.asked, key)
}
