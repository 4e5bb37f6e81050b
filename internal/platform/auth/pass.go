package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
)

// A pass is the authority's signature of some text. It outlasts every key, since a restore may have none that the servers know.
// A backup's thief could therefore read the stores' copy of the log, which has every later key, or call servers to a false leader.
// Once an admin has shut out the earlier backups, a pass must also be signed with a secret that they lack. Its public half is the gate.

const passText = "tess: may read the sealed tail of the log"

// Pass returns what lets its bearer read the log's tail from the stores.
func (ca CA) Pass() (string, error) { return ca.signText(passText) }

// CheckPass needs only the authority's certificate and gate.
func (ca CA) CheckPass(pass string) error { return ca.checkText(passText, pass) }

// ErrShutOut means that a pass is from a backup which an admin has shut out.
var ErrShutOut = errors.New("this backup has been shut out with `tess admin key retire --backups`: use a later one")

func gateKey(master []byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(mac(master, []byte("gate")))
}

// Gate returns what tells the passes that a master secret has signed.
func Gate(master []byte) []byte { return gateKey(master).Public().(ed25519.PublicKey) }

// countersign signs with each of the masters, since a backup cannot know which will be the gate's.
func (ca CA) countersign(text string) (signatures string) {
	for _, master := range ca.Masters {
		signatures += "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(gateKey(master), []byte(text)))
	}
	return signatures
}

func (ca CA) checkGate(text string, signatures []string) error {
	if len(ca.Gate) > 0 && !slices.ContainsFunc(signatures, func(encoded string) bool {
		signature, _ := base64.RawURLEncoding.DecodeString(encoded) // or it does not verify
		return ed25519.Verify(ca.Gate, []byte(text), signature)
	}) {
		return ErrShutOut
	}
	return nil
}
