package local

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// The blocks that one job streams can stay for later ones, in a file with holes that is an item of the store like any input.
// It is held only while it is read or written, so it gives up its room at any time.
//
// A block is in one of three states: absent, on its way to the disk, and held. Only the first and last can be seen, by a bit in memory.
// It was proved against its file's hash as it came. A checksum of those bytes follows it to the disk, and is compared each time
// before the block is given out. So a reader gets the file's own bytes, or else what the source sends.

// unwrittenBytes bounds the blocks on their way to the disk. A slow disk keeps fewer, and holds no reader up.
const unwrittenBytes = 64 << 20

// batchBlocks are read or written in one call.
const batchBlocks = 16

var castagnoli = crc32.MakeTable(crc32.Castagnoli) //nolint:gochecknoglobals // it never changes

// sparse is what an item has of its file. On the disk, the checksums follow the file's last byte.
type sparse struct {
	size int64
	salt uint32           // so that no other block's checksum fits, of this file or another
	held map[int64]uint64 // 64 blocks to a word; guarded by the store's mu
}

func (b *sparse) has(block int64) bool { return b.held[block/64]>>(block%64)&1 != 0 }

func (b *sparse) sumsAt(block int64) int64 { return b.size + crc32.Size*block }

func (b *sparse) sums(first int64, data []byte) (sums []byte) {
	for ; len(data) > 0; first++ {
		n := min(len(data), content.BlockSize)
		sums, data = binary.BigEndian.AppendUint32(sums, crc32.Update(b.salt+uint32(first), castagnoli, data[:n])), data[n:]
	}
	return sums
}

