package dial

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// steadyClock returns a clock that is set from the machine's now, and follows none of its later jumps.
func steadyClock() func() time.Time {
	set := time.Now()
	return func() time.Time { return set.Round(0).Add(time.Since(set)) }
}

// TLS is the client configuration for servers of a role. A certificate must be valid by the machine's clock or by the
// steady one, so that neither a jump nor the correction of a wrong clock cuts a running job off from its saves.
func (d *Dialer) TLS(role api.Role) *tls.Config {
	name := auth.ServerName(role)
	return &tls.Config{
		ServerName: name, MinVersion: tls.VersionTLS13, GetClientCertificate: d.own,
		InsecureSkipVerify: true, // only because Go's own check takes a single clock
		VerifyConnection:   func(s tls.ConnectionState) error { return d.verify(name, s.PeerCertificates) },
	}
}

// Show has a server's connections carry its certificate. Call it before making any.
func (d *Dialer) Show(own func(*tls.CertificateRequestInfo) (*tls.Certificate, error)) { d.own = own }

// verify checks a server's chain, which a handshake never leaves empty. The authority signs servers' certificates directly.
func (d *Dialer) verify(name string, chain []*x509.Certificate) (err error) {
	for _, now := range d.clocks {
		if _, err = chain[0].Verify(x509.VerifyOptions{DNSName: name, Roots: d.roots, CurrentTime: now()}); err == nil {
			return nil
		}
	}
	return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
}
