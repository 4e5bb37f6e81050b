package matchmaker

import (
	"context"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
)

// handOverWhenDrained passes the lead to a member that is staying, whenever this one is draining and such a member
// is sound. A draining member keeps its vote until it is removed, and leads on if nobody else can.
func handOverWhenDrained(ctx context.Context, self string, log *replica.Replica, members *registry.Machine) {
	for {
		select {
		case <-time.After(time.Second): // so a hand-over that keeps failing cannot stop commits for most of the time
		case <-ctx.Done():
			return
		}
		directory := members.State().GetDirectory()
		if !directory.Node(self).GetDraining() {
			continue
		}
		var leaving []string
		for _, n := range directory.Servers(api.Role_ROLE_MATCHMAKER, "") {
			if n.GetDraining() {
				leaving = append(leaving, n.GetName())
			}
		}
		log.HandOver(ctx, leaving...)
	}
}
