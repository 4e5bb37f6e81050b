package dial

import (
	"errors"
	"net/http"
	"testing"
	"time"
)

// election is a group whose leader, "a", is frozen, and whose others have no leader yet.
type election struct {
	http.Transport
	calls map[string]int
}

func (e *election) RoundTrip(r *http.Request) (*http.Response, error) {
	if e.calls[r.Host]++; r.Host == "a" {
		return nil, errors.New("silent")
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestAFrozenLeaderIsWaitedForOnce(t *testing.T) {
	group := &election{calls: map[string]int{}}
	f := &failover{transport: group, addresses: func() []string { return []string{"a", "b", "c"} }, current: "a", failed: map[string]time.Time{}}
	for range 10 {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, MatchmakerURL, nil)
		resp, err := f.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
	}
	if group.calls["a"] != 1 || group.calls["b"] != 5 || group.calls["c"] != 5 {
		t.Errorf("the members got the calls %v", group.calls)
	}
}
