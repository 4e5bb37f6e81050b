package auth

import (
	"testing"

	"example.org/tess/api"
)

// BenchmarkTokens measures what a job with five inputs costs the leader and the servers that it calls.
func BenchmarkTokens(b *testing.B) {
	leader, store, other := ring(api.Role_ROLE_MATCHMAKER, 1), granted(api.Role_ROLE_STORE, "a", 1), granted(api.Role_ROLE_STORE, "b", 1)
	claims, tokens := &api.Claims{Role: api.Role_ROLE_CAPABILITY, FileDigest: make([]byte, 16), Id: someID}, make([]string, 7)
	bind := func(keys *Keyring, together bool) func() {
		return func() {
			batch := keys.Batch()
			for i := range tokens {
				if batch.Sign(&tokens[i], Data, claims); !together {
					batch.Flush()
				}
			}
			batch.Flush()
		}
	}
	bind(leader, true)()
	token, stored := tokens[0], &api.Stored{Object: "task/1/2/3/"}
	stored.Receipts = []string{store.Receipt("a", stored), other.Receipt("b", stored)}
	session, _ := Peek(leader.Sign(Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: "pilot", Site: "site", Region: "region", Id: someID}))
	for name, op := range map[string]func(){
		"bind-without-proofs":  bind(store, true),
		"bind-signing-each":    bind(leader, false),
		"bind-signing-once":    bind(leader, true),
		"check-first":          func() { store.checked.good = nil; _, _ = store.Verify(Data, token) },
		"check-again":          func() { _, _ = store.Verify(Data, token) },
		"make-receipt":         func() { store.Receipt("a", stored) },
		"check-two-receipts":   func() { _ = leader.CheckStored(stored, stored.Object) },
		"check-session-leader": func() { leader.Admitted(session) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
}

const someID = "abcdefghijkl"
