package checkpoint

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"sort"

	"example.org/tess/internal/data/parcel"
)

// A save's file starts as a plain parcel. The attempt's next saves are appended to it, each as a record that has a manifest,
// the place in the file of each of its members, and only those members that the save before it lacked:
//
//	parcel | pad | recordHead, places, manifest, new members | pad | recordHead, ...
//
// The file is named for one save, and whoever opens it sees that save's parcel, whole. So nothing outside this file and grow.go
// knows of records: a save is loaded, proved, copied and dropped as one thing, and none depends on another's file.
//
// Invariant: the bytes of a save that has had a name never change. A record is synced before the file is named for it, and starts
// on a page of its own. So a crash leaves the old name, the new or both, and at worst a tail that no name leads to.

const pageBytes = 4096

// recordHead is in big-endian order, as are the places.
type recordHead struct {
	Hash    parcel.Hash
	Members uint32
	Length  int64 // of the whole record
}

func pageAfter(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }

// opened reads one save as a parcel. If its manifest cannot be found it reads the bare file, which fails the reader's own check.
type opened struct {
	*io.SectionReader
	file     *os.File
	manifest *parcel.Manifest // nil if some of the save is missing
	places   []int64          // of its members, in the file
}

func (o *opened) Close() error { return o.file.Close() }

// openSave finds a save in a file. hint is where its record is, or 0.
func openSave(path string, hash parcel.Hash, hint int64) (*opened, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	o := &opened{SectionReader: io.NewSectionReader(f, 0, info.Size()), file: f}
	if hint == 0 || o.findRecord(hash, hint) != nil {
		err = o.findFromStart(hash)
	}
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return nil, errors.Join(err, f.Close())
	}
	return o, nil
}

func (o *opened) from(offset int64) io.Reader { return io.NewSectionReader(o, offset, o.Size()-offset) }

func (o *opened) findFromStart(hash parcel.Hash) error {
	var length [4]byte
	if _, err := o.ReadAt(length[:], 0); err != nil {
		return err
	}
	head, err := io.ReadAll(io.LimitReader(o.from(0), int64(len(length))+min(int64(binary.BigEndian.Uint32(length[:])), parcel.MaxManifest)))
	if err != nil {
		return err
	}
	first, err := parcel.ParseHead(head)
	if err != nil {
		return err
	} else if first.Hash != hash {
		return o.findRecord(hash, pageAfter(first.Size))
	}
	places := make([]int64, len(first.Files))
	for i, f := range first.Files {
		places[i] = f.Offset
	}
	return o.show(first, places)
}

// findRecord looks from an offset on.
func (o *opened) findRecord(hash parcel.Hash, at int64) error {
	for {
		var h recordHead
		r := bufio.NewReader(o.from(at))
		if err := binary.Read(r, binary.BigEndian, &h); err != nil {
			return err
		} else if h.Length <= 0 || h.Length > o.Size() || h.Members > parcel.MaxFiles {
			return parcel.ErrCorrupt
		} else if h.Hash != hash {
			at = pageAfter(at + h.Length)
			continue
		}
		places := make([]int64, h.Members)
		if err := binary.Read(r, binary.BigEndian, places); err != nil {
			return err
		}
		m, err := parcel.ReadManifest(r, hash)
		if err != nil {
			return err
		}
		return o.show(m, places)
	}
}

// show makes o read the parcel, if all of that lies within the file.
func (o *opened) show(m *parcel.Manifest, places []int64) error {
	if len(places) != len(m.Files) {
		return parcel.ErrCorrupt
	}
	for i, f := range m.Files {
		if places[i] < 0 || places[i] > o.Size()-f.Size {
			return parcel.ErrCorrupt
		}
	}
	o.manifest, o.places = m, places
	o.SectionReader = io.NewSectionReader(gathered{o}, 0, m.Size)
	return nil
}

// gathered puts a parcel together from its members' places.
type gathered struct{ *opened }

func (g gathered) ReadAt(p []byte, offset int64) (n int, err error) {
	if head := g.manifest.Head(); offset < int64(len(head)) {
		n = copy(p, head[offset:])
	}
	files := g.manifest.Files
	for i := sort.Search(len(files), func(i int) bool { return files[i].Offset+files[i].Size > offset }); n < len(p) && err == nil; i++ {
		if i == len(files) {
			return n, io.EOF
		}
		within := offset + int64(n) - files[i].Offset
		var k int
		k, err = g.file.ReadAt(p[n:n+int(min(files[i].Size-within, int64(len(p)-n)))], g.places[i]+within)
		n += k
	}
	return n, err
}

// A record is a save that is to be appended to the file of its base.
type record struct {
	*parcel.Manifest
	at, end int64
	places  []int64
	fresh   []parcel.File // the members that it brings
}

// recordAfter lays out m after the first size bytes of the base's file.
func (b *base) recordAfter(size int64, m *parcel.Manifest) *record {
	r := &record{Manifest: m, at: pageAfter(size), places: make([]int64, len(m.Files))}
	r.end = r.at + int64(binary.Size(recordHead{})+binary.Size(r.places)+len(m.Head()))
	for i, f := range m.Files {
		if old, has := b.member(f); has {
			r.places[i] = b.places[old]
		} else {
			r.places[i], r.end, r.fresh = r.end, r.end+f.Size, append(r.fresh, f)
		}
	}
	return r
}

// write verifies the members that it takes from fresh.
func (r *record) write(file io.WriterAt, fresh io.Reader) error {
	head, _ := binary.Append(nil, binary.BigEndian, recordHead{r.Hash, uint32(len(r.places)), r.end - r.at}) // cannot fail
	head, _ = binary.Append(head, binary.BigEndian, r.places)
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, r.at), int(min(r.end-r.at, 256<<10)))
	_, err := io.Copy(out, io.MultiReader(bytes.NewReader(head), bytes.NewReader(r.Head())))
	for i := 0; i < len(r.fresh) && err == nil; i++ {
		err = r.fresh[i].Copy(out, fresh)
	}
	return errors.Join(err, out.Flush())
}
