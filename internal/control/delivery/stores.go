package delivery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/results"
)

var (
	errUnheld    = errors.New("no store that answers has its outputs")
	errNoCarrier = errors.New("no store that may use the destination answers")
)

func (svc *Service) patience() time.Duration { return liveness.Patience(svc.Front.Directory().Lease()) }

func (svc *Service) token(role api.Role) string {
	return svc.Front.Node.Keys.SignOldest(auth.Store, &api.Claims{Role: role, Name: svc.Front.Node.Name})
}

// liveStores leaves out those that have failed a call, until they answer a probe.
func (svc *Service) liveStores() []*api.Node {
	calls := svc.Stores.HTTP()
	return only(calls.Prefer(svc.Front.Directory().Servers(api.Role_ROLE_STORE, ""), svc.patience()), func(n *api.Node) bool { return !calls.Avoided(n.GetAddress()) })
}

func only[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return !keep(item) })
}

// reaching returns those of some stores that may use a destination.
func reaching(to *api.Destination, stores []*api.Node) []*api.Node {
	return only(stores, func(n *api.Node) bool { return to.ReachedBy(n.GetName()) })
}

// findHolders asks the likely stores, and about any that is not found there, all.
// One whose copies have been dropped is held by the stores that can read it back.
func (svc *Service) findHolders(ctx context.Context, loads []*load) {
	live := svc.liveStores()
	_ = svc.Front.View(ctx, func(r pebble.Reader) error { // or else the stores are asked
		for _, l := range loads {
			if name, err := queue.DroppedTo(r, l.stored.GetObject()); err != nil {
				return err
			} else if to := svc.Front.Directory().Destination(name); to != nil {
				l.holders = reaching(to, live)
			}
		}
		return nil
	})
	if loads = only(loads, func(l *load) bool { return len(l.holders) == 0 }); len(loads) == 0 {
		return
	}
	svc.askHolders(ctx, loads, likelyHolders(loads, live))
	if rest := only(loads, func(l *load) bool { return len(l.holders) == 0 }); len(rest) > 0 {
		svc.askHolders(ctx, rest, svc.liveStores())
	}
}

// likelyHolders includes the centre. A commit names only its first two copies, and a third that has crossed the link need not cross it again.
func likelyHolders(loads []*load, live []*api.Node) []*api.Node {
	return only(live, func(n *api.Node) bool {
		return n.GetRegion() == placement.Centre || slices.ContainsFunc(loads, func(l *load) bool { return placement.Likely(n, l.stored.GetRegions()) })
	})
}

func (svc *Service) askHolders(ctx context.Context, loads []*load, stores []*api.Node) {
	ids := make([]storeclient.ID, len(loads))
	for i, l := range loads {
		ids[i] = storeclient.ID{Key: l.stored.GetObject(), Hash: parcel.HashFrom(l.stored.GetManifestHash())}
	}
	answers := svc.Stores.Holds(ctx, svc.token(api.Role_ROLE_STORE), stores, ids)
	for _, store := range stores {
		for i, has := range answers[store.GetName()].Has {
			if has {
				loads[i].holders = append(loads[i].holders, store)
			}
		}
	}
}

// carriers returns the stores that are best placed to copy an object to a destination, of those that have not tried.
// A holder beside the destination sends it over no link, and any other holder over one. Failing those, a store fetches it.
func carriers(to *api.Destination, holders, live []*api.Node, tried []string) []*api.Node {
	for _, stores := range [][]*api.Node{holders, live} {
		able := only(stores, func(n *api.Node) bool { return to.ReachedBy(n.GetName()) && !slices.Contains(tried, n.GetName()) })
		if near := only(able, func(n *api.Node) bool { return n.GetRegion() == to.GetRegion() }); len(near) > 0 {
			return near
		} else if len(able) > 0 {
			return able
		}
	}
	return nil
}

const turnsAtOnce = 16

// A gate is what the flows to one destination share for their marks and manifests.
type gate struct {
	turns *semaphore.Weighted
	store atomic.Value // the last that succeeded, which is asked first
}

// inTurn has one store after another do something at a destination, until one succeeds. It returns all that it has tried.
func (svc *Service) inTurn(ctx context.Context, to *api.Destination, tried []string, do func(store string) error) ([]string, error) {
	shared, _ := svc.gates.LoadOrStore([2]string{to.GetName(), to.GetUrl()}, &gate{turns: semaphore.NewWeighted(turnsAtOnce)})
	g, free := shared.(*gate), len(tried) == 0
	if err := g.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer g.turns.Release(1)
	var first error
	for range mostTries {
		stores := carriers(to, nil, svc.liveStores(), tried)
		if len(stores) == 0 {
			break
		}
		i := slices.IndexFunc(stores, func(n *api.Node) bool { return n.GetName() == g.store.Load() })
		if i < 0 {
			i = rand.IntN(len(stores))
		}
		store := stores[i].GetName()
		tried = append(tried, store)
		err := do(store)
		if err == nil && free {
			g.store.Store(store)
		}
		if err == nil || isLasting(err) {
			return tried, err
		}
		first = cmp.Or(first, err)
	}
	return tried, cmp.Or(first, errNoCarrier)
}

func (svc *Service) consignments(loads []*load) (all []*api.Consignment) {
	grants := svc.Front.Node.Keys.Batch()
	defer grants.Flush()
	for _, l := range loads {
		c := &api.Consignment{Stored: l.stored, Subfolder: results.JobFolder(l.job)}
		grants.Sign(&c.Capability, auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: l.stored.GetObject()})
		for _, holder := range l.holders {
			c.Holders = append(c.Holders, holder.GetName())
		}
		all = append(all, c)
	}
	return all
}

// send is ask for an order of consignments.
func (svc *Service) send(ctx context.Context, store string, order *api.DeliveryOrder) ([]*api.Consigned, error) {
	result, err := svc.ask(ctx, store, order, nil)
	return result.GetConsigned(), err
}

// ask gives a store an order, and perhaps a manifest. The store's heartbeats tell a long copy from a dead store, so orders need no lease.
func (svc *Service) ask(ctx context.Context, store string, order *api.DeliveryOrder, manifest *io.SectionReader) (*api.DeliveryResult, error) {
	var head bytes.Buffer
	if _, err := protodelim.MarshalTo(&head, order); err != nil {
		return nil, err
	}
	req := liveness.Request{
		Method: http.MethodPost, Address: svc.Front.Directory().Node(store).GetAddress(), Name: store, Path: api.DeliverPath,
		Token: svc.token(api.Role_ROLE_MATCHMAKER), Body: io.NopCloser(&head), Size: int64(head.Len()),
	}
	if manifest != nil {
		req.Body, req.Size = io.NopCloser(io.MultiReader(&head, manifest)), req.Size+manifest.Size()
	}
	body, err := svc.Stores.HTTP().Call(ctx, req, svc.patience())
	if err != nil {
		return nil, fmt.Errorf("%s, or the destination, does not answer: %w", store, err)
	}
	defer body.Close()
	result := &api.DeliveryResult{}
	text, err := io.ReadAll(body)
	if err = cmp.Or(err, proto.Unmarshal(text, result), failure(store, result.GetHitch())); err == nil && len(result.GetConsigned()) != len(order.GetConsignments()) {
		err = fmt.Errorf("%s answers for %d objects of %d", store, len(result.GetConsigned()), len(order.GetConsignments()))
	}
	return result, err
}

func failure(store string, h *api.Hitch) error {
	switch {
	case h == nil:
		return nil
	case h.GetLasting():
		return lasting(h.GetReason())
	}
	return fmt.Errorf("%s: %s", store, h.GetReason())
}
