package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"fmt"
)

const passText = "tess: may read the sealed tail of the log"

// Pass returns what lets its bearer read the log's tail from the stores. It outlasts every key, as a backup must.
func (ca CA) Pass() (string, error) {
	key, err := x509.ParsePKCS8PrivateKey(ca.Key)
	if err != nil {
		return "", fmt.Errorf("read the authority's key: %w", err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return "", fmt.Errorf("the authority's key is a %T, which cannot sign", key)
	}
	signature, err := crypto.SignMessage(signer, rand.Reader, []byte(passText), crypto.SHA256)
	return base64.RawURLEncoding.EncodeToString(signature), err
}

// CheckPass needs only the authority's certificate.
func (ca CA) CheckPass(pass string) error {
	root, err := x509.ParseCertificate(ca.Certificate)
	if err != nil {
		return err
	}
	signature, err := base64.RawURLEncoding.DecodeString(pass)
	if err != nil || root.CheckSignature(x509.ECDSAWithSHA256, []byte(passText), signature) != nil {
		return ErrBadToken
	}
	return nil
}
