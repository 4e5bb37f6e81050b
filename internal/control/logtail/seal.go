package logtail

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.org/tess/api"
)

// A sealer hides the log, which has every secret of the grid, from the stores and their disks. It is the authority's key, since
// every backup has that. Each message gets a key of its own, so there is no count of messages past which nonces would meet.
type sealer []byte

const saltSize = 24

var errUnsealed = errors.New("it is not what this grid's matchmakers sent")

// cipher binds a message to its place: an entry's point, or a state's and the number of the piece, from 1.
func (s sealer) cipher(salt []byte, at *api.TailPoint, piece int) (aead cipher.AEAD, nonce []byte) {
	// None of these can fail with such sizes.
	key, _ := hkdf.Key(sha256.New, s, salt, fmt.Sprintf("tess tail 1 %d %d %d %d %d", at.Epoch, at.Group, at.Term, at.Index, piece), 32)
	block, _ := aes.NewCipher(key)
	aead, _ = cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func (s sealer) seal(plain []byte, at *api.TailPoint, piece int) []byte {
	salt := make([]byte, saltSize, saltSize+len(plain)+aes.BlockSize)
	rand.Read(salt)
	aead, nonce := s.cipher(salt, at, piece)
	return aead.Seal(salt, nonce, plain, nil)
}

func (s sealer) open(sealed []byte, at *api.TailPoint, piece int) ([]byte, error) {
	if len(sealed) < saltSize {
		return nil, errUnsealed
	}
	aead, nonce := s.cipher(sealed[:saltSize], at, piece)
	plain, err := aead.Open(nil, nonce, sealed[saltSize:], nil)
	if err != nil {
		return nil, errUnsealed
	}
	return plain, nil
}
