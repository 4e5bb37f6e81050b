package sealed

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/dial"
)

const (
	// maxIdle is how many unused connections are kept to each cache.
	maxIdle = 256
	// Patience grows to maxPatience at most, and falls by half in each calmPeriod without a silence.
	maxPatience = time.Minute
	calmPeriod  = 30 * time.Second
	// minConnect allows for a handshake, which takes several turns on both sides' processors.
	minConnect = 3 * time.Second
)

// Client reads from caches. It is safe for concurrent use.
type Client struct {
	dialer  *dial.Dialer
	buffers sync.Pool

	mu sync.Mutex
	// silences counts the recent ones. Each doubles the patience of later requests, so that an
	// overloaded cache is waited for, and not answered with more connections and repeated reads.
	silences    int
	lastSilence time.Time
	idle        map[string][]*conn // by address; nil once closed
}

// NewClient returns a client with no connections yet.
func NewClient(dialer *dial.Dialer) *Client {
	return &Client{dialer: dialer, idle: map[string][]*conn{}, buffers: sync.Pool{New: func() any { return new([MaxRecordLen]byte) }}}
}

// Close drops the idle connections, and each of the others when its request ends.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address := range c.idle {
		c.dropIdle(address)
	}
	c.idle = nil
}

func (c *Client) dropIdle(address string) {
	for _, conn := range c.idle[address] {
		conn.raw.Close()
	}
	delete(c.idle, address)
}

// Fetch is one request.
type Fetch struct {
	Address string
	Request *api.ReadRequest
	// File is what the blocks are proved against. With a zero Hash the cache's word is taken.
	File content.File
	// Patience is the least that the cache may stay silent before Do returns content.ErrSilent.
	Patience time.Duration
	// Missed, if set, is told the size of the blocks that the cache did not hold when it was asked.
	Missed func(bytes int64)
}

// Do calls deliver with each block in order, once it has been verified against the File
// passed with it. The block's memory is reused after deliver returns.
func (c *Client) Do(ctx context.Context, f Fetch, deliver func(content.File, content.Block) error) error {
	f.Request.BeatMs = uint32(f.Patience.Milliseconds() / 4)
	doublings := c.doublings()
	f.Patience = max(f.Patience, min(f.Patience<<doublings, maxPatience))
	err := c.do(ctx, f, deliver)
	if errors.Is(err, content.ErrSilent) && f.Patience < maxPatience {
		c.mu.Lock()
		defer c.mu.Unlock()
		// Requests that fall silent together count once.
		c.silences, c.lastSilence = max(c.recentSilences(), doublings+1), time.Now()
	}
	return err
}

func (c *Client) doublings() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recentSilences()
}

func (c *Client) recentSilences() int {
	if c.silences == 0 {
		return 0
	}
	return max(c.silences-int(time.Since(c.lastSilence)/calmPeriod), 0)
}

func (c *Client) do(ctx context.Context, f Fetch, deliver func(content.File, content.Block) error) error {
	buf := c.buffers.Get().(*[MaxRecordLen]byte)
	defer c.buffers.Put(buf)
	for {
		conn, reused, err := c.connect(ctx, f)
		if err != nil {
			return cause(ctx, err)
		}
		stop := context.AfterFunc(ctx, func() { conn.raw.Close() })
		err = conn.exchange(f, buf[:], deliver)
		answered := conn.answered // once released, conn is another request's
		c.release(f.Address, conn, stop() && conn.clean)
		// The cache may have closed an idle connection long ago. That is no failure of the cache.
		if err == nil || !reused || answered || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return cause(ctx, err)
		}
	}
}

func cause(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, context.DeadlineExceeded):
		return content.ErrSilent
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *Client) connect(ctx context.Context, f Fetch) (_ *conn, reused bool, err error) {
	c.mu.Lock()
	if idle := c.idle[f.Address]; len(idle) > 0 {
		defer c.mu.Unlock()
		c.idle[f.Address] = idle[:len(idle)-1]
		return idle[len(idle)-1], true, nil
	}
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, max(f.Patience, minConnect))
	defer cancel()
	raw, err := c.dialer.DialContext(ctx, "tcp", f.Address)
	if err != nil {
		return nil, false, err
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn, err := upgrade(raw, c.dialer.TLS(api.Role_ROLE_CACHE), f.Address)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
	}
	return conn, false, err
}

