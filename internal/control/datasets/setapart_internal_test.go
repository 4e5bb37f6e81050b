package datasets

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/node"
)

// Bug 3223. Release 0.5 knew a file by its size and date alone, which a replacement can have too.
func TestTheLeaderSetsAFileApartIfNoOriginSettlesADoubtOfItsOldStamp(t *testing.T) {
	log := replicatest.Start(t, map[byte]replica.Machine{catalog.Tag: catalog.New()})
	svc := &Service{Config: Config{Front: frontend.New(frontend.Config{Node: new(node.Node), Log: log, Directory: func() *api.Directory { return new(api.Directory) }})}}
	do := func(c *catalog.Command) {
		t.Helper()
		if _, err := svc.Front.ProposeCatalog(t.Context(), c); err != nil {
			t.Fatal(err)
		}
	}
	listed := func(stamps map[string]uint64) *api.File { return &api.File{Path: "p", Size: 10, Stamps: stamps} }
	old := map[string]uint64{"a": 1}
	do(&catalog.Command{Kind: &catalog.Command_Append{Append: &catalog.Append{Key: "old", Name: "old", Files: []*api.File{listed(old)}, Seal: new(catalog.Seal)}}})
	do(&catalog.Command{Kind: &catalog.Command_SetHash{SetHash: &api.SetHashRequest{File: 1, Hash: []byte{1}, Stamps: old}}})
	if read, err := frontend.Read(t.Context(), svc.Front, func(r pebble.Reader) (*api.File, error) { return catalog.File(r, 1) }); len(read.GetHash()) == 0 {
		t.Fatalf("the old entry is %v: %v", read, err)
	}
	same, doubtful := listed(old), listed(map[string]uint64{"a": 1, "a" + api.MarkSuffix: 2})
	err := svc.compare(t.Context(), &Listing{Files: []*api.File{same, doubtful}}, nil, "")
	if err != nil || len(same.GetHash()) > 0 || string(doubtful.GetHash()) != api.CopiesDiffer {
		t.Errorf("with the old stamp it is %v, and with a new one %v: %v", same, doubtful, err)
	}
}
