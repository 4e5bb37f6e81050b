package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"
)

const addressText = "tess: a matchmaker is at "

// AddressPass returns the authority's word that a matchmaker is at an address. It outlasts every key, as a backup must.
func (ca CA) AddressPass(address string) (string, error) { return ca.signText(addressText + address) }

// CheckAddressPass needs only the authority's certificate and gate.
func (ca CA) CheckAddressPass(address, pass string) error {
	return ca.checkText(addressText+address, pass)
}

const seenText = "tess: may ask what a server has seen of the grid's history"

// SeenPass returns what lets its bearer ask that. It is shown to every server, so it opens nothing else.
func (ca CA) SeenPass() (string, error) { return ca.signText(seenText) }

// CheckSeenPass needs only the authority's certificate and gate.
func (ca CA) CheckSeenPass(pass string) error { return ca.checkText(seenText, pass) }

func (ca CA) signText(text string) (string, error) {
	key, err := x509.ParsePKCS8PrivateKey(ca.Key)
	if err != nil {
		return "", fmt.Errorf("read the authority's key: %w", err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return "", fmt.Errorf("the authority's key is a %T, which cannot sign", key)
	}
	signature, err := crypto.SignMessage(signer, rand.Reader, []byte(text), crypto.SHA256)
	return base64.RawURLEncoding.EncodeToString(signature) + ca.countersign(text), err
}

func (ca CA) checkText(text, pass string) error {
	root, err := x509.ParseCertificate(ca.Certificate)
	if err != nil {
		return err
	}
	signatures := strings.Split(pass, ".")
	signature, err := base64.RawURLEncoding.DecodeString(signatures[0])
	if err != nil || root.CheckSignature(x509.ECDSAWithSHA256, []byte(text), signature) != nil {
		return ErrBadToken
	}
	return ca.checkGate(text, signatures[1:])
}
