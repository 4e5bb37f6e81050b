// Package sealed is how blocks lie on a cache's disk and travel to its readers.
//
// A block is stored under a key that belongs to its file, and never leaves the cache. A reader
// opens a TLS connection and sends its requests through that. The replies come back beside TLS,
// on the same socket: short messages, the reply's own key among them, sealed under a key that
// the TLS session exports, and then the records under the reply's key. The reader decrypts each
// and proves it against the file's hash. An onlooker learns only sizes.
package sealed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"example.org/tess/internal/data/content"
)

// A record is recordTag, the AES-GCM encryption of a block's data and the fresh part of its proof, that of the rest of its proof,
// and a CRC-32C by which the cache checks it without decrypting. A reader that has just had the block before is sent only the
// record's head, which ends with the first encryption.
const (
	recordTag   = 'b'
	keyLen      = 16
	nonceLen    = 12
	macLen      = 16
	checksumLen = 4
	overhead    = 1 + 2*macLen + checksumLen

	// MaxRecordLen is the length of the longest record.
	MaxRecordLen = overhead + content.MaxProofLen + content.BlockSize
)

// Buffer has room for the records of content.BatchBlocks blocks, wide or not.
type Buffer [content.BatchBlocks * MaxRecordLen]byte

// Records are those of blocks [First, End) of a file, as they lie on disk.
type Records struct {
	First, End int64
	Bytes      []byte
	// Wide says that they are the records of the wide blocks that cover those.
	Wide bool
}

// RecordLen is the length of the record of a block in a file of the given size.
func RecordLen(size, block int64) int {
	return overhead + content.ProofLen(size) + content.BlockLen(size, block)
}

func headLen(size, block int64) int {
	return 1 + content.BlockLen(size, block) + content.FreshProofLen(size, block) + macLen
}

// each yields every whole record, with the number of its first block.
func (r Records) each(size int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		step, length := int64(1), RecordLen
		if r.Wide {
			step, length = content.WideBlocks, WideRecordLen
		}
		for at, rest := r.First/step*step, r.Bytes; at < r.End; at += step {
			n := length(size, at)
			if n > len(rest) || !yield(at, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Key seals the blocks of one file. A block's number makes its nonces, which is safe because a
// key is bound to the file's hash: a block that is sealed twice is the same both times.
type Key [keyLen]byte

// FileKey derives a file's key from a cache's secret.
func FileKey(secret []byte, f content.File) Key {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64(f.Hash[:], uint64(f.Size)))
	return Key(mac.Sum(nil))
}

// Intact returns the records before the first that is cut short, or is not as it was written for this file and block.
func (k Key) Intact(size int64, r Records) Records {
	good, file := Records{r.First, r.First, r.Bytes[:0], r.Wide}, k.check()
	for at, record := range r.each(size) {
		number, end, body := at, at+1, record[:len(record)-checksumLen]
		if r.Wide {
			number, end = at/content.WideBlocks, min(at+content.WideBlocks, r.End)
		}
		if binary.LittleEndian.Uint32(record[len(body):]) != checksum(file, number, body) {
			break
		}
		good.End, good.Bytes = end, r.Bytes[:len(good.Bytes)+len(record)]
	}
	return good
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

// Cipher makes and opens the records of one file. It may be used by one goroutine at a time.
type Cipher struct {
	check    uint32
	aead     cipher.AEAD
	nonce    nonce
	verifier content.Verifier
	proof    [content.MaxProofLen]byte // of the block that was opened last
}

// Cipher prepares the key for use on its file.
func (k Key) Cipher(f content.File) *Cipher {
	return &Cipher{check: k.check(), aead: newAEAD(k[:]), verifier: content.Verifier{File: f}}
}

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

// Seal appends the record of a verified block to buf.
func (c *Cipher) Seal(buf []byte, b content.Block) []byte {
	start, fresh := len(buf), content.FreshProofLen(c.verifier.Size, b.Index)
	buf = append(append(append(buf, recordTag), b.Data...), b.Proof[:fresh]...)
	buf = c.aead.Seal(buf[:start+1], c.nonce.set(ofHead, uint64(b.Index)), buf[start+1:], nil)
	buf = c.aead.Seal(buf, c.nonce.set(ofRest, uint64(b.Index)), b.Proof[fresh:], nil)
	return binary.LittleEndian.AppendUint32(buf, checksum(c.check, b.Index, buf[start:]))
}

// open decrypts a record into the start of out, which may be record[1:], and verifies its block. Its head will do if the block before was opened last.
func (c *Cipher) open(out, record []byte, block int64) (content.Block, error) {
	size := c.verifier.Size
	head, length := headLen(size, block), content.BlockLen(size, block)
	plain, err := c.aead.Open(out[:0], c.nonce.set(ofHead, uint64(block)), record[1:head], nil)
	if err == nil {
		if fresh := copy(c.proof[:], plain[length:]); len(record) > head {
			_, err = c.aead.Open(c.proof[:fresh], c.nonce.set(ofRest, uint64(block)), record[head:len(record)-checksumLen], nil)
		}
	}
	if err != nil {
		return content.Block{}, fmt.Errorf("block %d: %w: %w", block, err, content.ErrCorrupt)
	}
	b := content.Block{Index: block, Proof: c.proof[:content.ProofLen(size)], Data: plain[:length]}
	return b, c.verifier.Verify(b)
}

// Open decrypts records in place, and calls use with each of their blocks once it is verified.
func (c *Cipher) Open(r Records, use func(content.Block) error) (err error) {
	for at, record := range r.each(c.verifier.Size) {
		var b content.Block
		if r.Wide {
			err = c.openWide(record, max(at, r.First), r.End, use)
		} else if b, err = c.open(record[1:], record, at); err == nil {
			err = use(b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
