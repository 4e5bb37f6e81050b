package store

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

// The second store gives its receipt and loses its disk, all while the first is still syncing.
func TestACopyThatIsLostBeforeItsUploadEndsIsMadeAgain(t *testing.T) {
	t.Parallel()
	var slow atomic.Pointer[string]
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	g := newGrid(t, Config{Sync: func(f *os.File) error {
		if dir := slow.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) {
			<-released
		}
		return f.Sync()
	}}, "s0", "s1")
	defer release()
	const object = "task/1/1/1/"
	first, second := g.stores[0], g.stores[1]
	if placement.Order(g.Directory(), placement.Centre, object)[0].GetName() != first.Name {
		first, second = second, first
	}
	witness := g.putMany(2, 1)
	slow.Store(new(first.Dir))
	p, uploaded := output(object).Parcel(t), make(chan error, 1)
	go func() {
		_, err := g.put(object, p)
		uploaded <- err
	}()
	stored := &api.Stored{Object: object, ManifestHash: p.Hash[:]}
	waittest.Until(t, "the second store has it", func() bool { return len(g.holders(stored)) == 1 })
	g.wipe(second)
	g.start(second)
	g.awaitSites(2, witness) // so the first has surveyed what it has
	release()
	check(t, <-uploaded)
	waittest.Within(t, 30*g.Directory().Lease(), "it has two copies", func() bool { return len(g.holders(stored)) == 2 })
}

func TestALongCopyHoldsUpNoOtherRepair(t *testing.T) {
	t.Parallel()
	var slow atomic.Pointer[string]
	var copies atomic.Int32
	released := make(chan struct{})
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{Sync: func(f *os.File) error {
		if dir := slow.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) {
			copies.Add(1)
			<-released
		}
		return f.Sync()
	}}, "s0", "s1")
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	waittest.Until(t, "the first surveys", g.surveyed)
	slow.Store(new(filepath.Join(g.stores[1].Dir, "objects", "incoming"))) // where only large objects go
	first, token := g.Directory().Node(g.stores[0].Name), g.stores[1].Token(auth.Store)
	singleCopy := func(object string, size int) []*api.Stored {
		p := parceltest.Files{"result": parceltest.Noise(object, size)}.Parcel(t)
		_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: first.Address, Body: p.Open(), Size: p.Size,
			Path: copyPath + storeclient.Query(object, p.Hash), Token: token}, time.Minute)
		check(t, err)
		g.client.Mend(t.Context(), token, []*api.Node{first}, []packs.ID{{Key: object, Hash: p.Hash}})
		return []*api.Stored{{Object: object, ManifestHash: p.Hash[:]}}
	}
	large := singleCopy("task/1/0/1/", 2*packs.SmallObject)
	waittest.Until(t, "the long copy begins", func() bool { return copies.Load() > 0 })
	singleCopy("task/1/0/1/", 2*packs.SmallObject) // a second report of it
	g.awaitSites(2, singleCopy("task/1/1/1/", 100))
	release()
	g.awaitSites(2, large)
	if n := copies.Load(); n != 1 {
		t.Errorf("the large object was copied %d times", n)
	}
}
