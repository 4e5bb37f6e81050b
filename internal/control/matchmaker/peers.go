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
	p := peers{n, n.Dialer.Control(role, peerSilence), n.Dialer.Control(role, peerSilence), n.Dialer.Bulk(role)}
	n.Introduce(p.votes.TLSClientConfig)
	return p
}

func (p peers) configure(cfg replica.Config) replica.Config {
	client := func(next http.RoundTripper) *http.Client {
		return &http.Client{Transport: &asPeer{node: p.node, next: next}}
	}
	cfg.Client, cfg.Entries, cfg.Snapshots = client(p.votes), client(p.entries), client(alwaysLarge{stripe.NewTransport(p.snapshots)})
	return cfg
}

// asPeer signs calls with the oldest key, which a member that has missed a rotation has too. For one that refuses it, it
// takes the newest: this member has then missed a retirement, and may be needed to elect the leader that would tell it.
type asPeer struct {
	node    *node.Node
	next    http.RoundTripper
	refused sync.Map // a key's id, by address
}

func (a *asPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	token := a.node.Token(auth.Control)
	if id, _ := a.refused.Load(r.URL.Host); id == auth.KeyID(token) {
		claims, _ := auth.Peek(token) // it has just been made
		token = a.node.Keys.Sign(auth.Control, claims)
	}
	r = r.Clone(r.Context())
	auth.SetBearer(r, token)
	resp, err := a.next.RoundTrip(r)
	if err == nil && resp.StatusCode == http.StatusUnauthorized {
		a.refused.Store(r.URL.Host, auth.KeyID(token))
	}
	return resp, err
}

func (p peers) mount(log *replica.Replica) {
	stripes := new(stripe.Server)
	p.node.Handle(stripe.LanePath, stripes, auth.Control, api.Role_ROLE_MATCHMAKER)
	p.node.Handle("POST "+echoPath, http.HandlerFunc(echo), auth.Control, api.Role_ROLE_MATCHMAKER)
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
			if address == self {
				continue
			}
			for _, t := range transports {
				calls.Go(func() { answers(round, t, address) })
			}
		}
		<-round.Done()
		cancel()
		calls.Wait()
	}
}

// answers reports whether a server can be reached at an address.
func answers(ctx context.Context, t http.RoundTripper, address string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/healthz", nil)
	if err != nil {
		return false
	}
	resp, err := t.RoundTrip(req)
	if err == nil {
		resp.Body.Close()
	}
	return err == nil
}
