// Package sealedtest makes records as releases up to 0.8 did. It shares no code with what reads them.
package sealedtest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"example.org/tess/internal/data/content"
)

// A Key seals one file's records.
type Key [16]byte

// FileKey derives a file's key from a disk's secret.
func FileKey(secret []byte, f content.File) Key {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64(f.Hash[:], uint64(f.Size)))
	return Key(mac.Sum(nil))
}

// Record seals a block of a file of the given size.
func (k Key) Record(size int64, b content.Block) []byte {
	fresh := content.FreshProofLen(size, b.Index)
	head := k.seal([]byte{'b'}, 1, b.Index, slices.Concat(b.Data, b.Proof[:fresh]))
	return k.summed(b.Index, k.seal(head, 2, b.Index, b.Proof[fresh:]))
}

// WideRecord seals a wide block.
func (k Key) WideRecord(w content.Wide) []byte {
	number := w.Index / content.WideBlocks
	return k.summed(number, k.seal([]byte{'B'}, 0, number, slices.Concat(w.Proof, w.Data)))
}

func (k Key) seal(to []byte, kind byte, number int64, plain []byte) []byte {
	block, _ := aes.NewCipher(k[:]) // neither fails for a key of this length
	gcm, _ := cipher.NewGCM(block)
	return gcm.Seal(to, binary.BigEndian.AppendUint64([]byte{kind, 0, 0, 0}, uint64(number)), plain, nil)
}

func (k Key) summed(number int64, body []byte) []byte {
	sum := sha256.Sum256(k[:])
	return binary.LittleEndian.AppendUint32(body, crc32.Update(binary.LittleEndian.Uint32(sum[:])^uint32(number), crc32.MakeTable(crc32.Castagnoli), body))
}
