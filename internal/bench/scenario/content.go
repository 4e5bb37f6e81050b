package scenario

import (
	"crypto/sha256"
	"crypto/sha3"
	"fmt"
)

const (
	// ChunkBytes is the unit in which a file's content is defined.
	ChunkBytes = 65536
	// Steps is the number of parts in which a job works.
	Steps = 16
)

// Content returns length bytes of the file from offset.
func (f *File) Content(offset, length int64) []byte {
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
