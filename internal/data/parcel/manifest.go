// Package parcel is the format in which a set of files travels and is kept:
// outputs, logs, bundles and checkpoints alike.
//
// A parcel is a 4-byte big-endian length, a manifest of that length, and then
// the files' bytes in manifest order. The manifest holds every file's BLAKE3
// hash, so the manifest's own hash names, and proves, the whole parcel.
package parcel

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"lukechampine.com/blake3"

	"example.org/tess/api"
)

const (
	version = 1

	// MaxFiles is the most files that one parcel may hold.
	MaxFiles = 100_000
	// MaxManifest bounds its list of them, in bytes.
	MaxManifest = 32 << 20

	maxName     = 8 << 10
	maxSize     = 1 << 50
	lengthBytes = 4
)

// ErrCorrupt marks bytes that are not what their hash or format says.
var ErrCorrupt = errors.New("corrupt")

// Hash is a BLAKE3 hash. Its text form is hexadecimal.
type Hash [32]byte

// HashFrom converts a hash field of the API. Anything but 32 bytes gives a hash that nothing has.
func HashFrom(b []byte) (h Hash) {
	if len(b) == len(h) {
		copy(h[:], b)
	}
	return h
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("a hash has 64 hexadecimal digits, not %d", len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// File describes one file of a parcel.
type File struct {
	Name       string // relative, slash-separated, with no "." or ".." element
	Size       int64
	Hash       Hash // of the file's bytes alone
	Executable bool
	Offset     int64 // of its first byte in the parcel
}

// Manifest lists a parcel's files. It is immutable.
type Manifest struct {
	Files []File
	Note  []byte // whatever the parcel's maker wants to say about it
	Hash  Hash   // of the encoded manifest
	Size  int64  // of the whole parcel

	head []byte // the length and the encoded manifest
}

// Proto returns the manifest as the API carries it.
func (m *Manifest) Proto() *api.Manifest {
	members := make([]*api.Member, len(m.Files))
	for i, f := range m.Files {
		members[i] = &api.Member{Name: f.Name, Size: f.Size, Hash: f.Hash[:], Executable: f.Executable}
	}
	return &api.Manifest{Version: version, Members: members, Note: m.Note}
}

// FileBytes is the size of all the files.
func (m *Manifest) FileBytes() int64 { return m.Size - int64(len(m.head)) }

// Head returns the parcel's bytes up to its first file.
func (m *Manifest) Head() []byte { return m.head }

// File finds a file by name.
func (m *Manifest) File(name string) (File, bool) {
	for _, f := range m.Files {
		if f.Name == name {
			return f, true
		}
	}
	return File{}, false
}

func newManifest(files []File, note []byte) (*Manifest, error) {
	for _, f := range files {
		if !utf8.ValidString(f.Name) {
			return nil, fmt.Errorf("file name %q is not UTF-8", f.Name)
		}
		if len(f.Name) > maxName {
			return nil, fmt.Errorf("file name %.100q is longer than %d bytes", f.Name, maxName)
		}
	}
	text, err := (&Manifest{Files: files, Note: note}).Proto().Encode()
	if err != nil {
		return nil, err
	}
	if len(text) > MaxManifest {
		return nil, fmt.Errorf("the list of files takes more than %d MiB: put them in an archive", MaxManifest>>20)
	}
	return layOut(files, note, append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...))
}

// ReadManifest reads the start of a parcel and leaves r at the first file's
// first byte. The manifest must have the hash want.
func ReadManifest(r io.Reader, want Hash) (*Manifest, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	n := int(binary.BigEndian.Uint32(length[:]))
	if n > MaxManifest {
		return nil, fmt.Errorf("manifest of %d bytes: %w", n, ErrCorrupt)
	}
	head := append(make([]byte, 0, lengthBytes+n), length[:]...)[:lengthBytes+n]
	if _, err := io.ReadFull(r, head[lengthBytes:]); err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	if blake3.Sum256(head[lengthBytes:]) != want {
		return nil, fmt.Errorf("manifest does not match hash %s: %w", want, ErrCorrupt)
	}
	var e api.Manifest
	if err := proto.Unmarshal(head[lengthBytes:], &e); err != nil {
		return nil, fmt.Errorf("manifest: %w: %w", err, ErrCorrupt)
	}
	if e.Version != version {
		return nil, fmt.Errorf("manifest has format version %d and this tess reads version %d: upgrade tess", e.Version, version)
	}
	files := make([]File, len(e.Members))
	for i, member := range e.Members {
		files[i] = File{Name: member.Name, Size: member.Size, Hash: HashFrom(member.Hash), Executable: member.Executable}
	}
	m, err := layOut(files, e.Note, head)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w: %w", err, ErrCorrupt)
	}
	return m, nil
}

