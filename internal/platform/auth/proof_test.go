package auth

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func granted(role api.Role, name string, ids ...uint32) *Keyring {
	return NewKeyring(ring(api.Role_ROLE_MATCHMAKER, ids...).Grant(&api.Claims{Role: role, Name: name}))
}

func peek(t *testing.T, token string) *api.Claims {
	t.Helper()
	claims, err := Peek(token)
	if err != nil {
		t.Fatal(err)
	}
	return claims
}

func TestAServerCannotMakeOrWidenAToken(t *testing.T) {
	leader, rogue, honest := ring(api.Role_ROLE_MATCHMAKER, 1), granted(api.Role_ROLE_STORE, "a", 1), granted(api.Role_ROLE_STORE, "b", 1)
	good := leader.Sign(Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: "task/1/"})
	if _, err := honest.Verify(Store, good); err != nil { // so that its signature is remembered
		t.Fatal(err)
	}
	signed, _, _, _ := split(good)
	edited := func(edit func(*api.Claims)) string {
		claims := peek(t, good)
		edit(claims)
		return rogue.Sign(Store, claims)
	}
	sealed := func(a Audience, signed []byte) string {
		return tokenPrefix + base64.RawURLEncoding.EncodeToString(rogue.ring.Load().find(a, 1).appendMAC(slices.Clone(signed), signed))
	}
	for name, token := range map[string]string{
		"no proof":                edited(func(c *api.Claims) { c.Proof = nil }),
		"no signature":            edited(func(c *api.Claims) { c.Proof.Signature = make([]byte, 64) }),
		"a wider prefix":          edited(func(c *api.Claims) { c.ReadPrefix = "task/" }),
		"a claim after the proof": sealed(Store, appendClaims(slices.Clone(signed), &api.Claims{ReadPrefix: "task/"})),
	} {
		if _, err := honest.Verify(Store, token); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := honest.Verify(Data, sealed(Data, signed)); err == nil {
		t.Error("accepted by another audience")
	}
}

func TestEachTokenOfABatchStandsAlone(t *testing.T) {
	leader := ring(api.Role_ROLE_MATCHMAKER, 2, 1)
	for count := range 70 {
		batch, tokens, cache, signatures := leader.Batch(), make([]string, count), granted(api.Role_ROLE_CACHE, "c", 2, 1), map[string]bool{}
		for i := range tokens {
			batch.Sign(&tokens[i], Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Name: fmt.Sprint(i)})
		}
		batch.Flush()
		for i, token := range tokens {
			claims, err := cache.Verify(Data, lend(token, "site"))
			if err != nil || claims.GetName() != fmt.Sprint(i) || claims.GetLentTo() != "site" {
				t.Fatalf("token %d of %d: %v, %v", i, count, claims, err)
			}
			signatures[string(claims.GetProof().GetSignature())] = true
		}
		if want := (count + 31) / 32; len(signatures) != want {
			t.Errorf("%d tokens took %d signatures, want %d", count, len(signatures), want)
		}
	}
}

func TestAStoreVouchesOnlyForItself(t *testing.T) {
	leader, a, b := ring(api.Role_ROLE_MATCHMAKER, 1), granted(api.Role_ROLE_STORE, "a", 1), granted(api.Role_ROLE_STORE, "b", 1)
	stored := &api.Stored{Object: "task/1/2/3/"}
	for second, want := range map[*Keyring]bool{b: true, a: false} {
		stored.Receipts = []string{a.Receipt("a", stored), second.Receipt("b", stored)}
		if err := leader.CheckStored(stored, stored.Object); (err == nil) != want {
			t.Errorf("got %v, want acceptance to be %t", err, want)
		}
	}
}

func TestARelayCanRenewAndNarrowASessionButNotMakeOne(t *testing.T) {
	leader, relay := ring(api.Role_ROLE_MATCHMAKER, 2, 1), granted(api.Role_ROLE_RELAY, "r", 2, 1)
	session, err := relay.Verify(Relay, leader.SignOldest(Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: "p", Site: "s", Region: "r", Id: "id", EndsMs: 1 << 60}))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		edit            func(*api.Claims)
		relays, leaders bool
	}{
		"renewed":        {func(c *api.Claims) { c.ExpiresMs = 1 << 60 }, true, true},
		"for one user":   {func(c *api.Claims) { c.OnlyUser = "ada" }, false, true},
		"another site":   {func(c *api.Claims) { c.Site = "t" }, false, false},
		"another region": {func(c *api.Claims) { c.Region = "q" }, false, false},
		"another token":  {func(c *api.Claims) { c.Id = "" }, false, false},
		"without an end": {func(c *api.Claims) { c.EndsMs = 0 }, false, false},
		"made up":        {func(c *api.Claims) { c.Proof = nil }, false, false},
	} {
		claims := proto.CloneOf(session)
		c.edit(claims)
		if _, err := relay.Verify(Relay, relay.Sign(Relay, claims)); (err == nil) != c.relays || leader.Admitted(claims) != c.leaders {
			t.Errorf("%s: a relay says %v, and the leader %t", name, err, leader.Admitted(claims))
		}
	}
	narrow := peek(t, leader.Sign(Relay, &api.Claims{Role: api.Role_ROLE_PILOT, OnlyUser: "ada"}))
	if narrow.OnlyUser = ""; leader.Admitted(narrow) {
		t.Error("a session for one user was widened")
	}
}

func TestTokensWithoutProofsAreRefused(t *testing.T) {
	keys := ring(api.Role_ROLE_MATCHMAKER, 1).Grant(&api.Claims{Role: api.Role_ROLE_CACHE})
	cache := NewKeyring(keys)
	old := cache.Sign(Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY}) // as release 0.8 makes them
	if _, err := cache.Verify(Data, old); err == nil {
		t.Error("a cache has made a capability")
	}
}

// Bug 8881.
func TestAStoreCannotWorkOutATokenFromItsNeighbourInATree(t *testing.T) {
	leader, rogue, honest := ring(api.Role_ROLE_MATCHMAKER, 1), granted(api.Role_ROLE_STORE, "a", 1), granted(api.Role_ROLE_STORE, "b", 1)
	reads := func(prefix string) *api.Claims {
		return &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: prefix}
	}
	for _, apart := range []bool{false, true} {
		var shown, other string
		batch := leader.Batch()
		batch.Apart = apart
		batch.Sign(&shown, Store, reads("task/1/"))
		batch.Sign(&other, Store, reads("task/2/"))
		batch.Flush()
		if _, err := honest.Verify(Store, other); err != nil {
			t.Fatal(err)
		}
		signed, _, _, _ := split(shown)
		proof := peek(t, shown).GetProof()
		own, salt := leaf(string(Store), reads(""), signed[:len(signed)-proofSize(proof)]), proof.GetPath()[:len(proof.GetPath())-sha256.Size]
		if apart {
			own = parent(own[:], salt)
		}
		made := false
		for _, path := range [][]byte{own[:], slices.Concat(salt, own[:])} {
			guess := reads("task/2/")
			guess.Proof = &api.Proof{KeyId: proof.GetKeyId(), Signature: proof.GetSignature(), Path: path}
			_, err := honest.Verify(Store, rogue.Sign(Store, guess))
			made = made || err == nil
		}
		if made == apart {
			t.Errorf("apart: %t, and the other token could be made: %t", apart, made)
		}
	}
}
