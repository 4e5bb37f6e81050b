package relay

import (
	"context"

	"example.org/tess/api"
)

const (
	// listsPerLease sets how far the tickets may lag behind the leader.
	listsPerLease = 2
	// fetchedAtOnce bounds the jobs in one call for tickets.
	fetchedAtOnce = 1000
)

// restock keeps the ledger's tickets those of the region's stock.
func (r *relay) restock(ctx context.Context) error {
	for {
		changed := r.node.Changed()
		_ = r.restockOnce(ctx) // the old tickets serve meanwhile, and pull says when no leader answers
		if !sleep(ctx, r.node.Directory().Lease()/listsPerLease, changed) {
			return ctx.Err()
		}
	}
}

func (r *relay) restockOnce(ctx context.Context) error {
	call, cancel := r.deadline(ctx)
	listed, err := r.stocks.List(call, &api.ListStockRequest{})
	cancel()
	if err != nil {
		return err
	}
	var missing []*api.StockedJobs
	r.change(func() { missing = r.ledger.Listed(listed).GetTasks() })
	if len(missing) > 0 {
		defer signal(r.restocked)
	}
	for room := true; room && len(missing) > 0; {
		some, _ := cutJobs(missing, fetchedAtOnce)
		call, cancel := r.deadline(ctx)
		resp, err := r.stocks.Fetch(call, &api.Stock{Tasks: some})
		cancel()
		if err != nil {
			return err
		}
		room = r.addTickets(resp.GetTickets())
		_, missing = cutJobs(missing, max(int(resp.GetCovered()), 1))
	}
	return nil
}

// addTickets reports whether there is room for more. Jobs that bring files wait for provide.
func (r *relay) addTickets(tickets []*api.Ticket) (room bool) {
	var bringing []uint64
	for i, t := range tickets {
		if task := t.GetId().GetTask(); i == 0 || task != tickets[i-1].GetId().GetTask() {
			if needed, _ := brought(t); len(needed) > 0 {
				bringing = append(bringing, task)
			}
		}
	}
	r.change(func() {
		for _, task := range bringing {
			r.ledger.AwaitFiles(task)
		}
		room = r.ledger.Add(tickets)
	})
	return room
}

// cutJobs returns the first n jobs, and the rest.
func cutJobs(tasks []*api.StockedJobs, n int) (first, rest []*api.StockedJobs) {
	for i, t := range tasks {
		if n < len(t.GetJobs()) {
			return append(tasks[:i:i], &api.StockedJobs{Task: t.GetTask(), Jobs: t.Jobs[:n]}),
				append([]*api.StockedJobs{{Task: t.GetTask(), Jobs: t.Jobs[n:]}}, tasks[i+1:]...)
		}
		n -= len(t.GetJobs())
	}
	return tasks, nil
}

// change calls edit with the lock, and has what it does to the ledger written down.
func (r *relay) change(edit func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit()
	signal(r.changed)
}
