package content

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// The block protocol is one request,
//
//	GET /v1/blocks/{file}?first=F&count=N&beat=MILLISECONDS&delay=BOOL
//
// answered by frames that each start with a tag byte. An error that comes before any
// frame is sent as its HTTP status instead.
const (
	// Route is the pattern under which Handler must be mounted.
	Route      = "GET " + pathPrefix + "{file}"
	pathPrefix = "/v1/blocks/"

	frameFile  = 'F' // size (8 bytes) and hash; once, before the blocks
	frameBlock = 'B' // the proof (whole for the first block, then its fresh part) and the data
	frameBeat  = '.' // the server is alive and has nothing yet
	frameStall = ',' // the same, and its archive is sending nothing; only to a request with delay and no blocks
	frameError = 'E' // status (2 bytes), length (2 bytes), message; ends the reply

	maxMessage = 2048
	minBeat    = 5 * time.Millisecond
	// firstBeat comes early, so that a client can put its link to other use while this server is not ready.
	firstBeat = 100 * time.Millisecond
)

// Request asks for Count blocks of catalogue entry File from block First.
type Request struct {
	File         uint64
	First, Count int64
	// MayDelay says that the client would rather have ErrDelayed than wait, if it asks for blocks.
	MayDelay bool
	// HTTP carries the bearer token and any other headers.
	HTTP *http.Request
}

// Range returns the bytes that the request covers in a file of the given size.
func (r Request) Range(size int64) (offset, length int64) {
	offset = min(r.First*BlockSize, size)
	return offset, min(r.Count*BlockSize, size-offset)
}

// Handler serves the block protocol. serve authorises the request and then calls
// Sender.Send. It may take as long as it needs, to hash a file say: the client gets
// heartbeats meanwhile. The error that it returns reaches the client with its class.
func Handler(serve func(context.Context, Request, *Sender) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		file, err1 := strconv.ParseUint(r.PathValue("file"), 10, 64)
		first, err2 := strconv.ParseUint(query.Get("first"), 10, maxDepth+1)
		count, err3 := strconv.ParseUint(query.Get("count"), 10, maxDepth+1)
		beat, err4 := strconv.ParseUint(query.Get("beat"), 10, 32)
		if err1 != nil || err2 != nil || err3 != nil || err4 != nil {
			http.Error(w, "want "+pathPrefix+"FILE?first=BLOCK&count=BLOCKS&beat=MILLISECONDS, all whole numbers", http.StatusBadRequest)
			return
		}
		s := &Sender{w: w, beat: frameBeat, req: Request{file, int64(first), int64(count), query.Get("delay") == "true", r}}
		w.Header().Set("Content-Type", "application/octet-stream")
		s.startBeats(max(time.Duration(beat)*time.Millisecond, minBeat))
		defer s.stopBeats()
		if err := serve(r.Context(), s.req, s); err != nil {
			s.fail(err)
		}
	})
}

// Sender writes the reply to one Request.
type Sender struct {
	req  Request
	file File

	mu      sync.Mutex // orders heartbeats and frames
	w       http.ResponseWriter
	beats   *time.Timer // nil once the reply has ended
	beat    byte
	started bool
	sent    int64
}

// Send answers the request from a file's tree and its bytes. data must yield the
// request's Range. Each block is verified first, so ErrCorrupt means that the data or
// the tree has changed since the tree was built.
func (s *Sender) Send(tree *Tree, data io.Reader) error {
	if err := s.Begin(tree.File); err != nil {
		return err
	}
	proof, buf := make([]byte, ProofLen(tree.Size)), make([]byte, min(tree.Size, BlockSize))
	for i := s.req.First; i < s.req.First+s.req.Count; i++ {
		b := Block{i, proof, buf[:BlockLen(tree.Size, i)]}
		if err := tree.readProof(proof[:sentProofLen(tree.Size, s.req.First, i)], i); err != nil {
			return err
		}
		if _, err := io.ReadFull(data, b.Data); err != nil {
			return fmt.Errorf("read block %d: %w", i, unexpectedEOF(err))
		}
		if err := tree.Verify(b); err != nil {
			return err
		}
		if err := s.Block(b); err != nil {
			return err
		}
	}
	return nil
}

// Begin names the file, for a server that keeps proofs and not a tree. Block follows
// for each block of the request, in order.
func (s *Sender) Begin(f File) error {
	if s.req.First+s.req.Count > Blocks(f.Size) {
		return fmt.Errorf("%d blocks from block %d are past the end of a file of %d bytes: %w", s.req.Count, s.req.First, f.Size, ErrBadRequest)
	}
	s.file = f
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.write(binary.BigEndian.AppendUint64([]byte{frameFile}, uint64(f.Size)), f.Hash[:])
}

// Block sends the next block.
func (s *Sender) Block(b Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.write([]byte{frameBlock}, b.Proof[:sentProofLen(s.file.Size, s.req.First, b.Index)], b.Data)
	if err == nil {
		s.sent += int64(len(b.Data))
	}
	return err
}

// Stalled says whether the server is waiting for an archive that sends nothing.
func (s *Sender) Stalled(stalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	beat := byte(frameBeat)
	if stalled && s.req.MayDelay && s.req.Count == 0 {
		beat = frameStall
	}
	if beat != s.beat {
		s.beat = beat
		s.beats.Reset(0)
	}
}

// Sent is the number of the file's bytes written so far.
func (s *Sender) Sent() int64 { return s.sent }

func sentProofLen(size, first, index int64) int {
	if index == first {
		return ProofLen(size)
	}
	return freshProofLen(size, index)
}

func (s *Sender) write(parts ...[]byte) error {
	s.started = true
	for _, p := range parts {
		if _, err := s.w.Write(p); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sender) startBeats(every time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats = time.AfterFunc(min(every, firstBeat), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.beats != nil && s.write([]byte{s.beat}) == nil && http.NewResponseController(s.w).Flush() == nil {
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
