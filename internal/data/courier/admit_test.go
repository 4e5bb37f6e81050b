package courier

import (
	"context"
	"crypto/rand"
	"fmt"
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
	"example.org/tess/internal/platform/diskturns"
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
		order := &api.DeliveryOrder{Destination: &api.Destination{Name: name, Url: dir, Transfers: 2}, Folder: "skim", Owner: "task", Consignments: []*api.Consignment{{Subfolder: rand.Text()}}}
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

// Bug 8860.
func TestWritesThatHangHoldUpNoOtherOutputOrFolder(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE, Site: "s"}, "")
	shelf, dir := hanging{entered: make(chan struct{}), woken: make(chan struct{})}, t.TempDir()
	mark := &fstest.MapFile{Data: []byte("task")}
	if err := os.CopyFS(dir, fstest.MapFS{"a/" + results.MarkName: mark, "b/" + results.MarkName: mark}); err != nil {
		t.Fatal(err)
	}
	c := New(n, shelf, nil, nil)
	var trips sync.WaitGroup
	defer trips.Wait()
	begins := func(folder, output string) bool {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		order := &api.DeliveryOrder{Destination: &api.Destination{Name: "lustre", Url: dir, Transfers: 2}, Folder: folder, Owner: "task", Consignments: []*api.Consignment{{Subfolder: output}}}
		trips.Go(func() {
			defer giveUp()
			_, _ = (&trip{Courier: c, order: order, moved: func() {}}).run(ctx, strings.NewReader(""))
		})
		select {
		case <-shelf.entered:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for try := range 5 {
		if begun := begins("a", "0"); begun != (try < 2) {
			t.Errorf("try %d of an output that hangs: begun is %t", try, begun)
		}
	}
	if !begins("a", "1") || !begins("a", "2") {
		t.Error("one output that hangs holds up others of its folder")
	}
	if !begins("b", "0") {
		t.Error("a folder whose places are all taken holds up another")
	}
	close(shelf.woken)
	if trips.Wait(); !begins("a", "0") {
		t.Error("the output is not begun once the disk is back")
	}
}

// Bug 8860.
func TestFoldersThatHangTakeOnlySoManyPlacesAndLeaveSomeBesideThem(t *testing.T) {
	p := newPlaces(8)
	for _, shares := range []*diskturns.Shares{p.looks, p.trips} {
		held := 0
		for i := range 10_000 {
			if shares.TryTake(fmt.Sprint("group/task", i%100)) {
				held++
			}
		}
		if held > 128 {
			t.Errorf("%d places are held", held)
		}
		for i := range 8 {
			if !shares.TryTake("other/task") {
				t.Fatalf("a sound folder has only %d places", i)
			}
		}
	}
}
