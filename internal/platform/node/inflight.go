package node

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"

	"example.org/tess/internal/platform/turn"
)

// inFlight lets Serve wait for its handlers, so that a role can close its files once Serve has returned.
type inFlight struct {
	mu turn.Lock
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

// logPanics logs as an error what the server would recover from and log among broken connections.
func logPanics(log *slog.Logger, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			p := recover()
			if p == nil {
				return
			}
			if err, _ := p.(error); !errors.Is(err, http.ErrAbortHandler) {
				log.Error("a request has caused a panic", "path", r.URL.Path, "panic", p, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		h.ServeHTTP(w, r)
	})
}

// profiles serves Go's profiles only if the operator has set TESS_PROFILE, since they take no token.
func profiles(h http.HandlerFunc) http.Handler {
	if os.Getenv("TESS_PROFILE") == "" {
		return http.NotFoundHandler()
	}
	return h
}
