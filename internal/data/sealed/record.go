// Package sealed is how blocks lie on a cache's disk and travel to its readers.
//
// A block is stored in the clear, in a record that has room for its encryption, so serving it takes one checksum and one pass of AES, in place.
// A reader opens a TLS connection and sends its requests through that. The replies come back beside TLS,
// on the same socket: short messages, the reply's own key among them, sealed under a key that
// the TLS session exports, and then the records under the reply's key. The reader decrypts each
// and proves it against the file's hash. An onlooker learns only sizes.
package sealed

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"example.org/tess/internal/data/content"
)

// A record is a tag, a block's data and the fresh part of its proof, room for a MAC, the rest of its proof, room for another, and a CRC-32C.
// In one that is sealed, AES-GCM has encrypted those two parts. A reader that has just had the block before is sent only the
// record's head, which ends with the first MAC.
const (
	plainTag    = 'p'
	sealedTag   = 'b'
	macLen      = 16
	checksumLen = 4
	overhead    = 1 + 2*macLen + checksumLen

	// MaxRecordLen is the length of the longest record.
	MaxRecordLen = overhead + content.MaxProofLen + content.BlockSize
)

// Buffer has room for the records of content.BatchBlocks blocks.
type Buffer [content.BatchBlocks * MaxRecordLen]byte

// Records are the plain records of blocks [First, End) of a file.
type Records struct {
	First, End int64
	Bytes      []byte
}

// RecordLen is the length of the record of a block in a file of the given size.
func RecordLen(size, block int64) int {
	return overhead + content.ProofLen(size) + content.BlockLen(size, block)
}

func headLen(size, block int64) int {
	return 1 + content.BlockLen(size, block) + content.FreshProofLen(size, block) + macLen
}

// Add appends the record of the next block, which has been verified against f.
func (r *Records) Add(f content.File, b content.Block) {
	var room [macLen]byte
	start, fresh := len(r.Bytes), content.FreshProofLen(f.Size, b.Index)
	buf := append(append(append(r.Bytes, plainTag), b.Data...), b.Proof[:fresh]...)
	buf = append(append(append(buf, room[:]...), b.Proof[fresh:]...), room[:]...)
	r.End, r.Bytes = b.Index+1, binary.LittleEndian.AppendUint32(buf, checksum(fileCheck(f), b.Index, buf[start:]))
}

// each yields every whole record, with its block's number.
func (r Records) each(size int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for at, rest := r.First, r.Bytes; at < r.End; at++ {
			n := RecordLen(size, at)
			if n > len(rest) || !yield(at, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Blocks calls use with each block once v has verified it. Its proof is reused afterwards.
func (r Records) Blocks(v *content.Verifier, use func(content.Block) error) error {
	var proof [content.MaxProofLen]byte
	for at, record := range r.each(v.Size) {
		head, end := headLen(v.Size, at), 1+content.BlockLen(v.Size, at)
		b := content.Block{Index: at, Data: record[1:end], Proof: append(append(proof[:0], record[end:head-macLen]...), record[head:len(record)-macLen-checksumLen]...)}
		if err := v.Verify(b); err != nil {
			return err
		}
		if err := use(b); err != nil {
			return err
		}
	}
	return nil
}

// fileCheck stands for a file in its plain records' checksums.
func fileCheck(f content.File) uint32 { return binary.LittleEndian.Uint32(f.Hash[:]) ^ uint32(f.Size) }

// checksum starts from the file and the block's number, so a whole record in the wrong place fails too.
func checksum(file uint32, block int64, body []byte) uint32 {
	return crc32.Update(file^uint32(block), crc32.MakeTable(crc32.Castagnoli), body)
}

func intact(file uint32, block int64, record []byte) bool {
	body := record[:len(record)-checksumLen]
	return binary.LittleEndian.Uint32(record[len(body):]) == checksum(file, block, body)
}
