package parcel

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"lukechampine.com/blake3"
)

// A parcel keeps this much of its files in memory, so that the usual one is read once.
const keepBytes = 256 << 10

// ErrSource marks a failure to read a parcel's own files, which no retry cures.
var ErrSource = errors.New("cannot send")

// Source is a file to put in a parcel. Open may be called several times and
// must give the same bytes each time. An fs.File's own mode can make it executable.
type Source struct {
	Name       string
	Executable bool
	Open       func() (io.ReadCloser, error)
	// Known, if set, is its entry in an earlier parcel, and spares reading it.
	Known *File
}

// Bytes is a file with the given contents.
func Bytes(name string, data []byte) Source {
	return Source{Name: name, Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }}
}

// Parcel is a set of hashed files, ready to be sent any number of times.
type Parcel struct {
	*Manifest
	sources []Source
}

// New reads and hashes the sources, and puts them in name order. The note is kept in the manifest.
func New(sources []Source, note []byte) (*Parcel, error) {
	p := &Parcel{sources: slices.Clone(sources)}
	slices.SortFunc(p.sources, func(a, b Source) int { return strings.Compare(a.Name, b.Name) })
	files := make([]File, len(sources))
	hasher, room := blake3.New(32, nil), int64(keepBytes)
	for i, s := range p.sources {
		if s.Known != nil {
			files[i] = *s.Known
			continue
		}
		hasher.Reset()
		file, start, err := scan(s, hasher, room)
		if err != nil {
			return nil, fmt.Errorf("file %q: %w", s.Name, err)
		}
		if int64(len(start)) == file.Size {
			s, room = Bytes(s.Name, start), room-file.Size
		}
		files[i], p.sources[i] = file, s
	}
	var err error
	if p.Manifest, err = newManifest(files, note); err != nil {
		return nil, err
	}
	return p, nil
}

// From returns the parcel that lies elsewhere, and that open reads from an offset on. Whoever receives it checks the bytes.
func (m *Manifest) From(open func(offset int64) (io.ReadCloser, error)) *Parcel {
	p := &Parcel{Manifest: m}
	for _, f := range m.Files {
		p.sources = append(p.sources, Source{Name: f.Name, Open: func() (io.ReadCloser, error) {
			if f.Size == 0 {
				return io.NopCloser(bytes.NewReader(nil)), nil
			}
			return open(f.Offset)
		}})
	}
	return p
}

// scan hashes a source and returns up to room bytes from its start.
func scan(s Source, hasher *blake3.Hasher, room int64) (File, []byte, error) {
	file := File{Name: s.Name, Executable: s.Executable}
	r, err := s.Open()
	if err != nil {
		return file, nil, err
	}
	defer r.Close()
	if f, ok := r.(fs.File); ok {
		info, err := f.Stat()
		if err != nil {
			return file, nil, err
		}
		if !info.Mode().IsRegular() {
			return file, nil, errors.New("not a regular file")
		}
		file.Executable = file.Executable || info.Mode()&0o100 != 0
	}
	start, err := io.ReadAll(io.TeeReader(io.LimitReader(r, room), hasher))
	file.Size = int64(len(start))
	if err == nil && file.Size == room {
		var rest int64
		rest, err = io.Copy(hasher, r)
		file.Size += rest
	}
	file.Hash = Hash(hasher.Sum(nil))
	return file, start, err
}

// Open returns the parcel's bytes. It holds one file open at a time.
func (p *Parcel) Open() io.ReadCloser {
	r, _ := p.OpenWithout(nil)
	return r
}

// OpenWithout is Open with the bytes of the marked files left out. It also returns how many bytes remain.
func (p *Parcel) OpenWithout(omit []bool) (io.ReadCloser, int64) {
	size := int64(len(p.head))
	r := &reader{file: io.NopCloser(bytes.NewReader(p.head)), left: size}
	for i, f := range p.Files {
		if i >= len(omit) || !omit[i] {
			r.files, r.sources, size = append(r.files, f), append(r.sources, p.sources[i]), size+f.Size
		}
	}
	return r, size
}

type reader struct {
	files   []File
	sources []Source
	next    int // index of the source after file
	file    io.ReadCloser
	left    int64
}

// Read fills buf across files, so that many small files make few writes.
func (r *reader) Read(buf []byte) (n int, err error) {
	for n < len(buf) {
		for r.left == 0 {
			if r.next == len(r.sources) {
				return n, io.EOF
			}
			file, err := r.sources[r.next].Open()
			if err != nil {
				return n, fmt.Errorf("%w %q: %w", ErrSource, r.files[r.next].Name, err)
			}
			_ = r.file.Close()
			r.file, r.left = file, r.files[r.next].Size
			r.next++
		}
		k, err := io.ReadFull(r.file, buf[n:n+int(min(r.left, int64(len(buf)-n)))])
		n, r.left = n+k, r.left-int64(k)
		if err != nil {
			return n, fmt.Errorf("%w %q, which changed after it was hashed: %s", ErrSource, r.files[r.next-1].Name, err.Error())
		}
	}
	return n, nil
}

func (r *reader) Close() error { return r.file.Close() }
