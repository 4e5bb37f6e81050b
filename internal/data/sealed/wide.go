package sealed

import (
	"encoding/binary"
	"fmt"

	"example.org/tess/internal/data/content"
)

// Release 0.6 sealed wide blocks: wideTag, the encryption of proof and data, and the checksum. A cache still serves those that it has
// stored. A reader takes either kind of record, in any mixture.
const wideTag = 'B'

// WideRecordLen is the length of the record of the wide block that starts at block.
func WideRecordLen(size, block int64) int {
	return 1 + content.WideProofLen(size) + content.WideLen(size, block) + macLen + checksumLen
}

// SealWide appends the record of a verified wide block to buf.
func (c *Cipher) SealWide(buf []byte, w content.Wide) []byte {
	start, number := len(buf), w.Index/content.WideBlocks
	buf = append(append(append(buf, wideTag), w.Proof...), w.Data...)
	buf = c.aead.Seal(buf[:start+1], c.nonce.set(ofWide, uint64(number)), buf[start+1:], nil)
	return binary.LittleEndian.AppendUint32(buf, checksum(c.check, number, buf[start:]))
}

// openWide decrypts in place the wide record that has block first, and calls use with its blocks from there up to end.
func (c *Cipher) openWide(record []byte, first, end int64, use func(content.Block) error) error {
	number := first / content.WideBlocks
	plain, err := c.aead.Open(record[1:1], c.nonce.set(ofWide, uint64(number)), record[1:len(record)-checksumLen], nil)
	if err != nil {
		return fmt.Errorf("block %d: %w: %w", first, err, content.ErrCorrupt)
	}
	proofLen := content.WideProofLen(c.verifier.Size)
	return c.verifier.Split(content.Wide{Index: number * content.WideBlocks, Proof: plain[:proofLen], Data: plain[proofLen:]}, first, end, use)
}

// sendStoredWide sends wide records as they are, except for one of which only a part is wanted.
func (r *Reply) sendStoredWide(records Records) error {
	size := r.file.Size
	if first, end := content.Widen(size, records.First, records.End); first == records.First && end == records.End {
		r.follows = false
		return r.write(nil, records.Bytes)
	}
	for at, record := range records.each(size) {
		part, err := Records{max(at, records.First), min(at+content.WideBlocks, records.End), record, true}, error(nil)
		if part.End-part.First == content.WideBlocks {
			err = r.sendStoredWide(part)
		} else {
			err = r.reseal(part, func(c *Cipher, buf []byte, b content.Block) error {
				return r.send(Records{First: b.Index, End: b.Index + 1, Bytes: c.Seal(buf, b)})
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reseal opens records, and calls send with each block and room for a new record.
func (r *Reply) reseal(records Records, send func(*Cipher, []byte, content.Block) error) error {
	buf, c := r.buffers.Get().(*Buffer), r.key.Cipher(r.file)
	defer r.buffers.Put(buf)
	return c.Open(records, func(b content.Block) error { return send(c, buf[:0], b) })
}
