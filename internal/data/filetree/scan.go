package filetree

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zeebo/blake3"
	"golang.org/x/sync/errgroup"
)

// Source is a local file, folder or link. Its entry has no chunks.
type Source struct {
	*Entry
	Local string // the file's path, or "" if Data is its contents
	Data  []byte
}

// Contents is an open file.
type Contents interface {
	io.ReadSeeker
	io.ReaderAt
}

// Read calls use with the file's bytes.
func (s Source) Read(use func(Contents) error) error {
	if s.Local == "" {
		return use(bytes.NewReader(s.Data))
	}
	f, err := os.Open(s.Local)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

type hash = [hashSize]byte

// A Draft is a tree on its way to the stores. It is not safe for concurrent use.
type Draft struct {
	sources []Source
	kept    []*Entry
	places  map[hash]place
	only    map[hash]bool // if set, a pack that holds any other chunk is not used
	evicted map[hash]bool // the chunks of the packs that were not used
}

// place is where a chunk is stored. With no pack, it is inline.
type place struct {
	pack  string
	chunk *Chunk
}

// Scan reads and hashes the sources.
func Scan(ctx context.Context, sources []Source) (*Draft, error) {
	d := &Draft{sources: slices.Clone(sources), places: map[hash]place{}}
	slices.SortFunc(d.sources, func(a, b Source) int { return bytes.Compare(a.GetName(), b.GetName()) })
	c := newCutter()
	return d, Spread(ctx, len(sources), runtime.GOMAXPROCS(0), func() func(int) error {
		return func(i int) error {
			s := d.sources[i]
			if !s.IsFile() {
				return nil
			}
			return s.Read(func(r Contents) error {
				size, err := r.Seek(0, io.SeekEnd)
				if err == nil {
					s.Chunks, err = c.cut(ctx, r, size)
				}
				if errors.Is(err, errChanged) {
					return fmt.Errorf("%s: %w", s.Local, err)
				}
				return err
			})
		}
	})
}

// Spread does n things with so many workers, each of which start makes. It stops at the first error.
func Spread(ctx context.Context, n, workers int, start func() func(i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(workers, n) {
		g.Go(func() (err error) {
			do := start()
			for i := int(next.Add(1) - 1); i < n && err == nil; i = int(next.Add(1) - 1) {
				if err = ctx.Err(); err == nil {
					err = do(i)
				}
			}
			return err
		})
	}
	return g.Wait()
}

// Keep adds the entries of a stored tree that wanted picks, and notes where all its chunks are.
func (d *Draft) Keep(earlier *Index, packs []string, wanted func(name string) bool) {
	for _, e := range earlier.GetEntries() {
		keep := wanted(e.Path())
		if keep {
			d.kept = append(d.kept, e)
		}
		for _, c := range e.GetChunks() {
			if len(c.GetInline()) == 0 {
				d.places[hash(c.GetHash())] = place{packs[c.GetPack()], c}
			} else if keep {
				d.places[hash(c.GetHash())] = place{chunk: c}
			}
		}
	}
}

// Share says that others may read the tree, and so the whole of its packs. Reuse then passes over a pack that holds anything else.
func (d *Draft) Share() {
	d.only, d.evicted = map[hash]bool{}, map[hash]bool{}
	for _, e := range d.entries() {
		for _, c := range e.GetChunks() {
			d.only[hash(c.GetHash())] = true
		}
	}
}

// Reuse notes where the chunks of a stored pack are, given its table.
func (d *Draft) Reuse(pack string, table []byte) error {
	t := &Table{}
	if err := decode(table, t); err != nil {
		return fmt.Errorf("read the table of %s: %w", pack, err)
	}
	if slices.ContainsFunc(t.GetChunks(), func(c *Chunk) bool { return !c.valid(1) }) {
		return fmt.Errorf("the table of %s is %w", pack, ErrInvalid)
	}
	foreign := d.only != nil && slices.ContainsFunc(t.GetChunks(), func(c *Chunk) bool { return !d.only[hash(c.GetHash())] })
	for _, c := range t.GetChunks() {
		if foreign {
			d.evicted[hash(c.GetHash())] = true
		} else if _, known := d.places[hash(c.GetHash())]; !known {
			d.places[hash(c.GetHash())] = place{pack, c}
		}
	}
	return nil
}

// Sample picks up to n of the chunks that have no place yet, by which the packs that hold them can be found.
func (d *Draft) Sample(n int) []uint64 {
	var chunks []*Chunk
	for _, m := range d.missing() {
		chunks = append(chunks, m.Chunk)
	}
	return sample(chunks, n)
}

// sample ranks chunks by their size over a number that their hash gives. So a chunk's chance goes with its size, and
// the few that stand for a pack are among the many that stand for a tree which has much of that pack.
func sample(chunks []*Chunk, n int) []uint64 {
	ranks := map[uint64]float64{}
	for _, c := range chunks {
		ranks[binary.BigEndian.Uint64(c.GetHash())] = float64(c.GetSize()) / (float64(binary.BigEndian.Uint32(c.GetHash()[8:])) + 1)
	}
	picked := slices.SortedFunc(maps.Keys(ranks), func(a, b uint64) int { return cmp.Or(cmp.Compare(ranks[b], ranks[a]), cmp.Compare(a, b)) })
	return picked[:min(n, len(picked))]
}

func (d *Draft) entries() []*Entry {
	entries := slices.Clone(d.kept)
	for _, s := range d.sources {
		entries = append(entries, s.Entry)
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return bytes.Compare(a.GetName(), b.GetName()) })
	return entries
}

// Identity hashes the files' names, kinds and bytes, but neither their dates nor where they are stored. It also adds up their sizes.
func (d *Draft) Identity() (sum []byte, size int64) {
	hasher := blake3.New()
	for _, e := range d.entries() {
		fmt.Fprintf(hasher, "%q %d %q %d\n", e.GetName(), e.GetKind(), e.GetTarget(), len(e.GetChunks()))
		for _, c := range e.GetChunks() {
			_, _ = hasher.Write(c.GetHash())
		}
		size += e.Size()
	}
	return hasher.Sum(nil), size
}

// Encode returns the index, once Store has returned, and the packs that it names.
func (d *Draft) Encode() (stored []byte, packs []string, err error) {
	index, numbers := &Index{Version: version}, map[string]uint32{}
	for _, e := range d.entries() {
		placed := &Entry{Name: e.GetName(), Kind: e.GetKind(), Target: e.GetTarget(), ModifiedNs: e.GetModifiedNs(), Origin: e.GetOrigin(), SameAs: e.GetSameAs()}
		for _, c := range e.GetChunks() {
			at := d.places[hash(c.GetHash())]
			if _, listed := numbers[at.pack]; !listed && at.pack != "" {
				numbers[at.pack], packs = uint32(len(packs)), append(packs, at.pack)
			}
			placed.Chunks = append(placed.Chunks, &Chunk{
				Hash: c.GetHash(), Size: c.GetSize(), Pack: numbers[at.pack], Offset: at.chunk.GetOffset(), Length: at.chunk.GetLength(), Inline: at.chunk.GetInline(),
			})
		}
		index.Entries = append(index.Entries, placed)
	}
	stored, err = encode(index)
	return stored, packs, err
}
