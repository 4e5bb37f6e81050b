package delivery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/results"
	"example.org/tess/internal/syntax/cmdline"
)

const (
	// mostSought bounds the folders of each kind that are looked for in vain, before a url is taken to have none.
	mostSought = 64
	// mostNamed bounds the commands that one refusal lists.
	mostNamed = 200
	// A check ends within a client's patience, and the old url, which may hang, gets only a part of that.
	checkFor, oldPatience = 24 * time.Second, 8 * time.Second
	// resumeWithin is how soon a check that has run out of time must be repeated, to go on from where it was.
	resumeWithin = 10 * time.Minute
)

// A move is a new url for a destination, or other stores, for which its path may be another disk.
type move struct {
	*Service
	from, to *api.Destination
	anyOld   bool      // some folder is seen at the old url
	passed   *sync.Map // by target, each delivery as it was when it passed
	paused   time.Time
}

// Hold lets nothing be logged as delivered, and so no copy be dropped, until release is called.
// It must last from before CheckMove until the move has been logged.
func (svc *Service) Hold(ctx context.Context) (release func(), _ error) {
	if err := svc.advancing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { svc.advancing.Release(1) }, nil
}

// CheckMove refuses a new url for a destination, if the folders that have only copies have not gone there, or what is there is a copy that is or may become outdated.
// A url with none of the folders is taken for new storage. from is nil if the destination is being added, perhaps again.
func (svc *Service) CheckMove(ctx context.Context, from, to *api.Destination) error {
	sole, others, err := svc.foldersAt(to.GetName())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkFor)
	defer cancel()
	m := svc.pausedMove.Swap(nil)
	if m == nil || !proto.Equal(m.from, from) || !proto.Equal(m.to, to) || time.Since(m.paused) > resumeWithin {
		m = &move{Service: svc, from: from, to: to, passed: new(sync.Map)}
		sample := slices.Concat(spread(sole), spread(others))
		if absence := m.findAny(ctx, to, sample); ctx.Err() != nil {
			return fmt.Errorf("the stores get no answer from the new url of %s", to.GetName())
		} else if absence != nil && len(sole) > 0 {
			return leftBehind(sole[0], absence)
		} else if absence != nil {
			return nil
		}
		brief, cancel := context.WithTimeout(ctx, oldPatience)
		defer cancel()
		m.anyOld = from != nil && m.findAny(brief, from, sample) == nil
	}
	var passed atomic.Int64
	unseen := make(chan *queue.Delivery, mostNamed)
	check := func(ctx context.Context, d *queue.Delivery) error {
		was, _ := m.passed.Load(target{d.GetTask(), d.To()})
		if was, _ := was.(*queue.Delivery); !proto.Equal(was, d) {
			if err := cmp.Or(m.check(ctx, d), ctx.Err()); errors.Is(err, errUnseen) {
				select {
				case unseen <- d:
				default:
				}
				return nil
			} else if err != nil {
				return err
			}
			m.passed.Store(target{d.GetTask(), d.To()}, d)
		}
		passed.Add(1)
		return nil
	}
	if err = each(ctx, sole, check); err == nil {
		err = each(ctx, others, check)
	}
	if ctx.Err() != nil {
		m.paused = time.Now()
		svc.pausedMove.Store(m)
		return fmt.Errorf("%d of the %d folders of %s have been checked at its new url so far: apply again to go on", passed.Load(), len(sole)+len(others), to.GetName())
	} else if err != nil || len(unseen) == 0 {
		return err
	}
	var commands string
	for len(unseen) > 0 {
		d := <-unseen
		commands += fmt.Sprintf("\n  tess export %d %s --cancel", d.GetTask(), cmdline.Quote(d.To()))
	}
	return fmt.Errorf("%w: copy them, or let the stores reach the old url, or if their owners have deleted them, forget their deliveries:%s", errUnseen, commands)
}

var errUnseen = errors.New("some delivered folders are not at the new url, and the old one does not show whether they have been deleted")

