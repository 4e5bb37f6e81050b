package courier

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/results"
)

// hanging is a shelf whose calls hang as a disk's do, whatever becomes of their contexts.
type hanging struct {
	oneObject
	entered, woken chan struct{}
}

func (h hanging) Open(context.Context, storeclient.ID) (Object, error) {
	h.entered <- struct{}{}
	<-h.woken
	return Object{}, fs.ErrClosed
}

func TestOrdersThatHangKeepOnlySoManyThreadsAndHoldUpNoOtherDestination(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE, Site: "s"}, "")
	shelf, dir := hanging{entered: make(chan struct{}), woken: make(chan struct{})}, t.TempDir()
	if err := os.CopyFS(filepath.Join(dir, "skim"), fstest.MapFS{results.MarkName: {Data: []byte("task")}}); err != nil {
		t.Fatal(err)
	}
	c := New(n, shelf, nil, nil)
	var trips sync.WaitGroup
	defer trips.Wait()
	begins := func(name string, within time.Duration) bool {
		ctx, giveUp := context.WithTimeout(t.Context(), within)
		defer giveUp()
		order := &api.DeliveryOrder{Destination: &api.Destination{Name: name, Url: dir, Transfers: 2}, Folder: "skim", Owner: "task", Consignments: []*api.Consignment{{}}}
		trips.Go(func() { _, _ = (&trip{Courier: c, order: order, moved: func() {}}).run(ctx, strings.NewReader("")) })
		select {
		case <-shelf.entered:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for range 4 {
		if !begins("lustre", time.Minute) {
			t.Error("an order did not begin, though few hang")
		}
	}
	if begins("lustre", time.Second/2) || !begins("other", time.Minute) {
		t.Error("a fifth order hangs, or one for another destination has not begun")
	}
	if close(shelf.woken); !begins("lustre", time.Minute) {
		t.Error("no order begins once the disk is back")
	}
}
