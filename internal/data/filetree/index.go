// Package filetree stores folders by content: software, images and sent files.
//
// Files are cut into chunks at places that their bytes choose, so an edit changes few of them. Chunks lie compressed
// in packs, which are store objects, and which later trees of the same user point into. An index lists a tree's
// files, and where each chunk is. A machine unpacks a tree once, and shares the files that an earlier one has.
package filetree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	version  = 1
	maxChunk = 4 << 20
	hashSize = 32

	// MaxIndex bounds an index, compressed or not.
	MaxIndex = 256 << 20
	// Suffix ends the name of an index in its upload.
	Suffix = ".index"
	// DataName and TableName are the members of a pack.
	DataName, TableName = "data", "table"
)

// ErrInvalid marks a tree that no machine could unpack.
var ErrInvalid = errors.New("not a valid tree of files")

// Limits bound one tree.
type Limits struct {
	Bytes int64
	Files int
}

// Path is the entry's name.
func (e *Entry) Path() string { return string(e.GetName()) }

// IsFile reports whether the entry is neither a folder nor a link.
func (e *Entry) IsFile() bool { return e.GetKind() <= Entry_KIND_EXECUTABLE }

// Size is that of the file.
func (e *Entry) Size() (size int64) {
	for _, c := range e.GetChunks() {
		size += int64(c.GetSize())
	}
	return size
}

// Decode reads an index that has so many packs, and checks that unpacking it stays inside a folder and the limits.
func Decode(stored []byte, packs int, limits Limits) (*Index, error) {
	index := &Index{}
	plain, err := decompress(stored)
	if err == nil {
		err = checkCounts(plain, limits)
	}
	if err == nil {
		err = proto.Unmarshal(plain, index)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if index.GetVersion() != version {
		return nil, fmt.Errorf("a tree of files has format %d, and this tess reads %d: upgrade tess", index.GetVersion(), version)
	}
	folders, total := map[string]bool{".": true}, int64(0)
	var last []byte
	for _, e := range index.GetEntries() {
		name := e.Path()
		if !filepath.IsLocal(name) || path.Clean(name) != name || name == "." || !folders[path.Dir(name)] || bytes.Compare(e.GetName(), last) <= 0 ||
			e.GetKind() < 0 || e.GetKind() > Entry_KIND_LINK || !e.IsFile() && len(e.GetChunks()) > 0 {
			return nil, fmt.Errorf("%w: %.200q is out of place", ErrInvalid, name)
		}
		last, total = e.GetName(), total+e.Size()
		if e.GetKind() == Entry_KIND_FOLDER {
			folders[name] = true
		}
		for _, c := range e.GetChunks() {
			if !c.valid(packs) {
				return nil, fmt.Errorf("%w: %.200q has a chunk that cannot be", ErrInvalid, name)
			}
		}
	}
	if total > limits.Bytes || len(index.GetEntries()) > limits.Files {
		return nil, fmt.Errorf("%w: %d bytes in %d files are more than the limit", ErrInvalid, total, len(index.GetEntries()))
	}
	return index, nil
}

func (c *Chunk) valid(packs int) bool {
	if len(c.GetHash()) != hashSize || c.GetSize() == 0 || c.GetSize() > maxChunk {
		return false
	}
	if len(c.GetInline()) > 0 {
		return len(c.GetInline()) == int(c.GetSize())
	}
	return int(c.GetPack()) < packs && c.GetOffset() >= 0 && c.GetOffset() < 1<<50 && c.GetLength() > 0 && c.GetLength() <= 2*maxChunk
}

func encode(m proto.Message) ([]byte, error) {
	plain, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		return nil, err
	}
	if len(plain) > MaxIndex {
		return nil, fmt.Errorf("the list of files takes more than %d MiB", MaxIndex>>20)
	}
	return zstd.EncodeTo(nil, plain), nil
}

func decode(stored []byte, m proto.Message) error {
	plain, err := decompress(stored)
	if err != nil {
		return err
	}
	return proto.Unmarshal(plain, m)
}

func decompress(stored []byte) ([]byte, error) {
	r, err := zstd.NewReader(bytes.NewReader(stored), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxIndex))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(io.LimitReader(r, MaxIndex))
}

// checkCounts comes before an index is decoded, since two bytes of it can take a hundred in memory.
func checkCounts(index []byte, limits Limits) error {
	const entriesField, chunksField = 2, 5
	var entries, chunks int64
	for entry := range fieldsOf(index, entriesField) {
		entries++
		for range fieldsOf(entry, chunksField) {
			chunks++
		}
	}
	// Short chunks come at the ends of files and of their sections.
	if entries > int64(limits.Files) || chunks > entries+2*(limits.Bytes/minChunk) {
		return fmt.Errorf("%d files in %d chunks are more than the limit", entries, chunks)
	}
	return nil
}

// fieldsOf yields the messages of one number in an encoded message, up to any flaw in it.
func fieldsOf(message []byte, want protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(message) > 0 {
			number, kind, n := protowire.ConsumeField(message)
			if n < 0 {
				return
			}
			if number == want && kind == protowire.BytesType {
				_, _, tag := protowire.ConsumeTag(message)
				if value, _ := protowire.ConsumeBytes(message[tag:]); !yield(value) {
					return
				}
			}
			message = message[n:]
		}
	}
}
