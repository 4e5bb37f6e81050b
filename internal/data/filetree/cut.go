package filetree

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"

	"github.com/restic/chunker"
	"github.com/zeebo/blake3"
)

// Chunks of large files have half a MiB or so. A change to any of these would have every file stored anew.
const (
	minChunk    = 256 << 10
	averageBits = 18
	polynomial  = chunker.Pol(0x3DA3358B4DC173)
)

// section is how much of a large file one core cuts at a time.
const section = 16 << 20

// A cutter divides files into chunks. It is safe for concurrent use.
type cutter struct {
	buffers sync.Pool
	cores   chan struct{}
}

func newCutter() *cutter {
	return &cutter{
		buffers: sync.Pool{New: func() any { return new([maxChunk]byte) }},
		cores:   make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
}

func chunkOf(data []byte) *Chunk {
	sum := blake3.Sum256(data)
	return &Chunk{Hash: sum[:], Size: uint32(len(data))}
}

// cut gives the same chunks as one pass from the start would. Where a chunk ends depends only on where it starts, so
// each section is cut by itself, on the guess that a chunk starts with it. A few chunks on, the guess falls into step.
func (c *cutter) cut(ctx context.Context, r io.ReaderAt, size int64) (chunks []*Chunk, err error) {
	guesses := make([]map[int64]*Chunk, size/section+1)
	err = Spread(ctx, len(guesses), cap(c.cores), func() func(int) error {
		return func(i int) error {
			guesses[i] = map[int64]*Chunk{}
			return c.pass(r, int64(i)*section, size, func(at int64, chunk *Chunk) bool {
				guesses[i][at] = chunk
				return at+int64(chunk.GetSize()) < int64(i+1)*section
			})
		}
	})
	for at := int64(0); at < size && err == nil; {
		guessed := func() *Chunk { return guesses[at/section][at] }
		add := func(_ int64, chunk *Chunk) bool {
			chunks, at = append(chunks, chunk), at+int64(chunk.GetSize())
			return at < size && guessed() == nil
		}
		if chunk := guessed(); chunk != nil {
			add(at, chunk)
		} else {
			err = c.pass(r, at, size, add)
		}
	}
	return chunks, err
}

// pass calls more with each chunk from an offset on, until that returns false.
func (c *cutter) pass(r io.ReaderAt, at, size int64, more func(at int64, chunk *Chunk) bool) error {
	c.cores <- struct{}{}
	defer func() { <-c.cores }()
	buffer := c.buffers.Get().(*[maxChunk]byte)
	defer c.buffers.Put(buffer)
	rest := io.NewSectionReader(r, at, size-at)
	if size-at <= minChunk { // as are most files, which are not worth a chunker
		n, err := io.ReadFull(rest, buffer[:size-at])
		if n > 0 && err == nil {
			more(at, chunkOf(buffer[:n]))
		}
		return shrank(err)
	}
	chunks := chunker.New(rest, polynomial, chunker.WithBoundaries(minChunk, maxChunk), chunker.WithAverageBits(averageBits))
	for at < size {
		chunk, err := chunks.Next(buffer[:])
		if err != nil || !more(at, chunkOf(chunk.Data)) {
			return shrank(err)
		}
		at += int64(chunk.Length)
	}
	return nil
}

var errChanged = errors.New("it changed while it was being sent")

func shrank(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errChanged
	}
	return err
}