// layOut checks that the files can be unpacked side by side, and places them.
func layOut(files []File, note, head []byte) (*Manifest, error) {
	if len(files) > MaxFiles {
		return nil, fmt.Errorf("%d files are more than the limit of %d: put them in an archive", len(files), MaxFiles)
	}
	m := &Manifest{Files: files, Note: note, Hash: blake3.Sum256(head[lengthBytes:]), Size: int64(len(head)), head: head}
	names := make(map[string]bool, len(files))
	for i, f := range files {
		switch {
		case !fs.ValidPath(f.Name) || f.Name == "." || strings.ContainsRune(f.Name, 0):
			return nil, fmt.Errorf("file name %q is not a relative path free of \".\" and \"..\"", f.Name)
		case strings.HasPrefix(f.Name, partPrefix):
			return nil, fmt.Errorf("file name %q is reserved for unfinished downloads", f.Name)
		case names[f.Name]:
			return nil, fmt.Errorf("two files are named %q", f.Name)
		case f.Size < 0 || f.Size > maxSize-m.Size:
			return nil, fmt.Errorf("file %q has the impossible size %d", f.Name, f.Size)
		}
		names[f.Name] = true
		files[i].Offset = m.Size
		m.Size += f.Size
	}
	for _, f := range files {
		for dir := path.Dir(f.Name); dir != "."; dir = path.Dir(dir) {
			if names[dir] {
				return nil, fmt.Errorf("%q is both a file and the folder of %q", dir, f.Name)
			}
		}
	}
	return m, nil
}

// Copy writes the whole parcel to w, taking the files' bytes from r, which
// ReadManifest has just left. It fails with ErrCorrupt at the first bad file.
func (m *Manifest) Copy(w io.Writer, r io.Reader) error {
	if _, err := w.Write(m.head); err != nil {
		return err
	}
	hasher, buf := blake3.New(32, nil), m.buffer()
	for _, f := range m.Files {
		hasher.Reset()
		if err := f.finish(w, r, hasher, 0, buf); err != nil {
			return err
		}
	}
	return nil
}

// Verify reads a whole parcel and checks every byte of it.
func Verify(r io.Reader, want Hash) error {
	m, err := ReadManifest(r, want)
	if err != nil {
		return err
	}
	return m.Copy(io.Discard, r)
}

func (m *Manifest) buffer() []byte { return make([]byte, min(m.Size, 256<<10)) }

// finish copies the rest of the file, whose first done bytes hasher has seen.
func (f File) finish(w io.Writer, r io.Reader, hasher *blake3.Hasher, done int64, buf []byte) error {
	n, err := io.CopyBuffer(io.MultiWriter(onOneCore{hasher}, w), io.LimitReader(r, f.Size-done), buf)
	if err == nil && done+n < f.Size {
		err = io.ErrUnexpectedEOF
	}
	if err == nil && Hash(hasher.Sum(nil)) != f.Hash {
		err = fmt.Errorf("bytes do not match the hash: %w", ErrCorrupt)
	}
	if err != nil {
		return fmt.Errorf("file %q: %w", f.Name, err)
	}
	return nil
}

// Copy copies the file's bytes from r, and then fails with ErrCorrupt if they were wrong.
func (f File) Copy(w io.Writer, r io.Reader) error {
	return f.finish(w, r, blake3.New(32, nil), 0, nil)
}

// onOneCore gives a hasher so little at a time that it starts no goroutines, whose waking costs more than a buffer's hashing.
type onOneCore struct{ hasher *blake3.Hasher }

func (h onOneCore) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 48<<10) {
		_, _ = h.hasher.Write(part) // cannot fail
	}
	return len(p), nil
}
