package relay

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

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
	for s := new(sender); ; {
		changed := r.node.Changed()
		wait := r.node.Directory().Lease() / listsPerLease
		if r.restockOnce(ctx, s) {
			wait = 0
		}
		if !sleep(ctx, wait, changed) {
			return ctx.Err()
		}
	}
}

// restockOnce lists the stock and fetches tickets, until the list is old. It reports whether more are then missing.
// After a failure the old tickets serve, and pull says that no leader answers.
func (r *relay) restockOnce(ctx context.Context, s *sender) (more bool) {
	began := time.Now()
	listed, err := r.stocks.List(r.patient(ctx), &api.ListStockRequest{})
	if err != nil {
		return false
	}
	old := time.Now().Add(max(r.node.Directory().Lease()/listsPerLease, 4*time.Since(began)))
	var missing []*api.StockedJobs
	r.change(func() { missing = r.ledger.Listed(listed).GetTasks() })
	if len(missing) > 0 {
		defer signal(r.restocked)
	}
	for began = time.Now(); len(missing) > 0 && began.Before(old); began = time.Now() {
		some, _ := cutJobs(missing, fetchedAtOnce)
		resp, err := r.stocks.Fetch(r.patient(ctx), &api.Stock{Tasks: some, MaxBytes: int64(s.size.Size())})
		if s.ended(ctx, proto.Size(resp), began, err); err != nil || !r.addTickets(resp.GetTickets()) {
			return false
		}
		_, missing = cutJobs(missing, max(int(resp.GetCovered()), 1))
	}
	return len(missing) > 0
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
