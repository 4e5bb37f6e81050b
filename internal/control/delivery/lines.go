package delivery

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
)

const (
	// Small outputs share an order, and so its round trip and its syncs.
	orderObjects = 32
	orderBytes   = 8 << 20
	// mostTries is how many stores are asked before a flow rests.
	mostTries = 3
)

// A load is one job's output on its way.
type load struct {
	flow    *flow
	job     uint32
	stored  *api.Stored
	holders []*api.Node
	tried   []string // stores
	err     error    // of the first
	waiting bool     // in the line of each store that could take it; the first with a turn does
}

type route struct{ store, destination string }

// A line is what waits for one store's turns at one destination. Users take turns, and each one's loads keep their order.
type line struct {
	route
	busy  int
	users []string
	loads map[string][]*load
}

// place finds out, for many loads at once, which stores hold them.
func (p *planner) place() {
	if p.placing || len(p.unplaced) == 0 {
		return
	}
	n := min(len(p.unplaced), storeclient.HoldsBatch)
	loads := slices.Clone(p.unplaced[:n])
	p.unplaced, p.placing = slices.Delete(p.unplaced, 0, n), true
	p.aside(func() func() {
		p.findHolders(p.ctx, loads)
		return func() {
			p.placing = false
			p.offer(loads)
		}
	})
}

// offer puts loads in the lines of the best stores that have yet to try them.
func (p *planner) offer(loads []*load) {
	touched, live := map[*line]bool{}, p.liveStores()
	for _, l := range loads {
		order, err := l.flow.order()
		stores := carriers(order.GetDestination(), l.holders, live, l.tried)
		spent := len(stores) == 0 || len(l.tried) == mostTries
		switch {
		case len(l.holders) == 0 && (spent || !order.GetSoleCopy()): // or else a store looks in the folder itself
			err = errUnheld
		case spent:
			err = cmp.Or(l.err, errNoCarrier)
		}
		if err != nil {
			l.flow.settle(l, nil, err)
			continue
		}
		l = new(*l) // which outdates its places in earlier lines
		l.waiting = true
		for _, store := range stores {
			r := route{store.GetName(), l.flow.GetDestination()}
			if p.lines[r] == nil {
				p.lines[r] = &line{route: r, loads: map[string][]*load{}}
			}
			p.lines[r].add(l)
			touched[p.lines[r]] = true
		}
	}
	for len(touched) > 0 { // a turn each, so that a few large outputs are spread over their holders
		for q := range touched {
			if !p.serve(q) {
				delete(touched, q)
			}
		}
	}
}

func (q *line) add(l *load) {
	user := l.flow.user
	if len(q.loads[user]) == 0 {
		q.users = append(q.users, user)
	}
	if n := len(q.loads[user]); n >= mostWindow && n&(n-1) == 0 { // the line of a store that is stuck must not grow with all that the others deliver
		q.loads[user] = slices.DeleteFunc(q.loads[user], func(l *load) bool { return !l.waiting })
	}
	q.loads[user] = append(q.loads[user], l)
}

// next takes the loads of one order, which are all of one flow.
func (q *line) next() (batch []*load) {
	for len(q.users) > 0 && len(batch) == 0 {
		user, bytes := q.users[0], int64(0)
		loads := q.loads[user]
		for ; len(loads) > 0 && len(batch) < orderObjects; loads = loads[1:] {
			l := loads[0]
			if !l.waiting {
				continue
			}
			if len(batch) > 0 && (l.flow != batch[0].flow || bytes+l.stored.GetSize() > orderBytes) {
				break
			}
			if l.waiting = false; l.flow.resting || l.flow.ctx.Err() != nil {
				l.flow.putBack(l)
			} else {
				batch, bytes = append(batch, l), bytes+l.stored.GetSize()
			}
		}
		if q.users, q.loads[user] = q.users[1:], loads; len(loads) > 0 {
			q.users = append(q.users, user)
		} else {
			delete(q.loads, user)
		}
	}
	return batch
}

// serve gives a store one more order, if it has a turn and anything waits.
func (p *planner) serve(q *line) bool {
	if q.busy >= p.Front.Directory().Destination(q.destination).Turns() {
		return false
	}
	loads := q.next()
	if len(loads) == 0 {
		return false
	}
	q.busy++
	f := loads[0].flow
	p.aside(func() func() {
		var consigned []*api.Consigned
		order, err := f.order()
		if err == nil {
			order.Consignments = p.consignments(loads)
			consigned, err = p.send(f.ctx, q.store, order)
		}
		return func() {
			q.busy--
			p.offer(settleOrder(q.store, loads, consigned, err))
			for p.serve(q) {
			}
		}
	})
	return true
}

// settleOrder returns the loads that another store should try.
func settleOrder(store string, loads []*load, consigned []*api.Consigned, orderErr error) (again []*load) {
	for i, l := range loads {
		var files *api.Consigned
		if orderErr == nil {
			files = consigned[i]
		}
		if err := cmp.Or(orderErr, failure(store, files.GetHitch())); err == nil || isLasting(err) || l.flow.ctx.Err() != nil {
			l.flow.settle(l, files, err)
		} else {
			l.tried, l.err, again = append(l.tried, store), cmp.Or(l.err, err), append(again, l)
		}
	}
	return again
}
