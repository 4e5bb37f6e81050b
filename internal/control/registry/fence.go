package registry

import (
	"context"
	"net/http"
	"strconv"

	"example.org/tess/api"
)

type fenceKey struct{}

// fenced passes a request's api.EpochHeader on to fenceOf.
func fenced(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		epoch, err := strconv.ParseUint(r.Header.Get(api.EpochHeader), 10, 64)
		if err != nil && r.Header.Get(api.EpochHeader) != "" {
			http.Error(w, api.EpochHeader+" must be a directory's epoch", http.StatusBadRequest)
			return
		}
		h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), fenceKey{}, epoch)))
	})
}

// fenceOf is the only epoch at which the request may take effect, or 0 for any.
func fenceOf(ctx context.Context) uint64 {
	epoch, _ := ctx.Value(fenceKey{}).(uint64)
	return epoch
}
