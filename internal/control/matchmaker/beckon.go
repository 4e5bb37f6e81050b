package matchmaker

import (
	"context"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/node"
)

// beckon tells the leader's address to the servers that do not report, until ctx ends.
// It waits until the stores have taken the leader's log, so that a drill draws no server away.
func beckon(ctx context.Context, n *node.Node, members *registry.Machine, nodes func() []*api.NodeState, confirmed func() *api.Mark) {
	for pause := askWait; ; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if confirmed() == nil {
			continue
		}
		state := members.State()
		ca := state.Authority()
		round, cancel := context.WithTimeout(ctx, 3*askWait)
		var calls sync.WaitGroup
		for _, server := range nodes() {
			if !server.GetUp() && server.GetNode().GetRole() != api.Role_ROLE_MATCHMAKER {
				calls.Go(func() { _ = node.Beckon(round, n.Dialer, ca, server.GetNode(), n.Address) }) // it is usually down, which the check says
			}
		}
		calls.Wait()
		cancel()
		pause = min(2*pause, 5*askWait)
	}
}
