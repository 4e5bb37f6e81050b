package node

import (
	"context"
	"fmt"
	"time"

	"example.org/tess/api"
)

// displaced adds to status that another process has joined under this node's name, if one has. It reports whether this node
// should join again, since that has lasted for a lease and nothing listens there. A matchmaker never does: its old copy is fenced.
func (n *Node) displaced(ctx context.Context, status *api.NodeStatus) (rejoin bool) {
	listed := n.Directory().Node(n.Name).GetAddress()
	if listed == "" || listed == n.Address {
		n.displacedSince = time.Time{}
		return false
	}
	status.Problems = append(status.Problems, fmt.Sprintf("it runs at %s, but was started again at %s, where callers are sent: stop one of the two", n.Address, listed))
	if n.displacedSince.IsZero() {
		n.displacedSince = time.Now()
	}
	if n.Role == api.Role_ROLE_MATCHMAKER || time.Since(n.displacedSince) < n.Directory().Lease() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, StatusInterval(n.Directory()))
	defer cancel()
	conn, err := n.Dialer.DialContext(ctx, "tcp", listed)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return err != nil
}
