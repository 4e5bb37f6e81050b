package saves

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/blake3"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
)

// Caches are sent, and write, only the members of a save that the last one lacked. So a large file of a program's state is cut
// into chunks at fixed offsets, and each distinct chunk is a member, packed with zstd. The note says which make up each file.

const (
	// chunkBytes is doubled while a save would have more members than a parcel may, which it first would at 26 GB.
	chunkBytes = 256 << 10
	// mostChunkBytes bounds what a note can make a pilot allocate.
	mostChunkBytes = 64 << 20
	// heldBytes of a save's new chunks wait in memory. The others are packed again for each copy.
	heldBytes   = 32 << 20
	chunkFolder = "chunks/"
)

// cutFiles is the part of a note that lists the files that have been cut.
type cutFiles []cutFile

type cutFile struct {
	Name       []byte `json:"name"`
	Executable bool   `json:"executable,omitempty"`
	Size       int64  `json:"size"`
	Chunks     []int  `json:"chunks"` // the numbers of their members
}

//nolint:gochecknoglobals // they hold only buffers, which a pilot's jobs share
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(chunkBytes)) // valid options
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(mostChunkBytes)) // valid options
		return d
	})
)

// A cutter cuts the state of one save after another.
type cutter struct {
	known map[parcel.Hash]parcel.File // the last save's members, by the hash of their chunks
}

// cutting is one save's turn.
type cutting struct {
	files   cutFiles
	size    int64 // of a chunk
	members []parcel.Source
	numbers map[parcel.Hash]int
	known   map[parcel.Hash]parcel.File
	held    int
}

func isLarge(f outputs.File) bool { return f.Shape.HasBytes() && f.Size > 2*chunkBytes }

// cut returns the members of a state, which may be as many as room, and what the note must say of them, or nil. With no cutter, all files stay whole.
func (c *cutter) cut(state []outputs.File, room int) ([]parcel.Source, cutFiles, error) {
	var large, small []outputs.File
	for _, f := range state {
		if c != nil && isLarge(f) {
			large = append(large, f)
		} else {
			small = append(small, f)
		}
	}
	whole := outputs.Sources("state/", small)
	t := &cutting{size: chunkBytes, numbers: map[parcel.Hash]int{}, known: c.forget()}
	for t.size <= mostChunkBytes && outputs.SizeOf(large)/t.size+int64(len(large)+len(whole)) > int64(room) {
		t.size *= 2
	}
	if len(large) == 0 || t.size > mostChunkBytes {
		return outputs.Sources("state/", state), nil, nil
	}
	for _, f := range large {
		if err := t.add(f); err != nil {
			return nil, nil, fmt.Errorf("file %q: %w", f.Name, err)
		}
	}
	c.known = make(map[parcel.Hash]parcel.File, len(t.numbers))
	for hash, number := range t.numbers {
		c.known[hash] = *t.members[number].Known
	}
	return append(whole, t.members...), t.files, nil
}

// forget returns what was known.
func (c *cutter) forget() (known map[parcel.Hash]parcel.File) {
	if c != nil {
		known, c.known = c.known, nil
	}
	return known
}

func (t *cutting) add(f outputs.File) error {
	r, err := f.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	entry, buffer := cutFile{Name: []byte(f.Name), Executable: f.Executable, Size: f.Size}, make([]byte, t.size)
	for at := int64(0); at < f.Size; at += t.size {
		chunk := buffer[:min(t.size, f.Size-at)]
		if _, err := io.ReadFull(r, chunk); err != nil {
			return err
		}
		hash := parcel.Hash(blake3.Sum256(chunk))
		if _, seen := t.numbers[hash]; !seen {
			t.numbers[hash], t.members = len(t.members), append(t.members, t.member(f, at, chunk, hash))
		}
		entry.Chunks = append(entry.Chunks, t.numbers[hash])
	}
	t.files = append(t.files, entry)
	return nil
}

// member packs a chunk only if the last save lacked it, or when a cache turns out to.
func (t *cutting) member(f outputs.File, at int64, chunk []byte, hash parcel.Hash) parcel.Source {
	var held []byte
	entry, old := t.known[hash]
	if !old {
		packed := encoder().EncodeAll(chunk, nil)
		entry = parcel.File{Size: int64(len(packed)), Hash: blake3.Sum256(packed)}
		if t.held += cap(packed); t.held <= heldBytes {
			held = packed
		}
	}
	entry.Name = chunkFolder + strconv.Itoa(len(t.members))
	length := int64(len(chunk))
	return parcel.Source{Name: entry.Name, Known: &entry, Open: func() (io.ReadCloser, error) {
		packed := held
		if packed == nil {
			chunk := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
			if err := f.Copy(chunk, at, length); err != nil {
				return nil, err
			}
			if packed = encoder().EncodeAll(chunk.Bytes(), nil); blake3.Sum256(packed) != entry.Hash {
				return nil, f.Damaged()
			}
		}
		return io.NopCloser(bytes.NewReader(packed)), nil
	}}
}

// join puts the files together from the members that have been unpacked in dir, and deletes those.
func (c cutFiles) join(dir string, members map[string]parcel.File) (files []outputs.File, _ error) {
	if c == nil {
		return nil, nil
	}
	for i, f := range c {
		stamp, err := joinOne(dir, members, f, filepath.Join(dir, fmt.Sprint("joined-", i)))
		if err != nil {
			return nil, err
		}
		files = append(files, outputs.File{Name: "state/" + string(f.Name), Executable: f.Executable, Stamp: stamp})
	}
	return files, os.RemoveAll(filepath.Join(dir, chunkFolder))
}

func joinOne(dir string, members map[string]parcel.File, f cutFile, path string) (_ local.Stamp, err error) {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return local.Stamp{}, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	var sum local.Summer
	var chunk []byte
	var at int64
	for i, number := range f.Chunks {
		if i == 0 || number != f.Chunks[i-1] {
			if chunk, err = readChunk(dir, members[chunkFolder+strconv.Itoa(number)], chunk[:0]); err != nil {
				return local.Stamp{}, err
			}
		}
		if bytes.Count(chunk, []byte{0}) < len(chunk) { // or else it stays a hole
			if _, err := out.WriteAt(chunk, at); err != nil {
				return local.Stamp{}, err
			}
		}
		_, _ = sum.Write(chunk) // cannot fail
		at += int64(len(chunk))
	}
	if at != f.Size {
		return local.Stamp{}, fmt.Errorf("the checkpoint's chunks of %q make %d bytes of %d", f.Name, at, f.Size)
	}
	if err := out.Truncate(at); err != nil {
		return local.Stamp{}, err
	}
	stamp, err := local.StampOf(path)
	stamp.Sums = sum.Sums()
	return stamp, err
}

// readChunk verifies a member again, since it has rested on the disk.
func readChunk(dir string, member parcel.File, into []byte) ([]byte, error) {
	if member.Name == "" {
		return nil, errors.New("the checkpoint lacks one of its chunks")
	}
	path := filepath.Join(dir, member.Name)
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	} else if blake3.Sum256(packed) != member.Hash {
		return nil, local.Stamp{Path: path}.Damaged()
	}
	return decoder().DecodeAll(packed, into)
}
