package filetree

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/blake3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.org/tess/internal/data/parcel"
)

const (
	// MaxInline is the most new bytes that travel in the index. An edit then costs one upload, and no pack is tiny.
	MaxInline = 256 << 10

	smallPack    = 16 << 20
	largePack    = 128 << 20
	fewPacks     = 3       // whose uploads have all of a process's lanes; with more, each connection is too short to leave slow start
	mostNewPacks = 24      // of each kind that divide keeps apart; every binding lists them all
	spoolBytes   = 1 << 30 // of packs on the local disk at once, before compression
	packSample   = 8
)

// missing is a chunk that has no place yet, and where to read it.
type missing struct {
	*Chunk
	source Source
	at     int64
	small  bool // its file is
}

func (d *Draft) missing() (all []missing) {
	seen := map[hash]bool{}
	for _, s := range d.sources {
		at, small := int64(0), s.Size() <= MaxInline
		for _, c := range s.GetChunks() {
			if _, placed := d.places[hash(c.GetHash())]; !placed && !seen[hash(c.GetHash())] {
				seen[hash(c.GetHash())], all = true, append(all, missing{c, s, at, small})
			}
			at += int64(c.GetSize())
		}
	}
	return all
}

// Missing is how many bytes Store would send in packs, before compression.
func (d *Draft) Missing() int64 {
	_, packs := d.divide()
	return sizeOf(slices.Concat(packs...))
}

func sizeOf(chunks []missing) (size int64) {
	for _, m := range chunks {
		size += int64(m.GetSize())
	}
	return size
}

func partition(chunks []missing, test func(missing) bool) (yes, no []missing) {
	for _, m := range chunks {
		if test(m) {
			yes = append(yes, m)
		} else {
			no = append(no, m)
		}
	}
	return yes, no
}

// divide says which of the missing chunks travel in the index, and which in each new pack. A change to a shared tree costs
// the pack that it is in. So what has just been edited stays out of packs, and small files stay apart from large ones.
// What has outlived one pack stays apart from what is new, or it would be sent with every change.
func (d *Draft) divide() (inline []missing, packs [][]missing) {
	all := d.missing()
	if sizeOf(all) <= MaxInline {
		return all, nil
	}
	if d.only == nil {
		return nil, intoPacks(all)
	}
	isNew := func(m missing) bool { return !d.evicted[hash(m.GetHash())] }
	if edited, rest := partition(all, isNew); sizeOf(edited) <= MaxInline {
		inline, all = edited, rest
	}
	small, large := partition(all, func(m missing) bool { return m.small })
	if sizeOf(inline)+sizeOf(small) <= MaxInline {
		inline, small = append(inline, small...), nil
	}
	for _, chunks := range [][]missing{small, large} {
		fresh, evicted := partition(chunks, isNew)
		packs = append(packs, intoPacks(fresh)...)
		for _, part := range betweenFiles(evicted) {
			packs = append(packs, intoPacks(part)...)
		}
	}
	return inline, packs
}

// betweenFiles cuts chunks into a few parts of whole files, so that the next change among them costs only its part.
func betweenFiles(all []missing) (parts [][]missing) {
	const few = 4
	share, start, size := max(sizeOf(all)/few, MaxInline), 0, int64(0)
	for at := 0; at < len(all); {
		end := at + 1
		for end < len(all) && all[end].source.Entry == all[at].source.Entry {
			end++
		}
		file := sizeOf(all[at:end])
		if at > start && (size >= share || file >= share) {
			parts, start, size = append(parts, all[start:at]), at, 0
		}
		at, size = end, size+file
	}
	return append(parts, all[start:])
}

func intoPacks(all []missing) (packs [][]missing) {
	total := sizeOf(all)
	for count := packCount(total); len(all) > 0; count-- {
		n, size := 0, int64(0)
		for ; n < len(all) && size*count < total; n++ {
			size += int64(all[n].GetSize())
		}
		packs, all, total = append(packs, all[:n]), all[n:], total-size
	}
	return packs
}

func (m missing) load(buffer []byte) ([]byte, error) {
	data := buffer[:m.GetSize()]
	err := m.source.Read(func(r Contents) error {
		n, err := r.ReadAt(data, m.at)
		if n == len(data) && blake3.Sum256(data) == hash(m.GetHash()) {
			return nil
		}
		if err == nil || err == io.EOF { //nolint:errorlint // as ReadAt returns it
			err = fmt.Errorf("%s: %w", m.source.Local, errChanged)
		}
		return err
	})
	return data, err
}

// A Pack is ready to be stored as one object.
type Pack struct {
	Members []parcel.Source
	Table   []byte   // which is also one of them
	Sample  []uint64 // a few of its chunks, as Draft.Sample would pick them
	Bytes   int64    // of its chunks, before compression
}

// packCount divides new bytes into small packs up to a few of them, and beyond that into large ones.
func packCount(bytes int64) int64 {
	small, large := (bytes+smallPack-1)/smallPack, (bytes+largePack-1)/largePack
	return min(max(min(small, fewPacks), large), mostNewPacks)
}

// Store gives a place to every chunk that has none. It calls put, several at once, to store a pack and name its object.
func (d *Draft) Store(ctx context.Context, put func(context.Context, Pack) (object string, err error)) error {
	inline, packed := d.divide()
	for _, m := range inline {
		data, err := m.load(make([]byte, m.GetSize()))
		if err != nil {
			return err
		}
		d.places[hash(m.GetHash())] = place{chunk: &Chunk{Inline: data}}
	}
	if len(packed) == 0 {
		return nil
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	type stored struct {
		object string
		table  Table
	}
	var packs []*stored
	g, ctx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(spoolBytes)
	for _, chunks := range packed {
		pack, size := &stored{}, sizeOf(chunks)
		weight := min(size, spoolBytes/2)
		packs = append(packs, pack)
		g.Go(func() error {
			if err := room.Acquire(ctx, weight); err != nil {
				return err
			}
			defer room.Release(weight)
			return spool(ctx, encoder, chunks, &pack.table, func(data parcel.Source, table []byte) (err error) {
				pack.object, err = put(ctx, Pack{[]parcel.Source{data, parcel.Bytes(TableName, table)}, table, sample(pack.table.GetChunks(), packSample), size})
				return err
			})
		})
	}
	err = g.Wait()
	for _, pack := range packs {
		for _, c := range pack.table.GetChunks() {
			d.places[hash(c.GetHash())] = place{pack.object, c}
		}
	}
	return err
}

// spool compresses chunks into a temporary file, fills in their table, and calls use with the two.
func spool(ctx context.Context, encoder *zstd.Encoder, chunks []missing, table *Table, use func(data parcel.Source, table []byte) error) error {
	f, err := os.CreateTemp("", "tess-pack-")
	if err != nil {
		return err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	w, plain := bufio.NewWriterSize(f, 1<<20), make([]byte, maxChunk)
	var packed []byte
	var size int64
	for _, m := range chunks {
		if err := ctx.Err(); err != nil {
			return err
		}
		data, err := m.load(plain)
		if err != nil {
			return err
		}
		packed = encoder.EncodeAll(data, packed[:0])
		if _, err := w.Write(packed); err != nil {
			return err
		}
		table.Chunks = append(table.Chunks, &Chunk{Hash: m.GetHash(), Size: m.GetSize(), Offset: size, Length: uint32(len(packed))})
		size += int64(len(packed))
	}
	listed, err := encode(table)
	if err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	data := parcel.Source{Name: DataName, Open: func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(f, 0, size)), nil }}
	return use(data, listed)
}
