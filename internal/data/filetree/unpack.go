package filetree

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/blake3"

	"example.org/tess/internal/platform/execfile"
)

const (
	// Chunks are fetched in runs, of which a machine holds so many in memory at once.
	fetchers = 16
	maxRun   = 4 << 20
	maxGap   = 64 << 10 // between chunks of one run
)

// ErrDamaged marks a file that has changed on this machine's disk.
var ErrDamaged = errors.New("it changed on this machine's disk after it was verified")

// Stored is a pack, with the means to read its data.
type Stored struct {
	Object string
	Size   int64
	Copy   func(ctx context.Context, w io.Writer, offset, length int64) error
}

// A Key is the same for two entries only if one can stand for the other. It covers the packs that a file lies in, and so the
// right to read them: knowing a file's hash is not enough to be given it from another user's tree.
type Key hash

// Tree is an unpacked tree, which anyone may read and nobody writes to.
type Tree struct {
	Dir   string
	Files []File // in name order
	Bytes int64
}

// File is an entry of a Tree.
type File struct {
	Name     string
	Kind     Entry_Kind
	Target   string
	Size     int64
	Modified time.Time // as this file system keeps it
	Key      Key
	Sums     []Sum // of its bytes as they were verified, in order
}

// A Sum is the IEEE CRC-32 of a range of a file. It is quick to check, and tells of a disk's faults, though not of forgery.
type Sum struct {
	Offset, Length int64
	CRC            uint32
}

// Mode is the permissions of a file or folder.
func (f File) Mode() fs.FileMode {
	if f.Kind == Entry_KIND_FILE {
		return 0o644
	}
	return 0o755
}

// Executable reports whether it is a file that may be run.
func (f File) Executable() bool { return f.Kind == Entry_KIND_EXECUTABLE }

// Check fails with ErrDamaged if anything has written to a file of the tree.
func (t *Tree) Check(f File) error {
	name := filepath.Join(t.Dir, f.Name)
	if info, err := os.Lstat(name); err != nil || info.Size() != f.Size || !info.ModTime().Equal(f.Modified) {
		return &fs.PathError{Op: "read", Path: name, Err: ErrDamaged}
	}
	return nil
}

func keyOf(e *Entry, packs []Stored) Key {
	text := fmt.Appendf(nil, "%d %d %d ", e.GetKind(), e.GetModifiedNs(), len(e.GetTarget()))
	text = append(text, e.GetTarget()...)
	for _, c := range e.GetChunks() {
		from := c.GetInline()
		if len(from) == 0 {
			from = []byte(packs[c.GetPack()].Object)
		}
		text = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(text, c.GetHash()...), uint32(len(c.GetInline()))), uint32(len(from)))
		text = append(text, from...)
	}
	return blake3.Sum256(text)
}

// Unpack makes the folder dir, with the files of an index that Decode has checked. Those that one of the
// earlier trees has are linked from it, and only the rest are fetched.
func Unpack(ctx context.Context, index *Index, packs []Stored, dir string, earlier []*Tree) (*Tree, error) {
	u := &unpacking{Tree: &Tree{Dir: dir}, packs: packs}
	if err := makeFolder(dir); err != nil {
		return nil, err
	}
	for _, e := range index.GetEntries() {
		f := File{Name: e.Path(), Kind: e.GetKind(), Target: string(e.GetTarget()), Size: e.Size(), Modified: time.Unix(0, e.GetModifiedNs()), Key: keyOf(e, packs)}
		f.Sums = make([]Sum, len(e.GetChunks()))
		u.Files, u.Bytes = append(u.Files, f), u.Bytes+f.Size
		if f.Kind == Entry_KIND_FOLDER {
			if err := makeFolder(filepath.Join(dir, f.Name)); err != nil {
				return nil, err
			}
		}
	}
	linked, err := u.link(ctx, index, earlier)
	if err != nil {
		return nil, err
	}
	runs, err := u.plan(index, linked)
	if err != nil {
		return nil, err
	}
	if err := u.fetch(ctx, runs); err != nil {
		return nil, err
	}
	return u.Tree, u.each(ctx, func(i int, name string) error {
		if f := &u.Files[i]; !linked[i] {
			return f.finish(name)
		}
		return nil
	})
}

type unpacking struct {
	*Tree
	packs []Stored
}

func makeFolder(name string) error { return cmp.Or(os.Mkdir(name, 0o755), os.Chmod(name, 0o755)) }

// each visits every entry, many at once.
func (u *unpacking) each(ctx context.Context, do func(i int, name string) error) error {
	return InFolders(ctx, len(u.Files), func(i int) error { return do(i, filepath.Join(u.Dir, u.Files[i].Name)) })
}

// InFolders does n things to files in name order. Each worker takes many neighbours, so that few wait for one folder's lock.
func InFolders(ctx context.Context, n int, do func(i int) error) error {
	const neighbours, mostWorkers = 64, 8
	return Spread(ctx, (n+neighbours-1)/neighbours, min(runtime.GOMAXPROCS(0), mostWorkers), func() func(int) error {
		return func(batch int) (err error) {
			for i := batch * neighbours; i < min((batch+1)*neighbours, n) && err == nil; i++ {
				err = do(i)
			}
			return err
		}
	})
}

