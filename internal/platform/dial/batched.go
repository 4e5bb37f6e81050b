package dial

import (
	"net"

	"example.org/tess/internal/platform/turn"
)

// A Batched connection lies under TLS, which would otherwise make a system call, and wake the other end, for each 16 KiB.
type Batched struct {
	net.Conn

	mu   turn.Lock
	held []byte // nil unless writes are being held
}

// Hold gathers what is written in buf, until Flush.
func (c *Batched) Hold(buf []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = buf[:0]
}

// Flush sends what has been gathered, and lets later writes through.
func (c *Batched) Flush() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) > 0 {
		_, err = c.Conn.Write(c.held)
	}
	c.held = nil
	return err
}

func (c *Batched) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}
