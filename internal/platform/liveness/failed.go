package liveness

import (
	"context"
	"net/http"
	"time"

	"example.org/tess/api"
)

const healthPath = "/healthz"

// Avoid puts a server last in Prefer for at least d, and then until it answers a probe.
func (c *Client) Avoid(address string, d time.Duration) {
	s := c.server(address)
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := time.Now().Add(d); !s.failed || at.After(s.probeAt) {
		s.failed, s.probeAt = true, at
	}
}

// Avoided reports whether a server has failed and not been readmitted.
func (c *Client) Avoided(address string) bool {
	s := c.server(address)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failed
}

// Readmit puts a server back in its place in Prefer.
func (c *Client) Readmit(address string) {
	s := c.server(address)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = false
}

// Prefer moves the avoided servers to the end of nodes, which otherwise keep their order. One whose
// time is up is probed in the background, so that no real request pays for finding out.
func (c *Client) Prefer(nodes []*api.Node, patience time.Duration) []*api.Node {
	good, bad := nodes[:0], []*api.Node(nil)
	for _, n := range nodes {
		if c.probeIfDue(n.GetAddress(), patience) {
			bad = append(bad, n)
		} else {
			good = append(good, n)
		}
	}
	return append(good, bad...)
}

func (c *Client) probeIfDue(address string, patience time.Duration) (avoided bool) {
	s := c.server(address)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed && !s.probing && !time.Now().Before(s.probeAt) {
		s.probing = true
		go func() {
			c.Probe(context.Background(), address, patience)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.probing = false
		}()
	}
	return s.failed
}

// Probe opens a connection to a server, and avoids or readmits it by its health.
func (c *Client) Probe(ctx context.Context, address string, patience time.Duration) {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+healthPath, nil)
	if err != nil {
		return
	}
	gap := min(patience/2, time.Second)
	resp, err := c.do(req, patience, gap)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		c.Readmit(address)
	} else {
		c.Avoid(address, gap)
	}
}
