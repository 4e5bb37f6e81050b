package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
)

// ErrTooLarge says that no cache would ever take a save of that size.
var ErrTooLarge = errors.New("the checkpoint is too large for the region's caches")

// delivery is the sending of one copy.
type delivery struct {
	cache   *api.Node
	suspect bool // the cache had failed before, and has not been seen well since
	repeat  bool
	far     bool // this cache is to send it out of the region too
	err     error
}

// Save stores the parcel on two caches, so that the loss of either costs nothing. Serials must rise within an attempt.
//
// It succeeds with one copy if no other cache takes one, or if ctx ends first. A cache that was
// already known to have failed is not waited for: its copy goes on in the background, where it
// fails harmlessly if the files change.
func (c *Client) Save(ctx context.Context, capability string, id *api.AttemptID, serial uint64, p *parcel.Parcel) error {
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	var untried, underWay, failed []*delivery
	for i, n := range c.targets(id) {
		untried = append(untried, &delivery{cache: n, suspect: c.pulse.Shunned(n.GetAddress()), far: i == 0})
	}
	ended, stored, began := make(chan *delivery, copies), 0, time.Now()
	for {
		for ; len(untried) > 0 && stored+len(underWay) < copies; untried = untried[1:] {
			d := untried[0]
			underWay = append(underWay, d)
			req := pulse.Request{Address: d.cache.GetAddress(), Path: Version{id.GetAttempt(), serial, p.Hash}.path(id) + "?", Token: capability}
			if d.far {
				req.Path += farParameter
			}
			go func() {
				if d.err = c.send(sending, req, p); d.err == nil {
					c.pulse.Readmit(d.cache.GetAddress())
				}
				ended <- d
			}()
		}
		if len(underWay) == 0 {
			break
		}
		var enough <-chan time.Time
		if stored > 0 && underWay[0].suspect {
			enough = time.After(max(time.Since(began), 10*time.Millisecond))
		}
		select {
		case <-enough:
			return nil
		case d := <-ended:
			underWay = slices.DeleteFunc(underWay, func(o *delivery) bool { return o == d })
			switch {
			case d.err == nil:
				stored++
			case d.mayBeAnOldConnection():
				untried = slices.Insert(untried, 0, &delivery{cache: d.cache, repeat: true, far: d.far})
			default:
				failed = append(failed, d)
			}
		}
	}
	if stored > 0 {
		return nil
	}
	return explain(failed)
}

// mayBeAnOldConnection reports whether the failure may only mean that the cache has restarted since the last save.
func (d *delivery) mayBeAnOldConnection() bool {
	return !d.suspect && !d.repeat && pulse.Status(d.err) == 0 && !errors.Is(d.err, pulse.ErrSilent)
}

func explain(failed []*delivery) error {
	all, tooLarge := []error{errors.New("no cache took the checkpoint")}, len(failed) > 0
	for _, d := range failed {
		all = append(all, fmt.Errorf("%s: %w", d.cache.GetName(), d.err))
		tooLarge = tooLarge && pulse.Status(d.err) == http.StatusRequestEntityTooLarge
	}
	if tooLarge {
		all[0] = ErrTooLarge
	}
	return errors.Join(all...)
}
