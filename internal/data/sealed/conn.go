package sealed

import (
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
	early    []byte // what was read past the end of the last reply
	messages *messages
	watchdog *liveness.Watchdog // of the request under way
	// answered and clean say whether the last request got any reply, and all of it.
	answered, clean bool
}

// Read reads from beside TLS.
func (c *conn) Read(p []byte) (int, error) {
	if n := copy(p, c.early); n > 0 {
		c.early = c.early[n:]
		return n, nil
	}
	return c.watchdog.Read(c.raw, p)
}

// ask sends the request, and reads the reply up to its records.
func (c *conn) ask(f Fetch, room *room) (*receiver, error) {
	c.answered, c.clean = false, false
	if err := writeRequest(c.secure, room.out[:], f.Request); err != nil {
		c.answered = errors.Is(err, content.ErrBadRequest)
		return nil, err
	}
	message, err := c.next(room)
	if err != nil {
		return nil, err
	}
	const hashEnd = 1 + 8 + len(content.Hash{})
	if len(message) != hashEnd+keyLen+4 || message[0] != kindFile {
		return nil, fmt.Errorf("the reply does not start with the file: %w", content.ErrCorrupt)
	}
	file := content.File{Size: int64(binary.BigEndian.Uint64(message[1:])), Hash: content.Hash(message[1+8:])}
	if err := f.File.Admits(file); err != nil {
		return nil, err
	}
	missed := int64(binary.BigEndian.Uint32(message[hashEnd+keyLen:]))
	if f.Missed != nil {
		f.Missed(min(missed*content.BlockSize, file.Size))
	}
	first := f.Request.GetFirst()
	return &receiver{conn: c, room: room, verifier: content.Verifier{File: file}, sealer: key(message[hashEnd:]).sealer(file.Size), at: first, end: first + f.Request.GetCount()}, nil
}

// next skips heartbeats, and returns the next message, which lies in room.out, or nil if a record comes next.
func (c *conn) next(room *room) ([]byte, error) {
	for {
		tag, err := room.in.ReadByte()
		if err != nil {
			return nil, err
		}
		if tag == sealedTag || tag == wideTag {
			return nil, room.in.UnreadByte()
		}
		if tag != messageTag {
			return nil, fmt.Errorf("the reply has the unknown tag %q: %w", tag, content.ErrCorrupt)
		}
		message, err := c.messages.read(room.in, room.out[:])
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