// A Fetch writes a range of an input's verified bytes.
type Fetch = func(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error

// A Rereader answers one attempt's streamed reads from the machine's disk, as far as it can. It is safe for concurrent use.
type Rereader struct {
	Store *Store
	// Keeps is set if the blocks that it has to fetch are to stay.
	Keeps bool
	// Spared hears of the bytes that need not be fetched.
	Spared func(bytes int64)
}

// Read is fetch, for only the stretch from the first block that the machine lacks to the last. So it makes one request at most, unless a block is damaged.
func (r *Rereader) Read(ctx context.Context, fetch Fetch, w io.Writer, in *api.Input, offset, length int64) error {
	file, end := in.GetFile(), offset+length
	if len(file.GetHash()) == 0 || length <= 0 || offset < 0 || end > file.GetSize() { // without a hash, nothing says that two jobs get the same bytes
		return fetch(ctx, w, in, offset, length)
	}
	from, to := r.Store.lacking(file, offset, end)
	at, err := r.fromDisk(w, file, offset, from)
	for err == nil && at < end {
		if at < from || at >= to { // the disk has failed
			to = end
		}
		if err = fetch(ctx, r.tee(w, file, at), in, at, to-at); err == nil {
			at, err = r.fromDisk(w, file, to, end)
		}
	}
	return err
}

// blocksKey is what a capability names, so an attempt finds only the blocks that a cache would send it. To know a hash is not enough.
func blocksKey(file *api.File) key {
	return key{content: "blocks " + string(file.Digest())}
}

// lacking returns the part of a range that must be fetched.
func (s *Store) lacking(file *api.File, offset, end int64) (from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.items[blocksKey(file)]
	if it == nil || !it.arrived() {
		return offset, end
	}
	first, last := offset/content.BlockSize, content.Blocks(end)
	for first < last && it.sparse.has(first) {
		first++
	}
	for last-1 > first && it.sparse.has(last-1) {
		last--
	}
	return min(max(first*content.BlockSize, offset), end), min(last*content.BlockSize, end)
}

// fromDisk writes as much of a range as it finds sound, and returns how far it got. Its error is w's.
func (r *Rereader) fromDisk(w io.Writer, file *api.File, at, end int64) (int64, error) {
	if at == end {
		return at, nil
	}
	it := r.Store.holdBlocks(file, at, end)
	if it == nil {
		return at, nil
	}
	defer Items{it}.Release()
	f, err := os.Open(it.top)
	if err != nil {
		it.Spoil()
		return at, nil //nolint:nilerr // the source has it too
	}
	defer f.Close()
	buffer := batches.Get().(*batch)
	defer batches.Put(buffer)
	for b := it.sparse; at < end; {
		first := at / content.BlockSize
		data := buffer[:content.Bytes(b.size, first, min(first+batchBlocks, content.Blocks(end)))]
		if !b.read(f, first, data) {
			it.Spoil()
			break
		}
		start := first * content.BlockSize
		n, err := w.Write(data[at-start : min(end-start, int64(len(data)))])
		if at += int64(n); err != nil {
			return at, err
		}
		r.Spared(int64(n))
	}
	return at, nil
}

// read reports whether it has filled data with sound blocks.
func (b *sparse) read(f *os.File, first int64, data []byte) bool {
	stored := make([]byte, crc32.Size*content.Blocks(int64(len(data))))
	_, err := f.ReadAt(data, first*content.BlockSize)
	if err == nil {
		_, err = f.ReadAt(stored, b.sumsAt(first))
	}
	return err == nil && string(stored) == string(b.sums(first, data))
}

// holdBlocks returns an item to release, or nil if it no longer has all of a range.
func (s *Store) holdBlocks(file *api.File, offset, end int64) (it *Item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if it = s.items[blocksKey(file)]; it == nil || !it.arrived() {
		return nil
	}
	for block := offset / content.BlockSize; block < content.Blocks(end); block++ {
		if !it.sparse.has(block) {
			return nil
		}
	}
	it.takeDown()
	it.users++
	return it
}

type batch = [batchBlocks * content.BlockSize]byte

var batches = sync.Pool{New: func() any { return new(batch) }} //nolint:gochecknoglobals // it holds no state

func (r *Rereader) tee(w io.Writer, file *api.File, offset int64) io.Writer {
	if !r.Keeps || r.Store.inputs.keep == 0 {
		return w
	}
	return &tee{w: w, store: r.Store, file: file, at: offset}
}

// A tee keeps the whole blocks that pass through it in one write, as a cache's do.
type tee struct {
	w     io.Writer
	store *Store
	file  *api.File
	at    int64
}

// Missed is how a source says that the cache lacked some of the bytes.
func (t *tee) Missed(bytes int64) {
	if counter, ok := t.w.(interface{ Missed(int64) }); ok {
		counter.Missed(bytes)
	}
}

func (t *tee) Write(p []byte) (int, error) {
	size, end := t.file.GetSize(), t.at+int64(len(p))
	last := end / content.BlockSize
	if end == size {
		last = content.Blocks(size)
	}
	for first := content.Blocks(t.at); first < last; first += batchBlocks {
		t.store.keepBlocks(t.file, first, p[first*content.BlockSize-t.at:][:content.Bytes(size, first, min(first+batchBlocks, last))])
	}
	t.at = end
	return t.w.Write(p)
}

// keepBlocks sends a batch on its way to the disk, unless too many are.
func (s *Store) keepBlocks(file *api.File, first int64, data []byte) {
	if s.unwritten.Add(int64(len(batch{}))) > unwrittenBytes {
		s.unwritten.Add(-int64(len(batch{})))
		return
	}
	buffer := batches.Get().(*batch)
	data = buffer[:copy(buffer[:], data)]
	s.writing.Go(func() {
		defer s.unwritten.Add(-int64(len(buffer)))
		defer batches.Put(buffer)
		it, _ := s.hold(wish{key: blocksKey(file), shelf: &s.inputs, fetch: func(_ context.Context, it *Item) error {
			it.sparse = &sparse{size: file.GetSize(), salt: rand.Uint32(), held: map[int64]uint64{}}
			return nil
		}})
		defer Items{it}.Release()
		if <-it.done; it.writeBlocks(first, data) != nil {
			it.Spoil()
		}
	})
}

func (it *Item) writeBlocks(first int64, data []byte) error {
	f, err := os.OpenFile(it.top, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	b := it.sparse
	if _, err := f.WriteAt(data, first*content.BlockSize); err != nil {
		return err
	}
	if _, err := f.WriteAt(b.sums(first, data), b.sumsAt(first)); err != nil {
		return err
	}
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	it.charge(false)
	for block := first; block < first+content.Blocks(int64(len(data))); block++ {
		if !b.has(block) {
			b.held[block/64] |= 1 << (block % 64)
			it.Size += content.BlockSize
		}
	}
	if it.charge(true); it.shelf.overfull() && len(it.shelf.unused) == 0 { // writes that overlap could hold it for ever
		it.hide()
	}
	return nil
}
