package courier

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node/nodetest"
)

// oneObject is a shelf that gives the same parcel for any name.
type oneObject []byte

func (o oneObject) Open(context.Context, storeclient.ID) (Object, error) {
	return Object{io.NewSectionReader(bytes.NewReader(o), 0, int64(len(o))), io.NopCloser(nil)}, nil
}

func (oneObject) Suspect(storeclient.ID) {}

func TestADeliveryWaitsForItsTurnOnAThinLinkAndGivesItBack(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE, Region: "r0", Site: "s"}, "")
	d := &api.Directory{Layout: &api.Layout{Regions: []*api.Region{{Name: "r0", LinkBytesPerS: 1000}}}}
	turns, dir := crossing.New(n.Role, n.Region, func() *api.Directory { return d }), t.TempDir()
	p := parceltest.Files{"o": []byte("x")}.Parcel(t)
	object, readErr := io.ReadAll(p.Open())
	to, err := destination.Open(&api.Destination{Url: dir}, nil)
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	order := &api.DeliveryOrder{Destination: &api.Destination{Name: "lustre"}, Consignments: []*api.Consignment{{Subfolder: "0", Stored: &api.Stored{ManifestHash: p.Hash[:], Size: 1}}}}
	trip := &trip{Courier: New(n, oneObject(object), nil, turns), order: order, folder: to.In("skim", func() {}), moved: func() {}}
	deliver := func(ctx context.Context) error {
		_, err := trip.carry(ctx, order.GetConsignments()[0], &api.Consigned{})
		return err
	}
	delivered := func() bool {
		_, err := os.Stat(filepath.Join(dir, "skim", "0", "o"))
		return err == nil
	}

	_, repaired, _ := turns.Await(t.Context(), "r0", 1, func() {})
	_, wentElsewhere, _ := turns.AwaitAs(t.Context(), "other", "r0", 1, func() {})
	_, wentBefore, _ := turns.AwaitAs(t.Context(), "lustre", "r0", 1, func() {})
	impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := deliver(impatient); !errors.Is(err, context.DeadlineExceeded) || delivered() {
		t.Fatalf("beside a delivery that fills its destination's share it ended with %v", err)
	}
	wentBefore()
	patient, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := deliver(patient); err != nil || !delivered() {
		t.Fatalf("beside a repair and another destination's delivery it ended with %v; delivered is %t", err, delivered())
	}
	repaired()
	if wentElsewhere(); !turns.Clear("r0", 0) {
		t.Error("it has kept its turn")
	}
}
