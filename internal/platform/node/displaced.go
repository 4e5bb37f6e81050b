package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"example.org/tess/api"
)

// Displacements counts the times that this node has found another address under its name. What
// callers sent to that name meanwhile is not here. It rises before the node takes its address back.
func (n *Node) Displacements() uint64 { return n.displacements.Load() }

// displaced adds to status that the directory gives another address for this node, as after a second start or a restore. It reports whether this node
// should join again, since that has lasted for a lease and no server of its name is there.
func (n *Node) displaced(ctx context.Context, status *api.NodeStatus) (rejoin bool) {
	status.Unreached = n.reach.unreached()
	entry := n.Directory().Node(n.Name)
	listed := entry.GetAddress()
	if listed == "" || listed == n.Address {
		n.displacedSince = time.Time{}
		return listed != "" && entry.GetCapacityBytes() != n.capacity // a restore has brought back an old size
	}
	status.Displaced = fmt.Sprintf("it runs at %s, but callers are sent to %s: if it was started again at that address, stop one of the two", n.Address, listed)
	status.Problems = append(status.Problems, status.Displaced)
	if n.displacedSince.IsZero() {
		n.displacedSince = time.Now()
		n.displacements.Add(1)
	}
	if time.Since(n.displacedSince) < n.Directory().Lease() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, StatusInterval(n.Directory()))
	defer cancel()
	conn, err := n.Dialer.DialContext(ctx, "tcp", listed)
	if err != nil {
		return true
	}
	defer conn.Close()
	peer := tls.Client(conn, n.Dialer.TLS(n.Role))
	if err := peer.HandshakeContext(ctx); err != nil {
		return ctx.Err() == nil // one that is only slow may be the other process
	}
	return peer.ConnectionState().PeerCertificates[0].Subject.CommonName != n.Name
}
