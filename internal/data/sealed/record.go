// Package sealed is how blocks lie on a cache's disk and travel to its readers.
//
// TLS would encrypt a block again for every reader. Here it is encrypted once, as it is
// stored, under a key that belongs to its file. A reader opens a TLS connection and sends its
// requests through that. The replies come back beside TLS, on the same socket: short
// messages, the file's key among them, sealed under a key that the TLS session exports, and
// then the records as they lie on disk. The reader decrypts each and proves it against the
// file's hash. An onlooker learns sizes, and that two readers were sent the same block.
package sealed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"example.org/tess/internal/data/content"
)

// A record is recordTag, the AES-GCM encryption of a block's proof and data, and a CRC-32C
// by which the cache checks it without decrypting.
const (
	recordTag   = 'B'
	keyLen      = 16
	nonceLen    = 12
	macLen      = 16
	checksumLen = 4
	overhead    = 1 + macLen + checksumLen

	// MaxRecordLen is the length of the longest record.
	MaxRecordLen = overhead + content.MaxProofLen + content.BlockSize
)

// RecordLen is the length of the record of a block in a file of the given size.
func RecordLen(size, block int64) int {
	return overhead + content.ProofLen(size) + content.BlockLen(size, block)
}

// Key seals the blocks of one file. A block's number is its nonce, which is safe because a
// key is bound to the file's hash: a block that is sealed twice is the same both times.
type Key [keyLen]byte

// FileKey derives a file's key from a cache's secret.
func FileKey(secret []byte, f content.File) Key {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64(f.Hash[:], uint64(f.Size)))
	return Key(mac.Sum(nil))
}

// Intact reports whether record is as it was written for this file and block.
func (k Key) Intact(record []byte, block int64) bool {
	body := record[:len(record)-checksumLen]
	return binary.LittleEndian.Uint32(record[len(body):]) == checksum(k.check(), block, body)
}

// check stands for the key in checksums, which are public.
func (k Key) check() uint32 {
	sum := sha256.Sum256(k[:])
	return binary.LittleEndian.Uint32(sum[:])
}

// checksum starts from the file and the block's number, so a whole record in the wrong place fails too.
func checksum(file uint32, block int64, body []byte) uint32 {
	return crc32.Update(file^uint32(block), crc32.MakeTable(crc32.Castagnoli), body)
}

// Cipher makes and opens the records of one file.
type Cipher struct {
	key  Key
	aead cipher.AEAD
}

// Cipher prepares the key for use.
func (k Key) Cipher() Cipher { return Cipher{k, newAEAD(k[:])} }

func newAEAD(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // every key has keyLen bytes
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}

func nonce(n uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, nonceLen-8, nonceLen), n)
}

// Seal writes the record of a verified block to the start of buf, which should have room for it.
func (c Cipher) Seal(buf []byte, b content.Block) []byte {
	buf = append(append(append(buf[:0], recordTag), b.Proof...), b.Data...)
	buf = c.aead.Seal(buf[:1], nonce(uint64(b.Index)), buf[1:], nil)
	return binary.LittleEndian.AppendUint32(buf, checksum(c.key.check(), b.Index, buf))
}

// Open decrypts a record in place, and verifies its block.
func (c Cipher) Open(record []byte, f content.File, block int64) (content.Block, error) {
	plain, err := c.aead.Open(record[1:1], nonce(uint64(block)), record[1:len(record)-checksumLen], nil)
	if err != nil {
		return content.Block{}, fmt.Errorf("block %d: %w: %w", block, err, content.ErrCorrupt)
	}
	proofLen := content.ProofLen(f.Size)
	b := content.Block{Index: block, Proof: plain[:proofLen], Data: plain[proofLen:]}
	return b, f.Verify(b)
}
