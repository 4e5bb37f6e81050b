package auth

import (
	"context"
	"net/http"
	"strings"

	"example.org/tess/api"
)

type callerKey struct{}

// WithCaller records whose request ctx belongs to.
func WithCaller(ctx context.Context, claims *api.Claims) context.Context {
	return context.WithValue(ctx, callerKey{}, claims)
}

// Caller returns the checked claims of the request, or nil outside a guarded handler.
func Caller(ctx context.Context) *api.Claims {
	claims, _ := ctx.Value(callerKey{}).(*api.Claims)
	return claims
}

// Bearer returns the request's token, or "".
func Bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// SetBearer gives a request its token.
func SetBearer(r *http.Request, token string) { r.Header.Set("Authorization", "Bearer "+token) }
