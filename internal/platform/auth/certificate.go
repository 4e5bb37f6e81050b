package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"

	"example.org/tess/api"
)

const (
	// CertificateLife is how long a server's certificate lasts. Servers renew theirs long before that.
	CertificateLife = 90 * 24 * time.Hour
	caLife          = 30 * 365 * 24 * time.Hour
	// Certificates are backdated so that a machine whose clock is behind still accepts them.
	backdating = 365 * 24 * time.Hour
)

// ServerName is the name by which a certificate proves its server's role.
func ServerName(role api.Role) string { return role.Word() + ".tess" }

// NewKey makes a private key, as PKCS #8, and its public half, as PKIX.
func NewKey() (private, public []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if private, err = x509.MarshalPKCS8PrivateKey(key); err != nil {
		return nil, nil, err
	}
	public, err = x509.MarshalPKIXPublicKey(key.Public())
	return private, public, err
}

// A CA is the grid's certificate authority.
type CA struct {
	Certificate []byte   // DER
	Key         []byte   // PKCS #8
	Gate        []byte   // Directory.backup_gate, to check passes
	Masters     [][]byte // to sign them for a gate
}

// NewCA makes an authority.
func NewCA() (CA, error) {
	private, public, err := NewKey()
	if err != nil {
		return CA{}, err
	}
	ca := CA{Key: private}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "tess grid"},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	ca.Certificate, err = ca.sign(template, template, public, caLife)
	return ca, err
}

// Issue makes a server's certificate. Only a matchmaker's also names its host and the host's aliases, for browsers and curl;
// any other server could otherwise claim a matchmaker's host as its own.
func (ca CA) Issue(role api.Role, name, host string, publicKey []byte, aliases ...string) ([]byte, error) {
	parent, err := x509.ParseCertificate(ca.Certificate)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		DNSNames:    []string{ServerName(role)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	// Loopback names nobody else's machine, so any server may have it.
	if ip := net.ParseIP(host); ip != nil && (role == api.Role_ROLE_MATCHMAKER || ip.IsLoopback()) {
		template.IPAddresses = []net.IP{ip}
	} else if role == api.Role_ROLE_MATCHMAKER {
		template.DNSNames = append(template.DNSNames, host)
	}
	for _, alias := range aliases {
		if alias != "" && role == api.Role_ROLE_MATCHMAKER {
			template.DNSNames = append(template.DNSNames, alias)
		}
	}
	return ca.sign(template, parent, publicKey, CertificateLife)
}

func (ca CA) sign(template, parent *x509.Certificate, publicKey []byte, life time.Duration) ([]byte, error) {
	public, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("read the public key: %w", err)
	}
	key, err := x509.ParsePKCS8PrivateKey(ca.Key)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(life)
	return x509.CreateCertificate(rand.Reader, template, parent, public, key)
}
