package web

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// A matchmaker that starts copies the charts' history from the others, so it lasts as long as one of them is up.

const historyPath = "/v1/chart-history"

func (h *history) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	h.mu.Lock()
	text, _ := json.Marshal(h.regions) // the caller notices an empty answer
	h.mu.Unlock()
	_, _ = w.Write(text)
}

// adopt takes the buckets of another's history that are newer or fuller than its own.
func (h *history) adopt(regions map[string]*regionHistory) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, theirs := range regions {
		own := h.region(name)
		for span := range own.Rings {
			for i, b := range theirs.Rings[span] {
				if has := &own.Rings[span][i]; b.Number > has.Number || b.Number == has.Number && b.Samples > has.Samples {
					*has = b
				}
			}
		}
	}
}

// inherit asks each other matchmaker until it answers, or has had a few minutes to.
func (h *history) inherit(ctx context.Context, n *node.Node) {
	const tries = 100
	transport := n.Dialer.Bulk(api.Role_ROLE_MATCHMAKER)
	defer transport.CloseIdleConnections()
	web, heard := dial.WithToken(transport, func() string { return n.Token(auth.Control) }), sync.Map{}
	for range tries {
		var asking sync.WaitGroup
		for _, address := range n.MatchmakerAddresses() {
			if _, done := heard.Load(address); !done && address != n.Address {
				asking.Go(func() {
					if h.copyFrom(ctx, web, address) == nil {
						heard.Store(address, true)
					}
				})
			}
		}
		asking.Wait()
		select {
		case <-ctx.Done():
			return
		case <-time.After(sampleEvery):
		}
	}
}

func (h *history) copyFrom(ctx context.Context, web *http.Client, address string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*sampleEvery)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+historyPath, nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	var regions map[string]*regionHistory
	if err = json.NewDecoder(resp.Body).Decode(&regions); err == nil {
		h.adopt(regions)
	}
	return err
}
