package matchmaker

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

func TestAMemberThatCannotCountStoresIsNotTakenToReachNone(t *testing.T) {
	// An empty message is what release 0.5 says of stores.
	old := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "application/proto") }))
	defer old.Close()
	member := &api.Node{Address: old.Listener.Addr().String()}
	o := &overview{node: &node.Node{Keys: auth.NewKeyring(auth.DeriveKeys(api.Role_ROLE_MATCHMAKER, 1, []byte("key")))}, peers: old.Client().Transport.(*http.Transport)}
	if got := o.storesReachedBy(t.Context(), member); got != untold {
		t.Errorf("it reaches %d", got)
	}
	old.Close()
	if got := o.storesReachedBy(t.Context(), member); got != 0 {
		t.Errorf("one that is down reaches %d", got)
	}
}