// foldersAt returns the deliveries that have begun a folder at a destination, by whether that has only copies.
func (svc *Service) foldersAt(destination string) (sole, others []*queue.Delivery, _ error) {
	err := svc.Front.Log.View(func(r pebble.Reader) error {
		return queue.List(r, "", 0, func(task uint64, p *queue.Progress) (bool, error) {
			if p.GetDeliveries() == 0 || p.GetRetryOf() != 0 {
				return true, nil
			}
			all, err := queue.Deliveries(r, task)
			if err == nil && !slices.ContainsFunc(all, hasOnlyCopies) {
				all, err = withForgotten(r, task, all)
			}
			for _, d := range all {
				if here := d.GetDestination() == destination && d.GetClaimed(); here && hasOnlyCopies(d) {
					sole = append(sole, d)
				} else if here {
					others = append(others, d)
				}
			}
			return true, err
		})
	})
	return sole, others, err
}

// withForgotten adds a delivery that has dropped copies, and has since been given up or begun again.
func withForgotten(r pebble.Reader, task uint64, all []*queue.Delivery) ([]*queue.Delivery, error) {
	chain, err := queue.ReadChain(r, task)
	if err != nil || !chain[0].Info.GetDelivery().GetDropCopies() {
		return all, err
	}
	err = chain.Each(0, queue.Committed, func(v *queue.View, number uint32) (bool, error) {
		job, err := v.Job(number)
		if err != nil || !job.History.GetDropped() || job.Output() == nil {
			return true, err
		}
		d := proto.CloneOf(chain[0].Info.GetDelivery())
		d.Task, d.Jobs, d.Claimed, d.Closed, d.Stopped = task, 1, true, true, "given up"
		all = append(all, d)
		return false, nil
	})
	return all, err
}

// each stops at the first error.
func each(ctx context.Context, all []*queue.Delivery, do func(context.Context, *queue.Delivery) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(turnsAtOnce / 2) // the rest are for deliveries
	for i := 0; i < len(all) && ctx.Err() == nil; i++ {
		group.Go(func() error { return do(ctx, all[i]) })
	}
	return group.Wait()
}

// findAny returns nil if one of some folders is at a url, and otherwise why the first is not.
func (m move) findAny(ctx context.Context, at *api.Destination, some []*queue.Delivery) (absence error) {
	found := errors.New("found")
	if each(ctx, some, func(ctx context.Context, d *queue.Delivery) error {
		err := m.try(ctx, d, &api.DeliveryOrder{Destination: at})
		if err == nil {
			return found
		} else if d == some[0] {
			absence = err
		}
		return nil
	}) != nil {
		return nil
	}
	return absence
}

func hasOnlyCopies(d *queue.Delivery) bool { return d.GetDropCopies() && d.GetJobs() > 0 }

func spread(all []*queue.Delivery) []*queue.Delivery {
	some := make([]*queue.Delivery, min(len(all), mostSought))
	for i := range some {
		some[i] = all[i*len(all)/len(some)]
	}
	return some
}

func leftBehind(d *queue.Delivery, why error) error {
	if hasOnlyCopies(d) {
		return fmt.Errorf("%s has the only copy of the outputs of task %d, and is not whole at the new url (%w): "+
			"first copy all there, hidden files too, or remove such tasks", d.To(), d.GetTask(), why)
	}
	return fmt.Errorf("task %d has been delivered to %s, which is not whole at the new url (%w): first copy all there, hidden files too, "+
		"or forget that delivery with `tess export %[1]d %[2]s --cancel`, or give the new storage a name of its own", d.GetTask(), d.To(), why)
}

// try has an order carried out in a delivery's folder.
func (m move) try(ctx context.Context, d *queue.Delivery, order *api.DeliveryOrder) error {
	order.Folder, order.Owner = d.GetFolder()+order.GetFolder(), results.Mark(d.GetTask(), m.Front.Node.Authority().Certificate)
	var deleted []bool
	_, err := m.inTurn(ctx, order.GetDestination(), nil, func(store string) error {
		result, err := m.ask(ctx, store, order, nil)
		deleted = append(deleted, result.GetHitch().GetDeleted())
		if err == nil && (order.GetCopyOf() != nil || order.GetFinished() != nil || order.GetDropped() > 0) && !result.GetCompared() {
			return fmt.Errorf("%s must be upgraded before it can tell", store)
		}
		return err
	})
	if len(deleted) > 0 && !slices.Contains(deleted, false) {
		return deletion{err}
	}
	return err
}

// A deletion says that no store which was asked finds a folder, or sees a reason to doubt that.
type deletion struct{ error }

