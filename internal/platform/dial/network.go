package dial

import (
	"context"
	"net"
)

// A Network makes and takes a process's connections. Wherever one is configured, nil is the machine's own.
type Network interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	Listen(ctx context.Context, network, address string) (net.Listener, error)
}

type machine struct {
	net.Dialer
	net.ListenConfig
}

// Listen listens for TCP on the dialer's network.
func (d *Dialer) Listen(ctx context.Context, address string) (net.Listener, error) {
	return d.network.Listen(ctx, "tcp", address)
}
