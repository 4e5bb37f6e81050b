package matchmaker

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

const (
	// peerSilence is how long a member may ignore another's pings. The log notices a silent member by
	// itself, and takes a broken connection for a dead one. So pings must not break that of a busy one.
	peerSilence = 3 * dial.MatchmakerSilence

	reconnectEvery = 5 * time.Second
)

// peers is a member's connections to the others.
type peers struct {
	node                      *node.Node
	votes, entries, snapshots *http.Transport
}

func newPeers(n *node.Node) peers {
	const role = api.Role_ROLE_MATCHMAKER
	return peers{n, n.Dialer.Control(role, peerSilence), n.Dialer.Control(role, peerSilence), n.Dialer.Bulk(role)}
}

func (p peers) configure(cfg replica.Config) replica.Config {
	token := func() string { return p.node.Token(auth.Control) }
	cfg.Client, cfg.Entries = dial.WithToken(p.votes, token), dial.WithToken(p.entries, token)
	cfg.Snapshots = dial.WithToken(alwaysLarge{stripe.NewTransport(p.snapshots)}, token)
	return cfg
}

func (p peers) mount(log *replica.Replica) {
	stripes := new(stripe.Server)
	p.node.Handle(stripe.LanePath, stripes, auth.Control, api.Role_ROLE_MATCHMAKER)
	p.node.Handle(replica.Path, stripes.Wrap(log.Handler()), auth.Control, api.Role_ROLE_MATCHMAKER)
}

func (p peers) close() {
	p.votes.CloseIdleConnections()
	p.entries.CloseIdleConnections()
	p.snapshots.CloseIdleConnections()
}

// alwaysLarge has every body striped. A snapshot's size is not known until it has been sent.
type alwaysLarge struct{ next http.RoundTripper }

func (a alwaysLarge) RoundTrip(r *http.Request) (*http.Response, error) {
	return a.next.RoundTrip(r.WithContext(stripe.Expect(r.Context(), math.MaxInt64)))
}

// keepConnected keeps each transport connected to every other member until ctx ends. Followers have nothing to
// say to each other, so a failover would wait for three handshakes in a row: to ask for votes, to answer, and to forward calls.
func keepConnected(ctx context.Context, self string, members func() []string, transports ...http.RoundTripper) {
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, reconnectEvery)
		var calls sync.WaitGroup
		for _, address := range members() {
			req, err := http.NewRequestWithContext(round, http.MethodHead, "https://"+address+"/healthz", nil)
			if err != nil || address == self {
				continue
			}
			for _, t := range transports {
				calls.Go(func() {
					if resp, err := t.RoundTrip(req); err == nil {
						resp.Body.Close()
					}
				})
			}
		}
		<-round.Done()
		cancel()
		calls.Wait()
	}
}
