package content

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.org/tess/internal/platform/turn"
)

// The block protocol is one request,
//
//	GET /v1/blocks/{file}?from=F&blocks=N&beat=MILLISECONDS&delay=BOOL&steps=BOOL
//
// answered by frames that each start with a tag byte. An error that comes before any
// frame is sent as its HTTP status instead.
const (
	// Route is the pattern under which Handler must be mounted.
	Route      = "GET " + pathPrefix + "{file}"
	pathPrefix = "/v1/blocks/"

	// unitHeader is on every reply, since a client of release 0.8 would otherwise expect wide blocks.
	unitHeader = "Tess-Block-Size"
	// reachedHeader has the server's clock when the request reached it, in microseconds. Release 0.8 sends none.
	reachedHeader = "Tess-Reached"

	frameFile  = 'F' // size (8 bytes) and hash; once, before the blocks
	frameBlock = 'B' // the proof (whole for the first block, then its fresh part) and the data
	frameBeat  = '.' // the server is alive and has nothing yet
	frameStall = ',' // the same, and its archive is holding the request up; not to one with neither delay nor blocks
	frameStep  = '+' // the same as frameBeat, and the reading that it waits for has gone a step further; only to a request with steps
	frameError = 'E' // status (2 bytes), length (2 bytes), message; ends the reply

	maxMessage = 2048
	minBeat    = 5 * time.Millisecond
	// firstBeat comes early, so that a client can put its link to other use while this server is not ready.
	firstBeat = 100 * time.Millisecond
)

// A buffer holds the frames of BatchBlocks blocks.
type buffer [BatchBlocks * (1 + MaxProofLen + BlockSize)]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }} //nolint:gochecknoglobals // it holds no state

// Request asks for Count blocks of catalogue entry File from block First.
type Request struct {
	File         uint64
	First, Count int64
	// MayDelay says that the client would rather have ErrDelayed than wait, if it asks for blocks.
	MayDelay bool
	// HTTP carries the bearer token and any other headers.
	HTTP *http.Request
}

// End returns the block after the last that is asked for, of a file of the given size.
func (r Request) End(size int64) (int64, error) {
	end := r.First + r.Count
	if end > Blocks(size) {
		return 0, fmt.Errorf("%d blocks from block %d are past the end of a file of %d bytes: %w", r.Count, r.First, size, ErrBadRequest)
	}
	return end, nil
}

// Range returns the bytes of a file that Sender.Send needs, with that tree.
func (r Request) Range(tree *Tree) (offset, length int64) {
	first, end := tree.cover(r.First, r.First+r.Count)
	return min(first*BlockSize, tree.Size), max(Bytes(tree.Size, first, end), 0)
}

// Handler serves the block protocol. serve authorises the request and then calls
// Sender.Send. It may take as long as it needs, to hash a file say: the client gets
// heartbeats meanwhile. The error that it returns reaches the client with its class.
func Handler(serve func(context.Context, Request, *Sender) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		file, err1 := strconv.ParseUint(r.PathValue("file"), 10, 64)
		w.Header().Set(unitHeader, strconv.Itoa(BlockSize))
		w.Header().Set(reachedHeader, strconv.FormatInt(time.Now().UnixMicro(), 10))
		first, err2 := strconv.ParseUint(query.Get("from"), 10, maxDepth+1)
		count, err3 := strconv.ParseUint(query.Get("blocks"), 10, maxDepth+1)
		beat, err4 := strconv.ParseUint(query.Get("beat"), 10, 32)
		if err1 != nil || err2 != nil || err3 != nil || err4 != nil {
			http.Error(w, "want "+pathPrefix+"FILE?from=BLOCK&blocks=COUNT&beat=MILLISECONDS, all whole numbers", http.StatusBadRequest)
			return
		}
		s := &Sender{w: w, beat: frameBeat, req: Request{file, int64(first), int64(count), query.Get("delay") == "true", r}}
		s.wantsSteps = query.Get("steps") == "true"
		defer func() {
			if s.buf != nil {
				buffers.Put(s.buf)
			}
		}()
		w.Header().Set("Content-Type", "application/octet-stream")
		s.startBeats(max(time.Duration(beat)*time.Millisecond, minBeat))
		defer s.stopBeats()
		if err := cmp.Or(serve(r.Context(), s.req, s), s.flush()); err != nil { // the blocks before a fault are good
			s.fail(err)
		}
	})
}

// Sender writes the reply to one Request.
type Sender struct {
	// Pace, if set, is called with the number of the file's bytes that are about to leave, up to WideSize at a time.
	Pace func(bytes int) error

	req  Request
	file File
	end  int64 // of the request, within the file
	// frames are gathered up to the end of a batch, since each write costs several hand-overs between goroutines.
	frames  []byte
	buf     *buffer // that has them, from the first block on: thousands of requests may wait for their files
	batcher Batcher
	framed  int // the file's bytes in them

	mu      turn.Lock // orders heartbeats and frames
	w       http.ResponseWriter
	beats   *time.Timer // nil once the reply has ended
	beat    byte
	started bool
	sent    int64

	wantsSteps bool
	steps      func() int64 // nil unless they are being told
	told       int64
}

