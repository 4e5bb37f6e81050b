package scenario

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"strings"
)

const (
	// ChunkBytes is the unit in which a file's content is defined.
	ChunkBytes = 65536
	// Steps is the number of parts in which a job works.
	Steps = 16
	// QuickSeed begins a content seed whose bytes are AES-CTR's, which are made about ten times as fast as SHAKE256's.
	QuickSeed = "aes:"
)

// Content returns length bytes of the file from offset.
func (f *File) Content(offset, length int64) []byte {
	if strings.HasPrefix(string(f.ContentSeed), QuickSeed) {
		skip := offset % aes.BlockSize
		b := make([]byte, skip+length)
		key := sha256.Sum256([]byte(f.ContentSeed))
		block, _ := aes.NewCipher(key[:]) // which takes any 32 bytes
		cipher.NewCTR(block, binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize))).XORKeyStream(b, b)
		return b[skip:]
	}
	skip := offset % ChunkBytes
	b := make([]byte, skip+length)
	for at, i := int64(0), offset/ChunkBytes; at < int64(len(b)); at, i = at+ChunkBytes, i+1 {
		shake := sha3.NewSHAKE256()
		_, _ = fmt.Fprintf(shake, "%s:%d", f.ContentSeed, i)
		_, _ = shake.Read(b[at:min(at+ChunkBytes, int64(len(b)))])
	}
	return b[skip:]
}

// Answer is the final hash of the named job over its data. The hash starts as
// the job's name and is a raw digest from then on.
func Answer(job Label, data []byte) []byte {
	h, n := []byte(job), len(data)/Steps
	for i := range Steps {
		sum := sha256.New()
		sum.Write(h)
		sum.Write(data[i*n : (i+1)*n])
		h = sum.Sum(nil)
	}
	return h
}
