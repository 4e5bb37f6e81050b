package auth

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestACapabilityEndsWithItsHoldersRight(t *testing.T) {
	keys := NewKeyring(DeriveKeys(1, []byte("master")))
	past, future := time.Now().Add(-time.Hour).UnixMilli(), time.Now().Add(time.Hour).UnixMilli()
	d := &api.Directory{Revoked: []string{"gone"}, Banned: []string{"eve", "admin"}, Robots: []string{"ci"}}
	const user, admin, pilot = api.Role_ROLE_USER, api.Role_ROLE_ADMIN, api.Role_ROLE_PILOT
	for _, c := range []struct {
		holder *api.Claims
		works  bool
	}{
		{&api.Claims{Role: user, Name: "ada", Id: "a", ExpiresMs: future}, true},
		{&api.Claims{Role: user, Name: "ada", Id: "a", ExpiresMs: past}, false},
		{&api.Claims{Role: user, Name: "ada", Id: "gone"}, false},
		{&api.Claims{Role: user, Name: "eve", Id: "a"}, false},
		{&api.Claims{Role: user, Name: "ci", Id: "a", Holder: api.Claims_HOLDER_LOGIN}, false},
		{&api.Claims{Role: admin, Name: "eve", Id: "a"}, false},
		{&api.Claims{Role: admin, Name: "admin", Id: "a"}, true},
		{&api.Claims{Role: pilot, Name: "eve", Id: "a", ExpiresMs: past}, true}, // a session is renewed, and a pilot is no user
		{&api.Claims{Role: pilot, Name: "p", Id: "a", ExpiresMs: future, EndsMs: past}, false},
		{&api.Claims{Role: pilot, Name: "p", Id: "gone"}, false},
		{&api.Claims{Role: pilot, Name: "p", Id: "a", OnlyUser: "eve"}, false},
	} {
		for _, life := range []int64{0, future} {
			claims, err := keys.Verify(Data, keys.For(c.holder).Input(&api.File{Id: 1}, life).GetCapability())
			if works := err == nil && !d.Refuses(claims); works != c.works {
				t.Errorf("made for %v until %d, it works: %v", c.holder, life, works)
			}
		}
	}
}

func TestARenewedSessionStillEndsWithItsSitesToken(t *testing.T) {
	keys := NewKeyring(DeriveKeys(1, []byte("master")))
	session := keys.Sign(Relay, &api.Claims{Role: api.Role_ROLE_PILOT, EndsMs: 1, ExpiresMs: time.Now().Add(time.Hour).UnixMilli()})
	if _, err := keys.Verify(Relay, session); !errors.Is(err, ErrExpired) {
		t.Errorf("got %v", err)
	}
}
