package auth

import (
	"crypto/ed25519"
	"testing"

	"example.org/tess/api"
)

// BenchmarkTokens sets our tokens beside the bare signature that a public-key token would need.
func BenchmarkTokens(b *testing.B) {
	keys, claims := ring(api.Role_ROLE_CACHE, 1), &api.Claims{Role: api.Role_ROLE_CAPABILITY, FileDigest: make([]byte, 16)}
	token := keys.Sign(Data, claims)
	public, private, _ := ed25519.GenerateKey(nil)
	signature := ed25519.Sign(private, []byte(token))
	for name, op := range map[string]func(){
		"hmac-sign":      func() { keys.Sign(Data, claims) },
		"hmac-verify":    func() { _, _ = keys.Verify(Data, token) },
		"ed25519-sign":   func() { ed25519.Sign(private, []byte(token)) },
		"ed25519-verify": func() { _ = ed25519.Verify(public, []byte(token), signature) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
}
