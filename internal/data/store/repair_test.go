package store

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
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
	if storeclient.Order(g.Directory(), object)[0].GetName() != first.Name {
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
