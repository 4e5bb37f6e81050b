package node

import (
	"net/http"
	"os"
	"sync"
)

// inFlight lets Serve wait for its handlers, so that a role can close its files once Serve has returned.
type inFlight struct {
	mu sync.RWMutex
}

func (f *inFlight) track(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !f.mu.TryRLock() {
			http.Error(w, "this server is stopping", http.StatusServiceUnavailable)
			return
		}
		defer f.mu.RUnlock()
		h.ServeHTTP(w, r)
	})
}

// drain waits for running handlers and turns away all later ones.
func (f *inFlight) drain() { f.mu.Lock() }

// profiles serves Go's profiles only if the operator has set TESS_PROFILE, since they take no token.
func profiles(h http.HandlerFunc) http.Handler {
	if os.Getenv("TESS_PROFILE") == "" {
		return http.NotFoundHandler()
	}
	return h
}
