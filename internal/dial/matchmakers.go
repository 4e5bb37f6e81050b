package dial

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

const (
	// MatchmakerURL is the base URL for Connect clients that use [Dialer.Matchmakers].
	MatchmakerURL = "https://matchmaker.tess"
	// LeaderHeader carries the leader's address on a response that a follower forwarded.
	LeaderHeader = "Tess-Leader"
	// MatchmakerSilence is how long a matchmaker may ignore pings before its callers turn to another.
	// An election is over by then.
	MatchmakerSilence = 1800 * time.Millisecond
)

// Matchmakers returns a transport that sends each request to the leader. When a member cannot be
// reached it tries each of the others once, so a request may arrive twice; every call of the API allows that.
func (d *Dialer) Matchmakers(addresses func() []string) http.RoundTripper {
	t := d.Control(api.Role_ROLE_MATCHMAKER, MatchmakerSilence)
	t.IdleConnTimeout = 10 * time.Second // an idle connection is pinged, which a crowd would make costly
	return &failover{Transport: t, addresses: addresses}
}

type failover struct {
	*http.Transport
	addresses func() []string

	mu      sync.Mutex
	current string
}

func (f *failover) RoundTrip(r *http.Request) (*http.Response, error) {
	addresses := f.addresses()
	err := errors.New("no matchmaker's address is known")
	for try := range addresses {
		address := f.pick(addresses)
		req := r.Clone(r.Context())
		req.URL.Host, req.Host = address, address
		if try > 0 && r.Body != nil && r.Body != http.NoBody {
			if r.GetBody == nil {
				break
			}
			if req.Body, err = r.GetBody(); err != nil {
				break
			}
		}
		var resp *http.Response
		if resp, err = f.Transport.RoundTrip(req); err == nil {
			if leader := resp.Header.Get(LeaderHeader); leader != "" {
				f.move(address, leader)
			} else if resp.StatusCode == http.StatusServiceUnavailable {
				f.move(address, after(addresses, address)) // it may be cut off from the others
			}
			return resp, nil
		}
		if r.Context().Err() != nil {
			break
		}
		f.move(address, after(addresses, address))
	}
	return nil, err
}

func (f *failover) pick(addresses []string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == "" {
		f.current = addresses[rand.IntN(len(addresses))]
	}
	return f.current
}

// move changes member, unless another request has already moved away from this one.
func (f *failover) move(from, to string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == from {
		f.current = to
	}
}

func after(addresses []string, address string) string {
	return addresses[(slices.Index(addresses, address)+1)%len(addresses)]
}