// link gives the tree the files that earlier ones have, and marks those.
func (u *unpacking) link(ctx context.Context, index *Index, earlier []*Tree) ([]bool, error) {
	type donor struct {
		tree *Tree
		file *File
	}
	donors := make(map[Key]donor, len(u.Files))
	for _, f := range u.Files {
		if f.Size > 0 {
			donors[f.Key] = donor{}
		}
	}
	for _, t := range earlier {
		for i, f := range t.Files {
			if _, wanted := donors[f.Key]; wanted {
				donors[f.Key] = donor{t, &t.Files[i]}
			}
		}
	}
	linked := make([]bool, len(u.Files))
	return linked, u.each(ctx, func(i int, name string) error {
		d := donors[u.Files[i].Key]
		if d.tree == nil || os.Link(filepath.Join(d.tree.Dir, d.file.Name), name) != nil {
			return nil //nolint:nilerr // it may have been dropped meanwhile, and is then fetched
		}
		shared := u.Files[i]
		shared.Modified = d.file.Modified
		if u.Check(shared) != nil || !shared.holds(name, index.GetEntries()[i]) {
			return os.Remove(name)
		}
		u.Files[i], linked[i] = shared, true
		return nil
	})
}

// holds reports whether a file has an entry's bytes, and notes their sums. Its date cannot tell of a failing device.
func (f File) holds(name string, e *Entry) bool {
	r, err := os.Open(name)
	if err != nil {
		return false
	}
	defer r.Close()
	var data []byte
	var at int64
	for i, c := range e.GetChunks() {
		data = slices.Grow(data[:0], int(c.GetSize()))[:c.GetSize()]
		if _, err := io.ReadFull(r, data); err != nil || blake3.Sum256(data) != hash(c.GetHash()) {
			return false
		}
		f.Sums[i] = Sum{at, int64(len(data)), crc32.ChecksumIEEE(data)}
		at += int64(len(data))
	}
	return true
}

// want is a chunk, and where in which file it goes.
type want struct {
	*Chunk
	file *File
	at   int64
	sum  *Sum
}

// plan divides the chunks that are needed into runs that lie close together.
func (u *unpacking) plan(index *Index, linked []bool) (runs [][]want, err error) {
	var wants []want
	for i, e := range index.GetEntries() {
		var at int64
		for k, c := range e.GetChunks() {
			switch w := (want{c, &u.Files[i], at, &u.Files[i].Sums[k]}); {
			case linked[i]:
			case len(c.GetInline()) > 0:
				runs = append(runs, []want{w})
			case w.end() > u.packs[c.GetPack()].Size:
				return nil, fmt.Errorf("%w: %s lies beyond its pack", ErrInvalid, e.Path())
			default:
				wants = append(wants, w)
			}
			at += int64(c.GetSize())
		}
	}
	slices.SortFunc(wants, func(a, b want) int {
		return cmp.Or(cmp.Compare(a.GetPack(), b.GetPack()), cmp.Compare(a.GetOffset(), b.GetOffset()))
	})
	for len(wants) > 0 {
		n := 1
		for n < len(wants) && wants[n].GetPack() == wants[0].GetPack() && wants[n].GetOffset() <= wants[n-1].end()+maxGap &&
			(wants[n].end()-wants[0].GetOffset() <= maxRun || wants[n].end() == wants[n-1].end()) {
			n++
		}
		runs, wants = append(runs, wants[:n]), wants[n:]
	}
	// The start of every pack first: they have different owners among the caches.
	slices.SortStableFunc(runs, func(a, b []want) int { return cmp.Compare(a[0].GetOffset(), b[0].GetOffset()) })
	return runs, nil
}

func (w want) end() int64 { return w.GetOffset() + int64(w.GetLength()) }

type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

func (u *unpacking) fetch(ctx context.Context, runs [][]want) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*maxChunk))
	if err != nil {
		return err
	}
	defer decoder.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = Spread(ctx, len(runs), fetchers, func() func(int) error { // the cause has the first error
		var packed appender
		var plain []byte
		one := func(run []want) (err error) {
			first := run[0]
			if len(first.GetInline()) > 0 {
				return u.write(first, first.GetInline())
			}
			end := slices.MaxFunc(run, func(a, b want) int { return cmp.Compare(a.end(), b.end()) }).end()
			packed = slices.Grow(packed[:0], int(end-first.GetOffset()))
			if err := u.packs[first.GetPack()].Copy(ctx, &packed, first.GetOffset(), end-first.GetOffset()); err != nil {
				return err
			}
			for _, w := range run {
				if plain, err = decoder.DecodeAll(packed[w.GetOffset()-first.GetOffset():][:w.GetLength()], plain[:0]); err != nil {
					return fmt.Errorf("%w: %s: %w", ErrInvalid, w.file.Name, err)
				}
				if err := u.write(w, plain); err != nil {
					return err
				}
			}
			return nil
		}
		return func(i int) error {
			if err := one(runs[i]); err != nil {
				cancel(err)
			}
			return nil
		}
	})
	return context.Cause(ctx)
}

func (u *unpacking) write(w want, data []byte) error {
	if len(data) != int(w.GetSize()) || blake3.Sum256(data) != hash(w.GetHash()) {
		return fmt.Errorf("%w: %s does not match its hash", ErrInvalid, w.file.Name)
	}
	*w.sum = Sum{w.at, int64(len(data)), crc32.ChecksumIEEE(data)}
	f, err := os.OpenFile(filepath.Join(u.Dir, w.file.Name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, w.at)
	return errors.Join(err, execfile.Close(f, w.file.Executable()))
}

// finish makes a link or an empty file, and gives a file its mode and date. Links come last, so that nothing is written through one.
func (f *File) finish(name string) error {
	switch {
	case f.Kind == Entry_KIND_FOLDER:
		return nil
	case f.Kind == Entry_KIND_LINK:
		return os.Symlink(f.Target, name)
	case f.Size == 0:
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			return err
		}
	}
	if err := cmp.Or(os.Chmod(name, f.Mode()), os.Chtimes(name, f.Modified, f.Modified)); err != nil {
		return err
	}
	info, err := os.Lstat(name)
	if err == nil {
		f.Modified = info.ModTime()
	}
	return err
}
