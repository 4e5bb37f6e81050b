package rootfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"go-hep.org/x/hep/groot/rbytes"
	"go-hep.org/x/hep/groot/riofs"
)

const rntupleClass = "ROOT::RNTuple"

// pageChecksum is the length of what may follow a page.
const pageChecksum = 8

// anchor is what an RNTuple's key holds, in version 1 of the RNTuple Binary Format Specification.
type anchor struct {
	ByteCount                  uint32
	ClassVersion               uint16
	Epoch, Major, Minor, Patch uint16
	Header, Footer             link
}

// A link says where some bytes are, and how many they are as stored and unpacked.
type link struct{ Seek, Stored, Length uint64 }

// A cursor reads an envelope. It panics at the end of the bytes.
type cursor []byte

func (c *cursor) take(n int64) (taken cursor) {
	taken, *c = (*c)[:n:n], (*c)[n:]
	return taken
}

func (c *cursor) u16() uint16  { return binary.LittleEndian.Uint16(c.take(2)) }
func (c *cursor) i32() int64   { return int64(int32(binary.LittleEndian.Uint32(c.take(4)))) }
func (c *cursor) i64() int64   { return int64(binary.LittleEndian.Uint64(c.take(8))) }
func (c *cursor) text() string { return string(c.take(c.i32())) }

// frame takes a record or a list, and returns what follows its size.
func (c *cursor) frame() cursor {
	size := c.i64()
	return c.take(max(size, -size) - 8)
}

// frames takes a list of frames.
func (c *cursor) frames() (items []cursor) {
	list := c.frame()
	for range list.i32() {
		items = append(items, list.frame())
	}
	return items
}

func (c *cursor) skipFlags() {
	for c.i64() < 0 { // they go on
	}
}

// The types of envelope.
const headerType, footerType, pageListType = 1, 2, 3

// envelope returns what one holds. groot finds and unpacks it, but cannot interpret it.
func envelope(file *riofs.File, kind int64, at link) (cursor, error) {
	data, err := unpack(file, at.Seek, at.Stored, at.Length)
	c := cursor(data)
	if err == nil && c.i64() != int64(len(data))<<16|kind {
		err = errors.New("its description is damaged")
	}
	return c, err
}

// clusterGroups returns the anchor in a key's data, and from its footer the schema's extension and the groups.
func clusterGroups(file *riofs.File, data []byte) (a anchor, extension cursor, groups []cursor, err error) {
	if _, err := binary.Decode(data, binary.BigEndian, &a); err != nil {
		return a, nil, nil, err
	}
	if a.Epoch != 1 {
		return a, nil, nil, fmt.Errorf("it has RNTuple format %d.%d, and tess reads format 1", a.Epoch, a.Major)
	}
	footer, err := envelope(file, footerType, a.Footer)
	if err != nil {
		return a, nil, nil, err
	}
	footer.skipFlags()
	footer.i64() // the header's checksum
	extension = footer.frame()
	return a, extension, footer.frames(), nil
}

// countRNTuple adds up the cluster groups.
func countRNTuple(file *riofs.File, data []byte) (entries int64, _ error) {
	_, _, groups, err := clusterGroups(file, data)
	for _, group := range groups {
		first, span := group.i64(), group.i64()
		if first != entries || span < 0 {
			return 0, errors.New("its cluster groups do not follow one another")
		}
		entries += span
	}
	return entries, err
}

// schema returns the header's lists of fields, columns and aliases.
func schema(file *riofs.File, a anchor) (lists cursor, _ error) {
	header, err := envelope(file, headerType, a.Header)
	if err != nil {
		return nil, err
	}
	header.skipFlags()
	_, _, _ = header.text(), header.text(), header.text() // its name, description and writer
	return header, nil
}

// pageLists returns a group's clusters. Each has a count of columns, and a frame of pages for each.
func pageLists(file *riofs.File, group cursor) ([]cursor, error) {
	group.take(8 + 8 + 4) // its entries and clusters
	length := group.i64()
	list, err := envelope(file, pageListType, group.locator(length))
	if err != nil {
		return nil, err
	}
	list.i64()   // the header's checksum
	list.frame() // the clusters' entries
	return list.frames(), nil
}

// readRNTuple gives top the fields of the RNTuple whose key has data. A field has the pages of all the format's columns that belong to it.
func readRNTuple(top *column, file *riofs.File, data []byte) error {
	a, extension, groups, err := clusterGroups(file, data)
	if err != nil {
		return err
	}
	header, err := schema(file, a)
	if err != nil {
		return err
	}
	owners := readFields(top, header, extension)
	for _, group := range groups {
		clusters, err := pageLists(file, group)
		if err != nil {
			return err
		}
		for _, cluster := range clusters {
			for _, owner := range owners[:cluster.i32()] {
				pages := cluster.frame()
				for range pages.i32() {
					count := pages.i32()
					at := pages.locator(max(count, -count) * owner.bytes)
					if !owner.repeats && roleOf(owner.name) != "" {
						owner.pages = append(owner.pages, page{owner.stored, at})
					}
					if count < 0 { // it has a checksum
						at.Stored += pageChecksum
					}
					owner.chunks = append(owner.chunks, Range{int64(at.Seek), int64(at.Seek + at.Stored)})
				}
			}
		}
	}
	return nil
}

// An owned is one of the format's columns, with its field.
type owned struct {
	*column
	stored
}

// A page is some of a column's numbers.
type page struct {
	stored
	link
}

// readFields gives top the fields of some schemas, and returns the format's columns.
func readFields(top *column, schemas ...cursor) (owners []owned) {
	var fields []*column
	for _, lists := range schemas {
		if len(lists) == 0 {
			continue
		}
		for _, field := range lists.frames() {
			id, name, repeats := field.field()
			parent := top
			if id != int64(len(fields)) {
				parent = fields[id]
			}
			fields = append(fields, &column{name: name, repeats: repeats || parent.repeats})
			parent.adopt(fields[len(fields)-1])
		}
		for _, record := range lists.frames() {
			const isDeferred = 1
			s := stored{kind: record.u16(), bytes: int64(record.u16() / 8)}
			field, flags := fields[record.i32()], record.u16()
			if record.u16(); flags&isDeferred != 0 { // after the number of its representation
				s.first = record.i64()
			}
			owners, field.forms = append(owners, owned{field, s}), append(field.forms, s)
		}
		for _, alias := range lists.frames() {
			source, projected := owners[alias.i32()], fields[alias.i32()]
			projected.needs = append(projected.needs, source.column)
		}
	}
	return owners
}

// field takes the start of a field's description. One at the top is its own parent. One that repeats may have any number of values in an entry.
func (c *cursor) field() (parent int64, name string, repeats bool) {
	const leaf, record, isArray = 0, 2, 1
	c.take(4 + 4) // its versions
	parent = c.i32()
	role, flags := c.u16(), c.u16()
	return parent, c.text(), role != leaf && role != record || flags&isArray != 0
}

// locator takes the place of bytes that unpack to a length.
func (c *cursor) locator(length int64) link {
	stored := c.i32()
	if stored < 0 {
		panic("it has a locator of an unusual kind")
	}
	return link{Seek: uint64(c.i64()), Stored: uint64(stored), Length: uint64(length)}
}

// unpack has groot read and decompress some bytes of the file, by describing them as a key with no header.
func unpack(file *riofs.File, seek, stored, length uint64) ([]byte, error) {
	if max(stored, length) > math.MaxInt32 {
		return nil, errors.New("a part of it is too large")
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
	return dataOf(file, &key)
}
