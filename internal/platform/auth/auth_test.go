package auth

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
)

func ring(role api.Role, ids ...uint32) *Keyring {
	var keys []*api.Key
	for _, id := range ids {
		keys = append(keys, DeriveKeys(id, []byte{byte(id)})...)
	}
	return NewKeyring(NewKeyring(keys).Grant(&api.Claims{Role: role, Name: "own"}))
}

func TestVerify(t *testing.T) {
	all := func(ids ...uint32) *Keyring { return ring(api.Role_ROLE_MATCHMAKER, ids...) }
	alice := &api.Claims{Role: api.Role_ROLE_USER, Name: "alice"}
	for name, c := range map[string]struct {
		token   string
		checker *Keyring
		want    error
	}{
		"good":             {all(1).Sign(Data, alice), ring(api.Role_ROLE_CACHE, 1), nil},
		"during overlap":   {all(1).Sign(Data, alice), all(2, 1), nil},
		"to a late peer":   {all(2, 1).SignOldest(Data, alice), all(1), nil},
		"retired key":      {all(1).Sign(Data, alice), all(2), ErrBadToken},
		"key not yet here": {all(2, 1).Sign(Data, alice), all(1), ErrNewerKey},
		"other audience":   {all(1).Sign(Store, alice), all(1), ErrBadToken},
		"no such key":      {all(1).Sign(Data, alice), ring(api.Role_ROLE_RELAY, 1), ErrBadToken},
		"empty":            {"", all(1), ErrBadToken},
		"expired":          {all(1).Sign(Data, &api.Claims{ExpiresMs: time.Now().UnixMilli() - 1}), all(1), ErrExpired},
	} {
		claims, err := c.checker.Verify(Data, c.token)
		if !errors.Is(err, c.want) || err == nil && claims.Name != "alice" {
			t.Errorf("%s: got %v, %v; want error %v", name, claims, err, c.want)
		}
	}
}

func TestAlteredTokenIsRefused(t *testing.T) {
	keys := ring(api.Role_ROLE_MATCHMAKER, 1)
	token := keys.Sign(Control, &api.Claims{Role: api.Role_ROLE_USER, Name: "alice"})
	for i := range len(token) - 1 { // the last character has unused bits
		altered := []byte(token)
		altered[i] ^= 1
		for _, bad := range []string{string(altered), token[:i]} {
			if _, err := keys.Verify(Control, bad); err == nil {
				t.Errorf("accepted %s in place of %s", bad, token)
			}
		}
	}
}

func TestCheckStored(t *testing.T) {
	keys := ring(api.Role_ROLE_MATCHMAKER, 1)
	stored := &api.Stored{Object: "task/1/2/3/", ManifestHash: []byte("h"), Size: 5}
	a, b := keys.Receipt("a", stored), keys.Receipt("b", stored)
	otherContent := keys.Receipt("b", &api.Stored{Object: stored.Object, ManifestHash: []byte("x"), Size: 5})
	notAReceipt := keys.Sign(Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Name: "b", StoredDigest: stored.Digest()})
	for name, receipts := range map[string][]string{"one": {a}, "one twice": {a, a}, "other content": {a, otherContent}, "capability": {a, notAReceipt}} {
		stored.Receipts = receipts
		if keys.CheckStored(stored, stored.Object) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	stored.Receipts = []string{a, b}
	if err := keys.CheckStored(stored, stored.Object); err != nil {
		t.Error(err)
	}
	if keys.CheckStored(stored, "task/1/2/4/") == nil {
		t.Error("accepted another attempt's object")
	}
}

func TestInvitationAsPeopleSaveIt(t *testing.T) {
	text, err := FormatInvitation(&api.Invitation{Matchmakers: []string{"a:1"}, Token: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(path, []byte("\ufeff "+text[:15]+"\r\n"+text[15:]+"\r\n\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, given := range []string{text, "@" + path} {
		if inv, err := ReadInvitation(given); err != nil || inv.Token != "secret" || !slices.Equal(inv.Matchmakers, []string{"a:1"}) {
			t.Errorf("%s: got %v, %v", given, inv, err)
		}
	}
	if _, err := ReadInvitation(text[:len(text)-4]); err == nil {
		t.Error("accepted a cut token")
	}
}

func TestCacheCannotPassAsMatchmaker(t *testing.T) {
	ca, err := NewCA()
	if err != nil {
		t.Fatal(err)
	}
	_, public, err := NewKey()
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"matchmaker.tess", "central.example", "192.0.2.1"} {
		der, err := ca.Issue(api.Role_ROLE_CACHE, "c", host, public)
		if err != nil {
			t.Fatal(err)
		}
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		if cert.VerifyHostname(host) == nil || cert.VerifyHostname("cache.tess") != nil {
			t.Errorf("a cache advertising %s got a certificate for %v %v", host, cert.DNSNames, cert.IPAddresses)
		}
	}
}
