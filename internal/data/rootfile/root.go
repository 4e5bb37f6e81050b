package rootfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
)

// magic starts every ROOT file.
const magic = "root"

// headerSize covers the fields of either form of header.
const headerSize = 64

const folderClass = "TDirectoryFile"

// MaxEntries keeps a count times a number of steps within an int64.
const MaxEntries = 1 << 48

// count reads how many entries the named TTree or RNTuple has, or a Parquet file. A malformed file can make groot panic or
// ask for any amount of memory, so only a Reader's helper process calls it.
func count(r io.ReaderAt, size int64, tree string) (n int64, err error) {
	defer recoverAs(&err)
	if isParquet(r, size) {
		_, n, err = openParquet(r, size)
		return n, err
	}
	file, err := open(r, size)
	if err != nil {
		return 0, err
	}
	// Without a cycle, uproot opens the highest and ROOT the first that is listed. They differ in a file that uproot has updated.
	highest, err := find(file, tree, newest)
	if err != nil {
		return 0, err
	}
	if n, err = countKey(file, highest, tree); err != nil {
		return 0, err
	}
	listed, err := find(file, tree, func(_, _ riofs.Key) bool { return false })
	if err != nil || listed.SeekKey() == highest.SeekKey() {
		return n, err
	}
	if other, err := countKey(file, listed, tree); err != nil || other != n {
		return 0, fmt.Errorf("ROOT would open cycle %d of %s and uproot cycle %d, which differ: name one, as in %[2]s;%[3]d, to tess and to the program",
			cycle(*listed), tree, cycle(*highest))
	}
	return n, nil
}

func recoverAs(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("it is damaged: %v", p)
	}
}

// cycle is a key's number, which TKey::Keep stores negated.
func cycle(key riofs.Key) int { return max(key.Cycle(), -key.Cycle()) }

func countKey(file *riofs.File, key *riofs.Key, tree string) (n int64, err error) {
	if !isTree(*key) {
		return 0, fmt.Errorf("%s is a %s, not a TTree or an RNTuple", tree, key.ClassName())
	}
	data, err := dataOf(file, key)
	switch {
	case err != nil:
	case key.ClassName() == rntupleClass:
		n, err = countRNTuple(file, data)
	default:
		n, err = countTTree(key.ClassName(), data)
	}
	if err == nil && (n < 0 || n > MaxEntries) {
		err = fmt.Errorf("it claims %d entries", n)
	}
	if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", tree, err)
	}
	return n, nil
}

// dataOf unpacks a key's data. groot takes that a little at a time, which would cost a round trip each, so it is first asked for whole.
func dataOf(file *riofs.File, key *riofs.Key) ([]byte, error) {
	record := make([]byte, min(key.Nbytes(), maxRead+1))
	if _, err := file.ReadAt(record, key.SeekKey()); err != nil {
		return nil, err
	}
	if data := record[key.KeyLen():]; len(data) != int(key.ObjLen()) && bytes.HasPrefix(data, []byte("CS")) {
		return nil, errors.New("it has ROOT's oldest compression, which tess does not read: write it again, as `hadd -f101 new.root old.root` does")
	}
	return key.Bytes()
}

// headed is a file with a header of our choosing.
type headed struct {
	*io.SectionReader
	header []byte
}

func (h headed) ReadAt(p []byte, offset int64) (int, error) {
	n, err := h.SectionReader.ReadAt(p, offset)
	if offset < int64(len(h.header)) {
		copy(p[:n], h.header[offset:])
	}
	return n, err
}

func (headed) Close() error { return nil }

// open shows groot the file without its class descriptions. A count needs none, and groot
// refuses those of a ROOT newer than itself.
func open(r io.ReaderAt, size int64) (*riofs.File, error) {
	h := headed{io.NewSectionReader(r, 0, size), make([]byte, headerSize)}
	if _, err := h.SectionReader.ReadAt(h.header, 0); err != nil || string(h.header[:4]) != magic {
		return nil, errors.New("it is not a ROOT file")
	}
	end, seekInfo := headerFields(h.header)
	if end > size {
		return nil, fmt.Errorf("it is cut short: it has %d of %d bytes", size, end)
	}
	clear(h.header[seekInfo.Offset:seekInfo.End])
	file, err := riofs.NewReader(h)
	switch {
	case err == nil && len(file.Keys()) > 0:
	case readFolder(topFolder(h.header), section(r, size)).head == nil:
		return nil, errors.New("it was never closed, so it has no list of its objects: have ROOT recover it, as `hadd new.root old.root` does")
	case err != nil:
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return file, nil
}

// section returns a function that reads some of a file, or fewer bytes at its end. That panics at an error.
func section(r io.ReaderAt, size int64) func(offset, length int64) []byte {
	return func(offset, length int64) []byte {
		if offset < 0 || offset >= size || length < 0 || length > maxRead {
			panic("a record lies outside it")
		}
		data := make([]byte, min(length, size-offset))
		if _, err := r.ReadAt(data, offset); err != nil {
			panic(err)
		}
		return data
	}
}

// endField says which bytes of a header say where the file ends. The header's other offsets are as wide.
func endField(header []byte) Range {
	const firstLargeVersion = 1_000_000
	if bigEndian(header[4:8]) >= firstLargeVersion {
		return Range{12, 20}
	}
	return Range{12, 16}
}

// headerFields returns where a file ends, and which bytes of its header say where its class descriptions are.
func headerFields(header []byte) (end int64, seekInfo Range) {
	field := endField(header)
	width := field.End - field.Offset
	return bigEndian(header[field.Offset:field.End]), Range{29 + 2*width, 29 + 3*width}
}

// topFolder returns where the record of a file's top folder is: after the first key, and the file's name.
func topFolder(header []byte) int64 {
	field := endField(header)
	return bigEndian(header[8:12]) + bigEndian(header[2*field.End-field.Offset+8:][:4])
}

func bigEndian(field []byte) int64 {
	if len(field) == 4 {
		return int64(binary.BigEndian.Uint32(field))
	}
	return int64(binary.BigEndian.Uint64(field))
}

func newest(key, found riofs.Key) bool { return cycle(key) > cycle(found) }

func isTree(key riofs.Key) bool {
	return slices.Contains([]string{"TTree", "TNtuple", "TNtupleD", rntupleClass}, key.ClassName())
}

// find follows a path such as folder/Events or Events;2. Of several cycles it takes each that is better than the one found.
func find(dir riofs.Directory, path string, better func(key, found riofs.Key) bool) (*riofs.Key, error) {
	first, rest, deeper := strings.Cut(strings.TrimLeft(path, "/"), "/")
	name, wanted, _ := strings.Cut(first, ";")
	var found *riofs.Key
	var others []string
	for _, key := range dir.Keys() {
		if key.Name() == name && (wanted == "" || wanted == strconv.Itoa(cycle(key))) && (found == nil || better(key, *found)) {
			found = &key
		}
		if isTree(key) {
			others = append(others, key.Name())
		} else if key.ClassName() == folderClass {
			others = append(others, key.Name()+"/")
		}
	}
	others = slices.Compact(others)
	switch {
	case found == nil && len(others) == 0:
		return nil, fmt.Errorf("it has no %s, and no other tree", first)
	case found == nil:
		return nil, fmt.Errorf("it has no %s, only %s", first, strings.Join(others[:min(len(others), 10)], ", "))
	case !deeper:
		return found, nil
	case found.ClassName() != folderClass:
		return nil, fmt.Errorf("%s is a %s, not a folder", first, found.ClassName())
	}
	object, err := found.Object()
	if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return find(object.(riofs.Directory), rest, better)
}
