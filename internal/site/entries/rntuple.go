package entries

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"go-hep.org/x/hep/groot/rbytes"
	"go-hep.org/x/hep/groot/riofs"
)

const rntupleClass = "ROOT::RNTuple"

// anchor is what an RNTuple's key holds, in version 1 of the RNTuple Binary Format Specification.
type anchor struct {
	ByteCount                  uint32
	ClassVersion               uint16
	Epoch, Major, Minor, Patch uint16
	Header, Footer             struct{ Seek, Stored, Length uint64 }
}

// countRNTuple adds up the cluster groups that the footer lists. groot finds and unpacks the footer, but cannot interpret it.
func countRNTuple(file *riofs.File, data []byte) (int64, error) {
	var a anchor
	if _, err := binary.Decode(data, binary.BigEndian, &a); err != nil {
		return 0, err
	}
	if a.Epoch != 1 {
		return 0, fmt.Errorf("it has RNTuple format %d.%d, and tess reads format 1", a.Epoch, a.Major)
	}
	footer, err := unpack(file, a.Footer.Seek, a.Footer.Stored, a.Footer.Length)
	if err != nil {
		return 0, err
	}
	const footerType, frameHead, listHead = 2, 8, 12
	word := func(at int64) int64 { return int64(binary.LittleEndian.Uint64(footer[at:])) }
	if word(0) != int64(len(footer))<<16|footerType {
		return 0, errors.New("its footer is damaged")
	}
	at := int64(8)
	for word(at) < 0 { // the feature flags go on
		at += 8
	}
	at += 8 + 8    // the last of them, and the header's checksum
	at += word(at) // the schema's extension
	groups := binary.LittleEndian.Uint32(footer[at+frameHead:])
	var entries int64
	for at += listHead; groups > 0; groups-- {
		size, first, span := word(at), word(at+frameHead), word(at+frameHead+8)
		if size <= 0 || first != entries || span < 0 {
			return 0, errors.New("its cluster groups do not follow one another")
		}
		at, entries = at+size, entries+span
	}
	return entries, nil
}

// unpack has groot read and decompress some bytes of the file, by describing them as a key with no header.
func unpack(file *riofs.File, seek, stored, length uint64) ([]byte, error) {
	if max(stored, length) > math.MaxInt32 {
		return nil, errors.New("its footer is too large")
	}
	const largeKeyVersion = 1004
	w := rbytes.NewWBuffer(nil, nil, 0, nil)
	w.WriteI32(int32(stored))
	w.WriteI16(largeKeyVersion)
	w.WriteI32(int32(length))
	w.WriteI64(0) // date, header length and cycle
	w.WriteI64(int64(seek))
	w.WriteI64(0) // its folder
	for range 3 { // class, name and title
		w.WriteString("")
	}
	var key riofs.Key
	if err := key.UnmarshalROOT(rbytes.NewRBuffer(w.Bytes(), nil, 0, nil)); err != nil {
		return nil, err
	}
	key.SetFile(file)
	return key.Bytes()
}
