package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
)

// A volume finds thousands of outputs, so it must be harder to lose than one of them. It is therefore stored twice, as two objects
// with the same bytes, on other stores as far as there are any. The stores keep and repair the copies of each as of any object.
// The log names only the first, and the spare's name follows from that. If no store has one of the two, the leader writes it from the other.

const (
	spareSuffix = "-spare/"
	// namesTried nearly always finds two names that six stores keep apart.
	namesTried = 128
)

// twin returns the name of a volume's other object.
func twin(object string) string {
	if first, spare := strings.CutSuffix(object, spareSuffix); spare {
		return first + "/"
	}
	return strings.TrimSuffix(object, "/") + spareSuffix
}

// overlap counts the stores that would keep both objects of a volume.
func overlap(d *api.Directory, object string) int {
	keepers := func(object string) []*api.Node {
		order := placement.Order(d, placement.Centre, object)
		return order[:min(len(order), placement.Of(d).Copies)]
	}
	spares := keepers(twin(object))
	return len(slices.DeleteFunc(keepers(object), func(n *api.Node) bool { return !placement.Among(spares, n) }))
}

// newName returns one that no other leader will give.
func newName(d *api.Directory, task uint64) (best string) {
	unavoidable := max(2*placement.Of(d).Copies-len(placement.Staying(placement.AtCentre(d))), 0)
	for tries, least := 0, placement.Most+1; tries < namesTried && least > unavoidable; tries++ {
		name := api.TaskObjects(task) + Prefix + rand.Text() + "/"
		if shared := overlap(d, name); shared < least {
			best, least = name, shared
		}
	}
	return best
}

func (a *Archive) get(ctx context.Context, stored *api.Stored) ([]byte, error) {
	capability := a.node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: stored.GetObject()})
	contents, err := a.stores.Contents(ctx, capability, stored, member)
	return contents[member], err
}

// getEither fails with storeclient.ErrGone only if both are gone.
func (a *Archive) getEither(ctx context.Context, stored *api.Stored) ([]byte, error) {
	sealed, err := a.get(ctx, stored)
	if err == nil {
		return sealed, nil
	}
	sealed, unread := a.get(ctx, &api.Stored{Object: twin(stored.GetObject()), ManifestHash: stored.GetManifestHash()})
	if unread == nil || errors.Is(err, storeclient.ErrGone) {
		return sealed, unread
	}
	return nil, err
}

func (a *Archive) put(ctx context.Context, object string, sealed []byte) (*api.Stored, error) {
	p, err := parcel.New([]parcel.Source{parcel.Bytes(member, sealed)}, nil)
	if err != nil {
		return nil, err
	}
	return a.stores.Put(ctx, a.node.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: object}), object, p)
}

// Mend makes whole those of some objects that are volumes, and of which the stores have only one of the two. It does nothing unless all the stores answer.
func (a *Archive) Mend(ctx context.Context, objects []storeclient.ID) error {
	var pairs []storeclient.ID
	for _, id := range objects {
		if strings.Contains(id.Key, "/"+Prefix) {
			pairs = append(pairs, id, storeclient.ID{Key: twin(id.Key), Hash: id.Hash})
		}
	}
	stores := a.node.Directory().Servers(api.Role_ROLE_STORE, "")
	for ids := range slices.Chunk(pairs, storeclient.HoldsBatch/2*2) {
		answers := a.stores.Holds(ctx, a.node.Keys.SignOldest(auth.Store, &api.Claims{Role: api.Role_ROLE_STORE, Name: a.node.Name}), stores, ids)
		if len(answers) < len(stores) {
			return nil
		}
		held := func(i int) bool {
			return slices.ContainsFunc(stores, func(n *api.Node) bool { return answers[n.GetName()].Has[i] })
		}
		for i, id := range ids {
			if other := i ^ 1; held(i) || !held(other) {
				continue
			}
			sealed, err := a.get(ctx, &api.Stored{Object: twin(id.Key), ManifestHash: id.Hash[:]})
			if err == nil {
				_, err = a.put(ctx, id.Key, sealed)
			}
			if err != nil && !errors.Is(err, storeclient.ErrGone) { // as when its task has just been removed
				return err
			}
		}
	}
	return nil
}

// mendSome is Mend for the volumes of some tasks, from one on. It returns the task to go on with, which after the last is the first.
// Nothing else would notice a spare that is lost, or that release 0.9 did not write.
func (a *Archive) mendSome(ctx context.Context, from uint64) (next uint64, err error) {
	var ids []storeclient.ID
	err = a.log.View(func(r pebble.Reader) (err error) {
		next, err = queue.EachVolume(r, from, tasksPerRound, func(v *queue.Volume) {
			ids = append(ids, storeclient.ID{Key: v.GetStored().GetObject(), Hash: parcel.HashFrom(v.GetStored().GetManifestHash())})
		})
		return err
	})
	return next, errors.Join(err, a.Mend(ctx, ids))
}
