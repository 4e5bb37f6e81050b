package sealed

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

// conn is a client's upgraded connection.
type conn struct {
	raw      net.Conn
	secure   *tls.Conn
	in       *bufio.Reader // of conn itself
	messages *messages
	watchdog *liveness.Watchdog // of the request under way
	// answered and clean say whether the last request got any reply, and all of it.
	answered, clean bool
}

// Read reads from beside TLS.
func (c *conn) Read(p []byte) (int, error) { return c.watchdog.Read(c.raw, p) }

// ask sends the request, and reads the reply up to its records. held says that the cache had all of them.
func (c *conn) ask(f Fetch, buf []byte) (r *records, held bool, err error) {
	c.answered, c.clean = false, false
	if err := writeRequest(c.secure, buf, f.Request); err != nil {
		c.answered = errors.Is(err, content.ErrBadRequest)
		return nil, false, err
	}
	message, err := c.next(buf)
	if err != nil {
		return nil, false, err
	}
	const hashEnd = 1 + 8 + len(content.Hash{})
	if len(message) != hashEnd+keyLen+4 || message[0] != kindFile {
		return nil, false, fmt.Errorf("the reply does not start with the file: %w", content.ErrCorrupt)
	}
	file := content.File{Size: int64(binary.BigEndian.Uint64(message[1:])), Hash: content.Hash(message[1+8:])}
	if err := f.File.Admits(file); err != nil {
		return nil, false, err
	}
	missed := binary.BigEndian.Uint32(message[hashEnd+keyLen:])
	if missed > 0 && f.Missed != nil {
		f.Missed(min(int64(missed)*content.BlockSize, file.Size))
	}
	first := f.Request.GetFirst()
	return &records{conn: c, file: file, cipher: Key(message[hashEnd:]).Cipher(), at: first, end: first + f.Request.GetCount()}, missed == 0, nil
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
