package userapi

import (
	"context"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// readLife is how long a right to read lasts at most: enough for the longest download.
const readLife = 7 * 24 * time.Hour

// keysFor signs every capability that leaves in an answer, so that none outlasts the caller's token.
func (svc *Service) keysFor(ctx context.Context) *auth.Keyring {
	return svc.Node.Keys.For(auth.Caller(ctx))
}

// grantRead lets the caller read the objects under a prefix.
func (svc *Service) grantRead(ctx context.Context, prefix string) string {
	return svc.signRead(svc.keysFor(ctx), prefix)
}

// readCapability is for the matchmaker's own reads.
func (svc *Service) readCapability(prefix string) string { return svc.signRead(svc.Node.Keys, prefix) }

// readEndMs goes by the group's time, which overrules this member's clock.
func (svc *Service) readEndMs() int64 { return svc.Log.Now().Add(readLife).UnixMilli() }

func (svc *Service) signRead(keys *auth.Keyring, prefix string) string {
	return keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: prefix, ExpiresMs: svc.readEndMs()})
}

// input lets the caller read a file through the caches.
func (svc *Service) input(ctx context.Context, f *api.File) *api.Input {
	return svc.keysFor(ctx).Input(f, svc.readEndMs())
}
