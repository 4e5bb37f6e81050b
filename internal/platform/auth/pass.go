package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
)

// The stores' copy of the log has every later key, and any backup opens it, since a restore must. So the stores give it only for a pass,
// which the authority signs. Once an admin has shut out the earlier backups, the pass must also be signed with a secret that they lack.

const passText = "tess: may read the sealed tail of the log"

// ErrShutOut means that a pass is from a backup which an admin has shut out.
var ErrShutOut = errors.New("this backup has been shut out with `tess admin key retire --backups`: use a later one")

func passKey(master []byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(mac(master, []byte("pass")))
}

// Gate returns what tells the passes that a master secret has signed.
func Gate(master []byte) []byte { return passKey(master).Public().(ed25519.PublicKey) }

// Pass returns what lets its bearer read the log's tail from stores that have no gate, or that of one of the secrets.
func (ca CA) Pass(masters ...[]byte) (string, error) {
	pass, err := ca.signText(passText)
	for _, master := range masters {
		pass += "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(passKey(master), []byte(passText)))
	}
	return pass, err
}

// CheckPass needs only the authority's certificate, and its gate if there is one.
func (ca CA) CheckPass(pass string) error {
	signatures := strings.Split(pass, ".")
	if err := ca.checkText(passText, signatures[0]); err != nil || len(ca.Gate) == 0 {
		return err
	}
	if !slices.ContainsFunc(signatures[1:], func(text string) bool {
		signature, _ := base64.RawURLEncoding.DecodeString(text) // or it does not verify
		return ed25519.Verify(ca.Gate, []byte(passText), signature)
	}) {
		return ErrShutOut
	}
	return nil
}
