package matchmaker

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

// keyedPeers are members that each accept one key.
type keyedPeers map[string]uint32

func (p keyedPeers) RoundTrip(r *http.Request) (*http.Response, error) {
	if auth.KeyID(auth.Bearer(r)) != p[r.URL.Host] {
		return &http.Response{StatusCode: http.StatusUnauthorized, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestAMemberReachesPeersOnEitherSideOfARotation(t *testing.T) {
	g := nodetest.New(t, nil)
	if _, err := g.Registry.RotateKey(t.Context(), new(api.RotateKeyRequest)); err != nil {
		t.Fatal(err)
	}
	g.Settle()
	member := &asPeer{node: g.Matchmaker, next: keyedPeers{"behind": 1, "ahead": 2}}
	for i, peer := range []string{"ahead", "ahead", "behind", "ahead"} {
		resp, err := member.RoundTrip(httptest.NewRequest(http.MethodPost, "https://"+peer, nil))
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if i > 0 && resp.StatusCode != http.StatusNoContent {
			t.Errorf("call %d, to the member %s, got %d", i, peer, resp.StatusCode)
		}
	}
}
