package packs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

// A pack is a run of records. A record is a header and then a parcel:
//
//	magic (7) | version (1) | key length (2) | parcel size (8) | manifest hash (32) | key | CRC-32 (4)
//
// The CRC also covers the record's offset in its pack, so that a pack stored
// inside an object is not mistaken for records when a scan hunts past damage.
const (
	magic         = "tessobj"
	recordVersion = 1
	fixedHeader   = len(magic) + 1 + 2 + 8 + 32
)

var errNoRecord = errors.New("no record starts here")

func headerSize(key string) int64 { return int64(fixedHeader + len(key) + crc32.Size) }

func headerSum(header []byte, offset int64) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(offset)))
}

func appendHeader(b []byte, o Object, offset int64) []byte {
	start := len(b)
	b = append(append(b, magic...), recordVersion)
	b = binary.BigEndian.AppendUint16(b, uint16(len(o.Key)))
	b = binary.BigEndian.AppendUint64(b, uint64(o.Size))
	b = append(append(b, o.Hash[:]...), o.Key...)
	return binary.BigEndian.AppendUint32(b, headerSum(b[start:], offset))
}

// A notingReader remembers that a read failed, which a scan otherwise takes for damage or for the end.
type notingReader struct {
	file   *os.File
	failed bool
}

func (r *notingReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	r.failed = r.failed || err != nil && !errors.Is(err, io.EOF)
	return n, err
}

func readHeader(pack *notingReader, offset int64) (Object, error) {
	b := make([]byte, fixedHeader+MaxKey+crc32.Size)
	n, _ := pack.ReadAt(b, offset) // a short or failed read is damage like any other
	if n < fixedHeader || !bytes.HasPrefix(b, []byte(magic)) {
		return Object{}, errNoRecord
	}
	fields := b[len(magic)+1:]
	end := fixedHeader + int(binary.BigEndian.Uint16(fields))
	if end+crc32.Size > n || binary.BigEndian.Uint32(b[end:]) != headerSum(b[:end], offset) {
		return Object{}, errNoRecord
	}
	if v := b[len(magic)]; v != recordVersion {
		return Object{}, fmt.Errorf("%s has format version %d and this tess reads version %d: upgrade tess", pack.file.Name(), v, recordVersion)
	}
	o := Object{ID: ID{Key: string(b[fixedHeader:end])}, Size: int64(binary.BigEndian.Uint64(fields[2:]))}
	copy(o.Hash[:], fields[10:])
	return o, nil
}

// scan calls found for each record of a pack, stepping over damaged stretches.
func scan(pack *notingReader, id uint64, found func(Object) error) error {
	for offset, more := int64(0), true; more; {
		o, err := readHeader(pack, offset)
		if errors.Is(err, errNoRecord) {
			offset, more = findMagic(pack, offset+1)
			continue
		}
		if err != nil {
			return err
		}
		o.pack, o.offset = id, offset+headerSize(o.Key)
		if err := found(o); err != nil {
			return err
		}
		offset = o.offset + o.Size
	}
	return nil
}

func findMagic(pack io.ReaderAt, offset int64) (int64, bool) {
	buf := make([]byte, 64<<10)
	for {
		n, err := pack.ReadAt(buf, offset)
		if i := bytes.Index(buf[:n], []byte(magic)); i >= 0 {
			return offset + int64(i), true
		}
		if err != nil {
			return 0, false
		}
		offset += int64(n - len(magic))
	}
}
