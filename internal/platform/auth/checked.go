package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"
)

// mostChecked is above the pilots of the largest region, each of which shows its session several times a lease. It takes 10 MB.
const mostChecked = 1 << 17

// checked remembers good signatures, since a token is shown with each of many requests. It forgets all at once, which costs one check for each that is in use.
type checked struct {
	mu   sync.RWMutex
	good map[digest]struct{}
}

func (c *checked) verify(public ed25519.PublicKey, root digest, signature []byte) bool {
	id := sha256.Sum256(slices.Concat(public, root[:], signature))
	c.mu.RLock()
	_, known := c.good[id]
	c.mu.RUnlock()
	if known || !ed25519.Verify(public, root[:], signature) {
		return known
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.good == nil || len(c.good) >= mostChecked {
		c.good = map[digest]struct{}{}
	}
	c.good[id] = struct{}{}
	return true
}
