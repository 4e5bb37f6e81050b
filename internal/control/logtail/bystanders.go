package logtail

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// Every server but a matchmaker has a directory, and remembers a confirmed point of the log. All of them may be down, old or
// cut off, so their silence proves nothing, and nothing waits for it. Their word only ever counts against the stores'.

// bystanders is what the servers that answered have seen, by name.
type bystanders map[string]node.Seen

// askBystanders calls each server once, until ctx ends. One that is down, or of release 0.9, says nothing.
func askBystanders(ctx context.Context, dialer *dial.Dialer, servers []*api.Node, pass string) bystanders {
	answers := bystanders{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, n := range servers {
		if n.Role == api.Role_ROLE_MATCHMAKER {
			continue
		}
		calls.Go(func() {
			if seen, err := node.AskSeen(ctx, dialer, n, pass); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[n.Name] = seen
			}
		})
	}
	calls.Wait()
	return answers
}

// who names those that pass a test, in order.
func (b bystanders) who(passes func(node.Seen) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b)), func(name string) bool { return !passes(b[name]) })
}

// pastEpoch names those that have a later directory.
func (b bystanders) pastEpoch(epoch uint64) []string {
	return b.who(func(seen node.Seen) bool { return seen.Directory.GetEpoch() > epoch })
}

// pastState names those that have been shown a confirmed point which a state lacks.
func (b bystanders) pastState(s source) []string {
	return b.who(func(seen node.Seen) bool {
		mark := seen.History.GetNewest()
		p := s.at.At(mark.GetTerm(), mark.GetIndex())
		p.Run = mark.GetRun()
		lacked := mark.GetGroup() == s.at.Group && (p.Compare(s.at) > 0 || s.ledger.contradicts(p, s.at))
		return lacked || slices.Contains(seen.History.GetLeftGroups(), s.at.Group)
	})
}
