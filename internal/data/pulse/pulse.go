// Package pulse holds the former names of package liveness, until its last callers have moved.
package pulse

import (
	"net/http"
	"time"

	"example.org/tess/internal/liveness"
)

// The types are those of package liveness.
type (
	Heart   = liveness.Heartbeat
	Request = liveness.Request
	Refusal = liveness.Refusal
	Client  struct{ *liveness.Client }
)

// StuckAfter is liveness.StuckAfter.
const StuckAfter = liveness.StuckAfter

// These are those of package liveness.
var (
	ErrSilent = liveness.ErrSilent
	Patience  = liveness.Patience
	Beat      = liveness.Beat
	Status    = liveness.Status
)

// NewClient is liveness.NewClient.
func NewClient(client *http.Client) *Client { return &Client{liveness.NewClient(client)} }

// Shun is Avoid.
func (c *Client) Shun(address string, d time.Duration) { c.Avoid(address, d) }

// Shunned is Avoided.
func (c *Client) Shunned(address string) bool { return c.Avoided(address) }
