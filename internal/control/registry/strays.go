package registry

import (
	"context"
	"slices"
	"time"

	"example.org/tess/api"
)

// ListsMatchmaker reports whether one has joined at an address. Members sign their own calls to each other, so no revocation stops those.
func (s *State) ListsMatchmaker(name, address string) bool {
	n := s.GetDirectory().Node(name)
	return n.GetRole() == api.Role_ROLE_MATCHMAKER && n.GetAddress() == address
}

// strays names the members of the group that have been removed from the grid. One may be admitted during its removal, or by release 0.7 after it.
func (s *Service) strays() (names []string) {
	members, state := s.log.Status().Members, s.machine.State()
	for _, m := range members {
		if state.Directory.Node(m.Name).GetRole() != api.Role_ROLE_MATCHMAKER && slices.Contains(state.Removed, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// DropStrays runs on the leader until ctx ends. The others would wait for a stray at each start.
func (s *Service) DropStrays(ctx context.Context) {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		for _, name := range s.strays() {
			_ = s.log.Remove(ctx, name) // Troubles names it meanwhile
		}
	}
}
