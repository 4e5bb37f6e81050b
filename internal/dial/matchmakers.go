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

	// avoidFor outlasts a slow election. A member that leads is named by the others, and is called at once.
	avoidFor = 3 * MatchmakerSilence
)

// Matchmakers returns a transport that sends each request to the leader. When a member cannot be
// reached it tries each of the others once, so a request may arrive twice; every call of the API allows that.
func (d *Dialer) Matchmakers(addresses func() []string) http.RoundTripper {
	t := d.Control(api.Role_ROLE_MATCHMAKER, MatchmakerSilence)
	t.IdleConnTimeout = 10 * time.Second // an idle connection is pinged, which a crowd would make costly
	return &failover{transport: t, addresses: addresses, failed: map[string]time.Time{}}
}

type transport interface {
	http.RoundTripper
	CloseIdleConnections()
}

type failover struct {
	transport
	addresses func() []string

	mu      sync.Mutex
	current string
	failed  map[string]time.Time // when each last could not be reached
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
		if resp, err = f.transport.RoundTrip(req); err == nil {
			if leader := resp.Header.Get(LeaderHeader); leader != "" {
				f.move(address, leader)
			} else if resp.StatusCode == http.StatusServiceUnavailable {
				f.move(address, f.after(addresses, address)) // it may be cut off from the others
			}
			return resp, nil
		}
		if r.Context().Err() != nil {
			break
		}
		f.mu.Lock()
		f.failed[address] = time.Now()
		f.mu.Unlock()
		f.move(address, f.after(addresses, address))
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

// after picks the member to try next, passing over those that have just failed if any has not. During an election all
// the others refuse, and going round to a frozen leader would cost the time to find it frozen again.
func (f *failover) after(addresses []string, address string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := slices.Index(addresses, address) + 1
	for i := range addresses {
		if other := addresses[(next+i)%len(addresses)]; time.Since(f.failed[other]) > avoidFor {
			return other
		}
	}
	return addresses[next%len(addresses)]
}