// check says why a delivery forbids the move, if it does.
func (m move) check(ctx context.Context, d *queue.Delivery) (err error) {
	if m.from == nil && cmp.Or(d.GetUrl(), m.to.GetUrl()) == m.to.GetUrl() { // for all that is known, it returns to where it was
		return nil
	} else if m.from.GetUrl() == m.to.GetUrl() && d.GetClosed() && !hasOnlyCopies(d) { // no store has anything to do there
		return nil
	}
	try := func(order *api.DeliveryOrder) error { return m.try(ctx, d, order) }
	brief, cancel := context.WithTimeout(ctx, oldPatience)
	defer cancel()
	var atOld, deleted bool
	if m.anyOld {
		err := m.try(brief, d, &api.DeliveryOrder{Destination: m.from})
		atOld, deleted = err == nil, errors.As(err, new(deletion))
	}
	missing := try(&api.DeliveryOrder{Destination: m.to})
	switch {
	case missing != nil && (atOld || hasOnlyCopies(d) && !deleted):
		err = missing
	case missing != nil && !m.anyOld:
		return errUnseen
	case missing != nil: // its owner has deleted it
	case atOld && !d.GetClosed() && !m.areOneDisk(ctx, d, m.to, m.from):
		// So the two urls are not doors to one storage.
		return fmt.Errorf("task %d is being delivered to %s, so the copy at the new url may lack jobs: let that end or give it up, and copy again; "+
			"or else put the old url out of the stores' reach before you copy for the last time", d.GetTask(), d.To())
	case d.GetClosed() || !atOld:
		if err = m.checkWhole(ctx, d, atOld); err != nil && atOld && m.keepsDisk(ctx, d) { // its owner has deleted from it
			return nil
		}
	}
	if err != nil {
		return leftBehind(d, err)
	}
	return nil
}

// areOneDisk reports whether what some stores write in a folder is seen by others.
func (m move) areOneDisk(ctx context.Context, d *queue.Delivery, writers, readers *api.Destination) bool {
	probe := "/.tess-parts/" + rand.Text()
	return m.try(ctx, d, &api.DeliveryOrder{Destination: writers, Folder: probe, Claim: true}) == nil && m.try(ctx, d, &api.DeliveryOrder{Destination: readers, Folder: probe}) == nil
}

// keepsDisk reports whether stores are only taken off a path that is the same disk for the others.
func (m move) keepsDisk(ctx context.Context, d *queue.Delivery) bool {
	stores := reaching(m.from, m.Front.Directory().Servers(api.Role_ROLE_STORE, ""))
	return m.from.GetUrl() == m.to.GetUrl() && !slices.ContainsFunc(stores, func(n *api.Node) bool {
		old := proto.CloneOf(m.from)
		old.Stores = []string{n.GetName()}
		return !m.to.ReachedBy(n.GetName()) && !m.areOneDisk(ctx, d, m.to, old)
	})
}

// checkWhole has a folder compared with the old one. A store that cannot see both compares it with what the log knows of it.
func (m move) checkWhole(ctx context.Context, d *queue.Delivery, atOld bool) (err error) {
	order := &api.DeliveryOrder{Destination: m.to}
	if atOld {
		order.CopyOf = m.from
	}
	if d.GetClosed() && d.GetStopped() == "" {
		order.Finished = &api.Finished{Task: d.GetTask()} // with no retry, it has had only one manifest
		order.Finished.Committed, err = m.count(d.GetTask(), 1, func(job *queue.Job) bool { return !job.Plan.GetIntermediate() })
	}
	if err == nil && hasOnlyCopies(d) {
		order.Dropped, err = m.count(d.GetTask(), 0, func(job *queue.Job) bool { return job.History.GetDropped() && job.Output() != nil })
	}
	if err != nil {
		return err
	}
	return m.try(ctx, d, order)
}

// count returns how many of a task's committed jobs are of some kind, or 0 if it has had too few retries.
func (m move) count(task uint64, leastRetries int, counts func(*queue.Job) bool) (jobs uint32, _ error) {
	err := m.Front.Log.View(func(r pebble.Reader) error {
		chain, err := queue.ReadChain(r, task)
		if err != nil || len(chain) <= leastRetries {
			return err
		}
		return chain.Each(0, queue.Committed, func(v *queue.View, number uint32) (bool, error) {
			job, err := v.Job(number)
			if err == nil && counts(job) {
				jobs++
			}
			return true, err
		})
	})
	return jobs, err
}
