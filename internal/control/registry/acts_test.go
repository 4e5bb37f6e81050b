package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestActsAreBoundedAndSitesCannotPushAdminsOut(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	tx := &record.Txn{Batch: db.NewIndexedBatch()}
	defer tx.Batch.Close()
	keepAct(tx, time.Now(), &api.Act{Role: api.Role_ROLE_ADMIN, What: "the admin's"})
	for i := range keptActs + 5 {
		keepAct(tx, time.Now(), &api.Act{Role: api.Role_ROLE_SITE, What: fmt.Sprint(i)})
	}
	kept := map[string]bool{}
	tx.Check(record.Each(tx.Batch, actKeys(), actKeys().End(), func(_ record.Key, act *api.Act) (bool, error) {
		kept[act.What] = true
		return true, nil
	}))
	if tx.Err() != nil || len(kept) != keptActs+1 || !kept["the admin's"] || kept["4"] || !kept["5"] {
		t.Errorf("%d are kept: %v", len(kept), tx.Err())
	}
}