// Send answers the request from a file's tree and its bytes. data must yield the
// request's Range. Each block is verified first, so ErrCorrupt means that the data or
// the tree has changed since the tree was built.
func (s *Sender) Send(tree *Tree, data io.Reader) error {
	if err := s.Begin(tree.File); err != nil {
		return err
	}
	v, p, buf := Verifier{File: tree.File}, prover{Tree: tree}, buffers.Get().(*buffer)
	defer buffers.Put(buf)
	first, end := tree.cover(s.req.First, s.end)
	for i := first; i < end; {
		next := min((i+WideBlocks)&^(WideBlocks-1), end)
		read := buf[:Bytes(tree.Size, i, next)]
		if _, err := io.ReadFull(data, read); err != nil {
			return fmt.Errorf("read block %d: %w", i, unexpectedEOF(err))
		}
		p.hash(i, read)
		for index := max(i, s.req.First); index < min(next, s.end); index++ {
			proof, err := p.prove(index, sentProofLen(tree.Size, s.req.First, index))
			if err != nil {
				return err
			}
			b := Block{index, proof, read[(index-i)*BlockSize:][:BlockLen(tree.Size, index)]}
			if err := v.Verify(b); err != nil {
				return err
			} else if err := s.Block(b); err != nil {
				return err
			}
		}
		i = next
	}
	return nil
}

// Begin names the file, for a server that keeps proofs and not a tree. Block follows
// for each block of the request, in order.
func (s *Sender) Begin(f File) (err error) {
	if s.end, err = s.req.End(f.Size); err != nil {
		return err
	}
	s.file = f
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.write(append(binary.BigEndian.AppendUint64([]byte{frameFile}, uint64(f.Size)), f.Hash[:]...))
}

// Block sends the next block.
func (s *Sender) Block(b Block) error {
	if s.buf == nil {
		s.buf = buffers.Get().(*buffer)
		s.frames = s.buf[:0]
	}
	size, last := s.file.Size, s.batcher.Ends(b.Index) || b.Index+1 == s.end
	proof, data := b.Proof[:sentProofLen(size, s.req.First, b.Index)], b.Data
	s.frames, s.framed = append(append(append(s.frames, frameBlock), proof...), data...), s.framed+len(data)
	if !last {
		return nil
	}
	return s.flush()
}

func (s *Sender) flush() error {
	frames, framed := s.frames, s.framed
	if framed == 0 {
		return nil
	}
	s.frames, s.framed = frames[:0], 0
	for left := framed; s.Pace != nil && left > 0; left -= WideSize {
		if err := s.Pace(min(left, WideSize)); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.write(frames)
	if err == nil {
		s.sent += int64(framed)
	}
	return err
}

// Stalled says whether the server is waiting for an archive that sends nothing, or next to nothing.
func (s *Sender) Stalled(stalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	beat := byte(frameBeat)
	if stalled && (s.req.MayDelay || s.req.Count > 0) {
		beat = frameStall
	}
	if beat != s.beat && s.beats != nil {
		s.beat = beat
		s.beats.Reset(0)
	}
}

// Awaits says that the request waits for a reading whose steps are counted, or with nil that it no longer does.
// The client is told whenever that count has changed, and so need not guess whether the wait will end.
func (s *Sender) Awaits(steps func() int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps = nil; steps != nil && s.wantsSteps {
		s.steps, s.told = steps, steps()
	}
}

func (s *Sender) nextBeat() byte {
	if before := s.told; s.steps != nil && s.beat == frameBeat {
		if s.told = s.steps(); s.told != before {
			return frameStep
		}
	}
	return s.beat
}

// Sent is the number of the file's bytes written so far.
func (s *Sender) Sent() int64 { return s.sent }

func sentProofLen(size, first, index int64) int {
	if index == first {
		return ProofLen(size)
	}
	return FreshProofLen(size, index)
}

func (s *Sender) write(frames []byte) error {
	s.started = true
	_, err := s.w.Write(frames)
	return err
}

func (s *Sender) startBeats(every time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats = time.AfterFunc(min(every, firstBeat), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.beats != nil && s.write([]byte{s.nextBeat()}) == nil && http.NewResponseController(s.w).Flush() == nil {
			s.beats.Reset(every)
		}
	})
}

func (s *Sender) stopBeats() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats.Stop()
	s.beats = nil
}

func (s *Sender) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.started {
		s.started = true
		http.Error(s.w, err.Error(), Status(err))
		return
	}
	_ = s.write(AppendError([]byte{frameError}, err)) // a client that has gone needs no reason
}

// AppendError encodes err for ReadError.
func AppendError(b []byte, err error) []byte {
	message := err.Error()
	message = message[:min(len(message), maxMessage)]
	b = binary.BigEndian.AppendUint16(b, uint16(Status(err)))
	b = binary.BigEndian.AppendUint16(b, uint16(len(message)))
	return append(b, message...)
}

// ReadError returns the error that AppendError encoded, or the one that prevented reading it.
func ReadError(r io.Reader) error {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return unexpectedEOF(err)
	}
	message := make([]byte, binary.BigEndian.Uint16(head[2:]))
	if _, err := io.ReadFull(r, message); err != nil {
		return unexpectedEOF(err)
	}
	return FromStatus(int(binary.BigEndian.Uint16(head[:])), string(message))
}
