package auth

import (
	"crypto/x509"
	"time"
)

// Founded returns when the authority with this certificate, and so its grid, was made.
func Founded(ca []byte) (time.Time, error) {
	certificate, err := x509.ParseCertificate(ca)
	if err != nil {
		return time.Time{}, err
	}
	return certificate.NotBefore.Add(backdating), nil
}
