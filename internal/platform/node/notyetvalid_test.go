package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func TestACertificateFromAClockThatWasFarAheadIsRenewed(t *testing.T) {
	ca, err := auth.NewCA()
	_, public, keyErr := auth.NewKey()
	if err := errors.Join(err, keyErr); err != nil {
		t.Fatal(err)
	}
	grant := &api.Grant{Keys: []*api.Key{{Id: 1}}, Directory: &api.Directory{KeyIds: []uint32{1}}}
	ahead := time.Now().AddDate(0, 0, 400)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(ahead))
		grant.Certificate, err = ca.Issue(api.Role_ROLE_MATCHMAKER, "member", "127.0.0.1", public)
	})
	leaf, parseErr := x509.ParseCertificate(grant.GetCertificate())
	if err := errors.Join(err, parseErr); err != nil {
		t.Fatal(err)
	}
	held := &credentials{identity: &api.Identity{Grant: grant}, certificate: tls.Certificate{Leaf: leaf}}
	if !held.stale() {
		t.Errorf("it is kept, though it is valid only from %v", leaf.NotBefore)
	}
}
