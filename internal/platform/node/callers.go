package node

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"strings"
	"sync"

	"example.org/tess/internal/platform/dial"
)

// An emptied matchmaker knows only the addresses in its token, which may all be gone. The other members still call it.
// It has no certificate with which to answer, so each gives its address in the handshake's list of protocols.
// That is only a hint: the token goes to nobody who lacks a matchmaker's certificate.

const (
	callerPrefix = "tess-at/"
	maxCallers   = 8
)

// Introduce has the connections made with config tell this node's address.
func (n *Node) Introduce(config *tls.Config) {
	if name := callerPrefix + n.Address; len(name) < 256 { // the limit of TLS
		config.NextProtos = append(config.NextProtos, name)
	}
}

// callers are the last addresses that were so told.
type callers struct {
	mu        sync.Mutex
	addresses []string
}

func (c *callers) list() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.addresses)
}

func (c *callers) add(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.addresses, address) {
		c.addresses = append(c.addresses[max(0, len(c.addresses)+1-maxCallers):], address)
	}
}

func (c *callers) note(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	for _, name := range hello.SupportedProtos {
		if address, ok := strings.CutPrefix(name, callerPrefix); ok {
			c.add(address)
		}
	}
	return nil, errors.New("this server has not joined yet")
}

// listen notes who calls at an address, and refuses them all, until stop is called.
func (c *callers) listen(ctx context.Context, on *dial.Dialer, address string) (stop func(), err error) {
	l, err := on.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			running.Go(func() {
				defer conn.Close()
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				_ = tls.Server(conn, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: c.note}).HandshakeContext(ctx) // it always fails
			})
		}
	})
	return func() {
		cancel()
		l.Close()
		running.Wait()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.addresses = nil
	}, nil
}
