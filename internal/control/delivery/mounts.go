package delivery

import (
	"context"
	"sync"

	"example.org/tess/api"
)

// mounts is where the stores have seen disks mounted below one destination's top. Each store remembers that, and the leader passes it on,
// so that a store which is new, or was away, does not take an empty mount point for a folder.
type mounts struct {
	mu     sync.Mutex
	points []string        // sorted; replaced, never changed
	told   map[string]bool // the stores that have all of them, and have told theirs
}

// mountsOf returns the mounts of a destination that is a folder, once it has exchanged them with the stores. seen is what one has just said.
func (p *planner) mountsOf(to *api.Destination, seen []string) []string {
	shared, _ := p.mounts.LoadOrStore(to.GetUrl(), &mounts{told: map[string]bool{}})
	m := shared.(*mounts)
	m.add(seen)
	ctx, cancel := context.WithTimeout(p.ctx, 2*p.patience())
	defer cancel()
	var all sync.WaitGroup
	m.mu.Lock()
	order := &api.DeliveryOrder{Destination: to, Survey: &api.Survey{Step: api.Survey_STEP_MOUNTS}, Mounts: m.points}
	for _, n := range only(p.liveStores(), func(n *api.Node) bool { return !m.told[n.GetName()] }) {
		all.Go(func() {
			if result, _ := p.ask(ctx, n.GetName(), order, nil); result != nil { // one that is silent is asked at the next claim
				m.add(result.GetMounts())
				m.mu.Lock()
				defer m.mu.Unlock()
				m.told[n.GetName()] = len(m.points) == len(order.GetMounts())
			}
		})
	}
	m.mu.Unlock()
	all.Wait()
	return m.add(nil)
}

func (m *mounts) add(seen []string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if all := api.JoinMounts(m.points, seen); len(all) > len(m.points) {
		m.points = all
		clear(m.told)
	}
	return m.points
}
