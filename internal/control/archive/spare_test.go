package archive

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node/nodetest"
)

// Bug 5402.
func TestAVolumeOutlivesTheLossOfEitherObject(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 2})
	for i := range 2 {
		n := g.Join(&api.Node{Name: fmt.Sprint("store-", i), Role: api.Role_ROLE_STORE}, "")
		g.Run(n, func(ctx context.Context) error { return store.Run(ctx, n, store.Config{}) })
		g.Settle(n)
	}
	g.Settle(g.Matchmaker)
	toStores := g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)
	t.Cleanup(toStores.CloseIdleConnections)
	a := New(t.Context(), g.Matchmaker, nil, toStores, nil)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	records := &queue.JobRecords{Histories: []*queue.JobRecord{{Job: 3, History: []byte("history")}}}
	sealed, key, err := pack(records)
	check(err)

	for _, left := range []func(string) string{twin, func(object string) string { return object }} {
		object := newName(g.Directory(), 1)
		stored, err := a.put(t.Context(), left(object), sealed)
		check(err)
		volume := &queue.Volume{Key: key, Stored: &api.Stored{Object: object, ManifestHash: stored.GetManifestHash()}}
		if got, err := a.fetch(volume); err != nil || !proto.Equal(got, records) {
			t.Errorf("with only %s, the records are %v: %v", left(object), got, err)
		}
		check(a.Mend(t.Context(), []storeclient.ID{{Key: "task/1/0/1/"}, {Key: object, Hash: parcel.HashFrom(stored.GetManifestHash())}}))
		_, err = a.get(t.Context(), &api.Stored{Object: twin(left(object)), ManifestHash: stored.GetManifestHash()})
		check(err)

		volume.Stored.Object = newName(g.Directory(), 1)
		if _, err := a.fetch(volume); !record.IsRefusal(err) {
			t.Errorf("with neither: %v", err)
		}
	}
}

func TestAVolumeAndItsSpareShareNoStoreIfThereAreEnough(t *testing.T) {
	for stores, want := range map[int]int{3: 3, 5: 1, 8: 0, 30: 0} {
		d := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{Copies: 3}}}
		for i := range stores {
			d.Nodes = append(d.Nodes, &api.Node{Name: fmt.Sprint("store-", i), Role: api.Role_ROLE_STORE})
		}
		for task := range uint64(20) {
			if name := newName(d, task); overlap(d, name) != want || twin(twin(name)) != name {
				t.Errorf("of %d stores, %d keep both %s and %s", stores, overlap(d, name), name, twin(name))
			}
		}
	}
}
