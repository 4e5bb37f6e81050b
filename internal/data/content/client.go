package content

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/tess/internal/platform/liveness"
)

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, len(buffer{})) }} //nolint:gochecknoglobals // it holds no state

// Fetch is one request of the block protocol.
type Fetch struct {
	Address string      // host:port
	Name    string      // if set, an answer from any other server is an error
	Header  http.Header // the bearer token, and whatever else the server wants
	ID      uint64
	// File is what the catalogue says. With a zero Hash the server's word is taken.
	File         File
	First, Count int64
	// Patience is how long the server may stay silent. One that is merely waiting sends heartbeats.
	Patience time.Duration
	// Beat is the gap between heartbeats; by default a quarter of Patience.
	Beat time.Duration
	// MayDelay is that of the Request.
	MayDelay bool
	// Heard, if set, is told of each heartbeat, and then that the server is Ready.
	Heard func(State)
	// Stuck, if set, is told of each heartbeat that says Stalled after that.
	Stuck func()
	// Reached, if set, is told before that when the request reached the server, by the server's clock, if the server says.
	Reached func(time.Time)
}

// State is how a server stands with a request.
type State byte

// The states, which are the tags of their frames.
const (
	Working State = frameBeat
	Stalled State = frameStall // its archive is sending nothing
	Stepped State = frameStep  // it has read more of the file, or of those that are ahead of it
	Ready   State = frameFile  // blocks are about to come
)

// Do calls deliver with each block in order, once it has been verified against the File
// passed with it. The block's memory is reused after deliver returns.
func (f Fetch) Do(ctx context.Context, client *http.Client, deliver func(File, Block) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: f.Patience, Err: liveness.ErrSilent})
	defer watchdog.Stop()

	beat := cmp.Or(f.Beat, f.Patience/4)
	url := fmt.Sprintf("https://%s%s%d?from=%d&blocks=%d&beat=%d&delay=%t&steps=true", f.Address, pathPrefix, f.ID, f.First, f.Count, beat.Milliseconds(), f.MayDelay)
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	if f.Header != nil {
		req.Header = f.Header
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := liveness.CheckName(resp, f.Name); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(resp.Body, maxMessage)) // the status alone will do
		return FromStatus(resp.StatusCode, strings.TrimSpace(string(message)))
	}
	if micros, err := strconv.ParseInt(resp.Header.Get(reachedHeader), 10, 64); err == nil && f.Reached != nil {
		f.Reached(time.UnixMicro(micros))
	}
	// HTTP/2 answers each read of the body with a message to the server.
	body := readers.Get().(*bufio.Reader)
	defer readers.Put(body)
	body.Reset(watchdog.Reader(resp.Body))
	return f.receive(body, deliver)
}

func (f Fetch) receive(r io.Reader, deliver func(File, Block) error) error {
	var head [8 + hashSize]byte
	if err := readFrame(r, frameFile, f.Heard, head[:]); err != nil {
		return err
	}
	file := File{int64(binary.BigEndian.Uint64(head[:])), Hash(head[8:])}
	if err := f.File.Admits(file); err != nil {
		return err
	}
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	if err := f.receiveBlocks(r, &Verifier{File: file}, buf[:], func(b Block) error { return deliver(file, b) }); err != nil {
		return err
	}
	// Reading to the end lets the connection be used again; every block is already here.
	_, _ = io.CopyN(io.Discard, r, maxMessage)
	return nil
}

func (f Fetch) receiveBlocks(r io.Reader, v *Verifier, buf []byte, use func(Block) error) error {
	proof := buf[BlockSize:][:ProofLen(v.Size)]
	heard := func(state State) {
		if state == Stalled && f.Stuck != nil {
			f.Stuck()
		}
	}
	for i := f.First; i < f.First+f.Count; i++ {
		b := Block{i, proof, buf[:BlockLen(v.Size, i)]}
		if err := readFrame(r, frameBlock, heard, proof[:sentProofLen(v.Size, f.First, i)], b.Data); err != nil {
			return err
		}
		if err := v.Verify(b); err != nil {
			return err
		}
		if err := use(b); err != nil {
			return err
		}
	}
	return nil
}

// readFrame skips heartbeats and reads a frame of the wanted kind into parts.
func readFrame(r io.Reader, want byte, heard func(State), parts ...[]byte) error {
	tag := [1]byte{frameBeat}
	for tag[0] == frameBeat || tag[0] == frameStall || tag[0] == frameStep {
		if _, err := io.ReadFull(r, tag[:]); err != nil {
			return unexpectedEOF(err)
		}
		if heard != nil && tag[0] != frameError {
			heard(State(tag[0]))
		}
	}
	if tag[0] == frameError {
		return ReadError(r)
	}
	if tag[0] != want {
		return fmt.Errorf("got frame %q, want %q: %w", tag[0], want, ErrCorrupt)
	}
	for _, p := range parts {
		if _, err := io.ReadFull(r, p); err != nil {
			return unexpectedEOF(err)
		}
	}
	return nil
}
