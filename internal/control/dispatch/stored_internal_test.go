package dispatch

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/schedule"
)

func TestAChainThatAlsoReadsTheArchiveKnowsWhereItsInputsAreStored(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	tx := &record.Txn{Batch: db.NewIndexedBatch()}
	files := catalog.Register(tx, "", &api.File{Object: "task/1/0/1/", Path: "out", Regions: []string{"r0"}}, &api.File{Path: "calibration"})
	b := &backlog{generation: &generation{db: tx.Batch}, chained: map[uint64]bool{}, tasks: map[uint64]*queue.Task{0: {}}, storeless: []string{"r0"}}
	for job := range 2 {
		if u := b.withStores(schedule.Job{Inputs: []schedule.Input{{File: files[0]}, {File: files[1]}}}); !u.Inputs[0].StoresAway {
			t.Errorf("job %d takes no account of its input's stores", job)
		}
	}
}
