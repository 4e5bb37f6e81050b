package auth

import (
	"crypto/x509"
	"time"
)

// Founded returns a time before which the grid with this authority cannot have run. It is a year
// before the grid was made, so that it is past even if the clock of that day was ahead.
func Founded(ca []byte) (time.Time, error) {
	certificate, err := x509.ParseCertificate(ca)
	if err != nil {
		return time.Time{}, err
	}
	return certificate.NotBefore, nil
}
