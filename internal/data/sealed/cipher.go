package sealed

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"example.org/tess/internal/data/content"
)

const (
	keyLen   = 16
	nonceLen = 12
)

// A key seals the records of one reply, in which a block's number makes its nonces.
type key [keyLen]byte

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

// A nonce is what is encrypted, and its number.
type nonce [nonceLen]byte

const (
	ofWide = iota
	ofHead
	ofRest
	ofMessage = 0 // under a key of their own
)

func (n *nonce) set(of byte, number uint64) []byte {
	n[0] = of
	binary.BigEndian.PutUint64(n[nonceLen-8:], number)
	return n[:]
}

// A sealer seals or opens the records of one file under one key. It may be used by one goroutine at a time.
type sealer struct {
	aead  cipher.AEAD
	nonce nonce
	size  int64
	proof [content.MaxProofLen]byte // of the block that was opened last
}

func (k key) sealer(size int64) *sealer { return &sealer{aead: newAEAD(k[:]), size: size} }

// seal encrypts a plain record in place, or only its head, and returns what is to be sent.
func (s *sealer) seal(record []byte, block int64, onlyHead bool) []byte {
	head, end := headLen(s.size, block), len(record)-checksumLen
	record[0] = sealedTag
	s.aead.Seal(record[1:1], s.nonce.set(ofHead, uint64(block)), record[1:head-macLen], nil)
	if onlyHead {
		return record[:head]
	}
	s.aead.Seal(record[head:head], s.nonce.set(ofRest, uint64(block)), record[head:end-macLen], nil)
	clear(record[end:]) // it would tell an onlooker about the block
	return record
}

// open decrypts a record into the start of out, which may be record[1:]. Its head will do if the block before was opened last.
func (s *sealer) open(out, record []byte, block int64) (content.Block, error) {
	head, length := headLen(s.size, block), content.BlockLen(s.size, block)
	plain, err := s.aead.Open(out[:0], s.nonce.set(ofHead, uint64(block)), record[1:head], nil)
	if err == nil {
		if fresh := copy(s.proof[:], plain[length:]); len(record) > head {
			_, err = s.aead.Open(s.proof[:fresh], s.nonce.set(ofRest, uint64(block)), record[head:len(record)-checksumLen], nil)
		}
	}
	if err != nil {
		return content.Block{}, fmt.Errorf("block %d: %w: %w", block, err, content.ErrCorrupt)
	}
	return content.Block{Index: block, Proof: s.proof[:content.ProofLen(s.size)], Data: plain[:length]}, nil
}

// Release 0.6 sealed wide blocks: wideTag, the encryption of proof and data, and the checksum. A cache of release 0.8 sends those that it has stored.
const wideTag = 'B'

// WideRecordLen is the length of the record of the wide block that starts at block.
func WideRecordLen(size, block int64) int {
	return 1 + content.WideProofLen(size) + content.WideLen(size, block) + macLen + checksumLen
}

// openWide decrypts in place the wide record that has a block.
func (s *sealer) openWide(record []byte, block int64) (content.Wide, error) {
	number := block / content.WideBlocks
	plain, err := s.aead.Open(record[1:1], s.nonce.set(ofWide, uint64(number)), record[1:len(record)-checksumLen], nil)
	if err != nil {
		return content.Wide{}, fmt.Errorf("block %d: %w: %w", block, err, content.ErrCorrupt)
	}
	proofLen := content.WideProofLen(s.size)
	return content.Wide{Index: number * content.WideBlocks, Proof: plain[:proofLen], Data: plain[proofLen:]}, nil
}
