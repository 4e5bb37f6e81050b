package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/liveness"
)

// ErrTooLarge says that no cache or store would ever take a save of that size.
var ErrTooLarge = errors.New("the checkpoint is too large for the region's caches and for the stores")

// delivery is the sending of one copy.
type delivery struct {
	server  *api.Node
	suspect bool // the cache had failed before, and has not been seen well since
	repeat  bool
	first   bool
	err     error
}

// Save stores the parcel on two caches, so that the loss of either costs nothing, or if no cache takes it, on two stores.
// Serials must rise within an attempt.
//
// It succeeds with one copy if no other server takes one in time, or if ctx ends first. A copy that
// is late goes on in the background, where it fails harmlessly if the files change.
func (c *Client) Save(ctx context.Context, capability string, id *api.AttemptID, serial uint64, p *parcel.Parcel) error {
	var holder atomic.Value // the address of a server that has it
	var passed atomic.Bool  // that will make the second copy
	saveTo := func(via *liveness.Client, servers []*api.Node, copies int, last bool) (stored bool, failed []*delivery) {
		spare := holder.Load() != nil
		return c.replicate(ctx, via, servers, copies, func(ctx context.Context, address string, first bool) error {
			req := liveness.Request{Address: address, Path: Version{id.GetAttempt(), serial, p.Hash}.path(id) + "?", Token: capability}
			if first && !spare { // a cache is to send it out of the region too
				req.Path += offsiteParameter
			}
			if last {
				req.Path += "&" + lastParameter
			}
			if via == c.stores {
				c.noteStray(id, server{via, address})
			}
			answer, err := c.send(ctx, via, req, p)
			if err == nil {
				holder.Store(address)
				passed.Store(string(answer) == passedOn)
			}
			return err
		})
	}
	caches, atOnce := c.targets(id), copies
	if c.leaving() && p.Size > smallBytes {
		atOnce = 1
	}
	began := time.Now()
	stored, failed := saveTo(c.caches, caches, atOnce, atOnce < copies)
	if stored && passed.Load() {
		c.awaitSecondCopy(ctx, holder.Load().(string), capability, id, time.Since(began))
	} else if stored && atOnce < copies {
		saveTo(c.caches, slices.DeleteFunc(caches, func(n *api.Node) bool { return n.GetAddress() == holder.Load() }), copies-atOnce, false)
	}
	if stored && slices.ContainsFunc(failed, func(d *delivery) bool { return d.first }) {
		// The best cache may refuse every save, as a full one does. If this fails too, the next save asks again.
		_, _ = c.caches.Fetch(ctx, liveness.Request{Method: http.MethodPost, Address: holder.Load().(string), Path: jobPath(id), Token: capability}, c.patience())
	}
	if !stored && ctx.Err() == nil {
		var more []*delivery
		stored, more = saveTo(c.stores, c.willing(c.stores, jobPath(id), placement.AtCentre(c.directory())), copies, false)
		failed = append(failed, more...)
	}
	if stored {
		return nil
	}
	return explain(failed)
}

// A sender sends one copy. first is set for the best of the caches.
type sender func(ctx context.Context, address string, first bool) error

// replicate sends so many copies, to the first of the servers that take them. It reports whether any did.
func (c *Client) replicate(ctx context.Context, via *liveness.Client, servers []*api.Node, copies int, send sender) (bool, []*delivery) {
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	var untried, awaited, failed []*delivery
	for i, n := range servers {
		untried = append(untried, &delivery{server: n, suspect: via.Avoided(n.GetAddress()), first: i == 0})
	}
	ended, began := make(chan *delivery, 2*reach), time.Now()
	var stored int
	var took time.Duration // to store the first copy
	for stored < copies && len(untried)+len(awaited) > 0 {
		for ; len(untried) > 0 && stored+len(awaited) < copies; untried = untried[1:] {
			awaited = append(awaited, untried[0])
			go deliver(sending, via, untried[0], send, ended)
		}
		var late <-chan time.Time
		if stored > 0 {
			late = time.After(took + c.grace(awaited[0]))
		}
		select {
		case <-late:
			via.Avoid(awaited[0].server.GetAddress(), c.patience())
			awaited = nil
		case d := <-ended:
			awaited = slices.DeleteFunc(awaited, func(o *delivery) bool { return o == d })
			switch {
			case d.err == nil:
				stored, took = stored+1, time.Since(began)
			case d.mayBeAnOldConnection():
				untried = slices.Insert(untried, 0, &delivery{server: d.server, repeat: true, first: d.first})
			default:
				failed = append(failed, d)
			}
		}
	}
	return stored > 0, failed
}

func deliver(ctx context.Context, via *liveness.Client, d *delivery, send sender, ended chan<- *delivery) {
	if d.err = send(ctx, d.server.GetAddress(), d.first); d.err == nil {
		via.Readmit(d.server.GetAddress())
	}
	ended <- d
}

// grace is how much longer than the first copy the second may take. A cache that
// has failed before gets next to none, or it would hold up every save until it is back.
func (c *Client) grace(d *delivery) time.Duration {
	if d.suspect {
		return 10 * time.Millisecond
	}
	return c.patience()
}

// mayBeAnOldConnection reports whether the failure may only mean that the cache has restarted since the last save.
func (d *delivery) mayBeAnOldConnection() bool {
	return !d.suspect && !d.repeat && liveness.Status(d.err) == 0 && !errors.Is(d.err, liveness.ErrSilent)
}

func explain(failed []*delivery) error {
	all, tooLarge := []error{errors.New("no server took the checkpoint")}, len(failed) > 0
	for _, d := range failed {
		all = append(all, fmt.Errorf("%s: %w", d.server.GetName(), d.err))
		tooLarge = tooLarge && liveness.Status(d.err) == http.StatusRequestEntityTooLarge
	}
	if tooLarge {
		all[0] = ErrTooLarge
	}
	return errors.Join(all...)
}
