package binding

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
)

func TestTheSitesOfARetiredKeyAreDistrusted(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	batch := db.NewIndexedBatch()
	defer batch.Close()
	for key, id := range map[uint32]string{1: "retired", 2: "valid"} {
		issued, err := proto.Marshal(&registry.Credential{Token: &api.IssuedToken{KeyId: key, Claims: &api.Claims{Role: api.Role_ROLE_SITE, Name: "desy", Id: id}}})
		if _, applyErr := new(registry.Credentials).Apply(batch, time.Now(), issued); err != nil || applyErr != nil {
			t.Fatal(err, applyErr)
		}
	}
	got, err := NewBuilder(batch, nil, &api.Directory{KeyIds: []uint32{2}, Revoked: []string{"revoked"}}).distrusted()
	if !slices.Equal(got, []string{"revoked", "retired"}) {
		t.Errorf("got %q, %v", got, err)
	}
}