func (c *Client) release(address string, conn *conn, reusable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reusable && c.idle != nil && len(c.idle[address]) < maxIdle {
		c.idle[address] = append(c.idle[address], conn)
		return
	}
	conn.raw.Close()
	if !conn.answered {
		c.dropIdle(address) // the others are as old or older
	}
}

// conn is an upgraded connection.
type conn struct {
	raw      net.Conn
	secure   *tls.Conn
	in       *bufio.Reader // of conn itself
	messages *messages
	patience time.Duration
	// answered and clean say whether the last request got any reply, and all of it.
	answered, clean bool
}

// upgrade relies on the server sending nothing after its response until it is asked:
// otherwise TLS could read ahead into the records.
func upgrade(raw net.Conn, config *tls.Config, address string) (*conn, error) {
	c := &conn{raw: raw, secure: tls.Client(raw, config)}
	if _, err := fmt.Fprintf(c.secure, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", path, address, protocol); err != nil {
		return nil, err
	}
	c.in = bufio.NewReaderSize(c.secure, 1024)
	resp, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 256)) // the status alone will do
		return nil, fmt.Errorf("asked for %s, and got %s: %s", protocol, resp.Status, bytes.TrimSpace(reason))
	}
	c.in.Reset(c)
	c.messages, err = newMessages(c.secure)
	return c, err
}

// Read reads from beside TLS. Patience runs only while it waits, so a slow consumer never exhausts it.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.readWithin(p, c.patience*3/4)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// Go reports a deadline that has passed even if bytes are waiting, as after this process was starved or frozen.
		return c.readWithin(p, c.patience/4)
	}
	return n, err
}

func (c *conn) readWithin(p []byte, limit time.Duration) (int, error) {
	if err := c.raw.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return 0, err
	}
	return c.raw.Read(p)
}

func (c *conn) exchange(f Fetch, buf []byte, deliver func(content.File, content.Block) error) error {
	c.patience, c.answered, c.clean = f.Patience, false, false
	if err := writeRequest(c.secure, buf, f.Request); err != nil {
		c.answered = errors.Is(err, content.ErrBadRequest)
		return err
	}
	message, err := c.next(buf)
	if err != nil {
		return err
	}
	const hashEnd = 1 + 8 + len(content.Hash{})
	if len(message) != hashEnd+keyLen+4 || message[0] != kindFile {
		return fmt.Errorf("the reply does not start with the file: %w", content.ErrCorrupt)
	}
	file := content.File{Size: int64(binary.BigEndian.Uint64(message[1:])), Hash: content.Hash(message[1+8:])}
	if err := f.File.Admits(file); err != nil {
		return err
	}
	cipher := Key(message[hashEnd:]).Cipher()
	if missed := binary.BigEndian.Uint32(message[hashEnd+keyLen:]); missed > 0 && f.Missed != nil {
		f.Missed(min(int64(missed)*content.BlockSize, file.Size))
	}
	for i := range f.Request.GetCount() {
		if message, err := c.next(buf); err != nil {
			return err
		} else if message != nil {
			return fmt.Errorf("the reply has a message in place of a block: %w", content.ErrCorrupt)
		}
		block := f.Request.GetFirst() + i
		record := buf[:RecordLen(file.Size, block)]
		if _, err := io.ReadFull(c.in, record[1:]); err != nil {
			return err
		}
		b, err := cipher.Open(record, file, block)
		if err == nil {
			err = deliver(file, b)
		}
		if err != nil {
			return err
		}
	}
	c.clean = true
	return nil
}

// next skips heartbeats, and returns the next message, or nil once it has read the tag of a record.
func (c *conn) next(buf []byte) ([]byte, error) {
	for {
		tag, err := c.in.ReadByte()
		if err != nil {
			return nil, err
		}
		if tag == recordTag {
			return nil, nil
		}
		if tag != messageTag {
			return nil, fmt.Errorf("the reply has the unknown tag %q: %w", tag, content.ErrCorrupt)
		}
		message, err := c.messages.read(c.in, buf)
		if err != nil {
			return nil, err
		}
		if message[0] == kindBeat {
			continue
		}
		c.answered = true
		switch message[0] {
		case kindBusy:
			c.clean = true
			return nil, ErrBusy
		case kindError:
			c.clean = true
			return nil, content.ReadError(bytes.NewReader(message[1:]))
		default:
			return message, nil
		}
	}
}
