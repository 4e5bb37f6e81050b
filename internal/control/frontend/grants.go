package frontend

import (
	"context"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// readLife is how long a right to read lasts at most: enough for the longest download.
const readLife = 7 * 24 * time.Hour

// KeysFor signs every capability that leaves in an answer, so that none outlasts the caller's token.
func (svc *Server) KeysFor(ctx context.Context) *auth.Keyring {
	return svc.Node.Keys.For(auth.Caller(ctx))
}

// GrantRead lets the caller read the objects under a prefix.
func (svc *Server) GrantRead(ctx context.Context, prefix string) string {
	return svc.signRead(svc.KeysFor(ctx), prefix)
}

// ReadCapability is for the matchmaker's own reads.
func (svc *Server) ReadCapability(prefix string) string { return svc.signRead(svc.Node.Keys, prefix) }

// ReadEndMs is when a right to read that is given now ends. It goes by the group's time, which overrules this member's clock.
func (svc *Server) ReadEndMs() int64 { return svc.Log.Now().Add(readLife).UnixMilli() }

func (svc *Server) signRead(keys *auth.Keyring, prefix string) string {
	return keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: prefix, ExpiresMs: svc.ReadEndMs()})
}

// Input lets the caller read a file through the caches.
func (svc *Server) Input(ctx context.Context, f *api.File) *api.Input {
	return svc.KeysFor(ctx).Input(f, svc.ReadEndMs())
}
