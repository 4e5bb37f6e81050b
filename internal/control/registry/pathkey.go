package registry

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// GetPathKey implements api.SecretsHandler. The key comes from the authority's, so it outlasts rotations and restores, as tasks do.
func (s *Service) GetPathKey(ctx context.Context, _ *api.GetPathKeyRequest) (*api.PathKey, error) {
	secret, err := hkdf.Key(sha256.New, s.machine.State().CaKey, nil, "paths of "+auth.Caller(ctx).GetName(), sha256.Size)
	return &api.PathKey{Secret: secret, Upgraded: true, KeepsVerdicts: s.Known(queue.Mended)}, err
}
