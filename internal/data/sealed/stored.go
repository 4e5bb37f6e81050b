package sealed

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.org/tess/internal/data/content"
)

// Stored checks what a disk gives for one file. Releases up to 0.8 stored records sealed, under a key for the file
// that derives from a secret on that disk. Those stay where they are, among plain ones, and are made plain as they are read.
type Stored struct {
	File   content.File
	Secret []byte // nil unless such a release has used the disk

	sealer *sealer
	check  uint32 // stands for its key in checksums
}

func (s *Stored) key() key {
	mac := hmac.New(sha256.New, s.Secret)
	mac.Write(binary.BigEndian.AppendUint64(s.File.Hash[:], uint64(s.File.Size)))
	return key(mac.Sum(nil))
}

// CopyHash stands for the file's hash on a disk that has copies of its records, which are of no use without this secret.
func (s *Stored) CopyHash() content.Hash {
	key := s.key()
	return sha256.Sum256(append([]byte("copy"), key[:]...))
}

// sealedIntact reports whether a sealed record is as it was written.
func (s *Stored) sealedIntact(number int64, record []byte) bool {
	if s.sealer == nil {
		key := s.key()
		sum := sha256.Sum256(key[:])
		s.sealer, s.check = key.sealer(s.File.Size), binary.LittleEndian.Uint32(sum[:])
	}
	return intact(s.check, number, record)
}

// Intact takes the records of blocks [first, end) as they were read, and returns in their place
// those before the first that is cut short, or is not as it was written for this file and block.
func (s *Stored) Intact(first, end int64, read []byte) Records {
	good := Records{first, first, read[:0]}
	for at, record := range (Records{first, end, read}).each(s.File.Size) {
		if record[0] == plainTag && intact(fileCheck(s.File), at, record) {
			good.End, good.Bytes = at+1, read[:len(good.Bytes)+len(record)]
			continue
		}
		if record[0] != sealedTag || !s.sealedIntact(at, record) {
			break
		}
		b, err := s.sealer.open(record[1:], record, at)
		if err != nil {
			break
		}
		good.Add(s.File, b)
	}
	return good
}

// IntactWide is Intact for the wide records that cover those blocks. They have been read into the start of a Buffer.
func (s *Stored) IntactWide(first, end int64, read []byte) Records {
	good, rest := Records{first, first, read[:0]}, slices.Clone(read)
	for good.End < end {
		n := WideRecordLen(s.File.Size, good.End-good.End%content.WideBlocks)
		if n > len(rest) || !s.sealedIntact(good.End/content.WideBlocks, rest[:n]) {
			break
		}
		w, err := s.sealer.openWide(rest[:n], good.End)
		if err != nil {
			break
		}
		for b := range w.Blocks(s.File.Size, good.End, end) {
			good.Add(s.File, b)
		}
		rest = rest[n:]
	}
	return good
}
