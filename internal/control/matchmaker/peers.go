package matchmaker

import (
	"context"
	"net/http"
	"sync"
	"time"

	"example.org/tess/internal/dial"
)

const (
	// peerSilence is how long a member may ignore another's pings. The log notices a silent member by
	// itself, and takes a broken connection for a dead one. So pings must not break that of a busy one.
	peerSilence = 3 * dial.MatchmakerSilence

	reconnectEvery = 5 * time.Second
)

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
