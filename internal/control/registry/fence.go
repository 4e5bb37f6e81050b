package registry

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"net/http"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

type (
	fenceKey   struct{}
	requestKey struct{}
)

// fenced passes a request's api.EpochHeader on to fenceOf, and its api.RequestHeader to requestID.
func fenced(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		epoch, err := strconv.ParseUint(r.Header.Get(api.EpochHeader), 10, 64)
		if err != nil && r.Header.Get(api.EpochHeader) != "" {
			http.Error(w, api.EpochHeader+" must be a directory's epoch", http.StatusBadRequest)
			return
		}
		ctx := context.WithValue(r.Context(), requestKey{}, r.Header.Get(api.RequestHeader))
		h.ServeHTTP(w, r.WithContext(context.WithValue(ctx, fenceKey{}, epoch)))
	})
}

// fenceOf is the only epoch at which the request may take effect, or 0 for any.
func fenceOf(ctx context.Context) uint64 {
	epoch, _ := ctx.Value(fenceKey{}).(uint64)
	return epoch
}

// requestID is the same for each copy of one caller's request, and has the form of a token's id. It is empty if the request has no key.
func requestID(ctx context.Context) string {
	key, _ := ctx.Value(requestKey{}).(string)
	if key == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(auth.Caller(ctx).GetId() + " " + key))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:tokenIDLength])
}
