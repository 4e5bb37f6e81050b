// Package storeclient puts objects into the stores and fetches them back, verified.
//
// Any store takes any upload and makes the second copy itself, so an upload
// crosses the client's link once. No store's word is final for a read.
package storeclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/liveness"
)

// The stores' routes. Each takes the query that Query makes.
const (
	// ObjectPath takes a parcel by PUT and answers with an api.Stored. A POST with no body does the
	// same for an object that the store already has. GET returns the parcel, or a range of it.
	ObjectPath = "/v1/object"
	// RestPath takes a parcel in several goes. A POST answers how many bytes of it the store has kept, in decimal.
	// A PUT sends all from there on, and is answered as at ObjectPath. Both add the parcel's size to the query, and the PUT from.
	RestPath = "/v1/object/rest"
	// SuspectPath, by POST, has the store verify its copy and replace a bad one.
	SuspectPath = "/v1/object/suspect"
)

// ReadyPath, by GET and with no token, is answered with 503 by a store that could not get an upload onto two disks.
const ReadyPath = "/healthz/uploads"

// Query names an object in a URL.
func Query(object string, hash parcel.Hash) string {
	return "?name=" + url.QueryEscape(object) + "&hash=" + hash.String()
}

var (
	// ErrUnreachable says that the stores were down or full for Client.GiveUpAfter.
	ErrUnreachable = errors.New("the stores are unavailable for now")
	// ErrRefused says that the capability does not allow it, or that the name holds another object.
	ErrRefused = errors.New("the stores refuse")
	// ErrTooLarge says that the object is past the capability's limit.
	ErrTooLarge = errors.New("too large to store")
	// ErrGone says that the object was deleted, or that every store answered and none has it whole.
	ErrGone = errors.New("the object is gone")
)

// Client is safe for concurrent use. Share one, since it remembers which stores are down.
type Client struct {
	// GiveUpAfter is how long a call goes on after its first failure, or its last
	// progress. With 0 it goes on until its context ends.
	GiveUpAfter time.Duration
	// Region is where the client runs, if not at the centre. Its stores are tried first.
	Region string
	// LeastPatience is for tests in which a busy machine must not make a store seem silent or late.
	LeastPatience time.Duration

	calls     *liveness.Client
	racer     *Racer
	directory func() *api.Directory
	arrivals  *sync.Map // by store
}

// New returns a client of the directory's stores. client must trust stores and have no timeout.
func New(client *http.Client, directory func() *api.Directory) *Client {
	calls := liveness.NewClient(&http.Client{Transport: stripe.NewTransport(client.Transport)})
	c := &Client{calls: calls, directory: directory, arrivals: new(sync.Map)}
	c.racer = NewRacer(calls, c.Patience)
	return c
}

// FindsSlow names the stores that it goes around.
func (c *Client) FindsSlow() []string { return c.racer.Paces.Outliers() }

// HTTP returns a client for other requests to the same stores. A store that fails either is avoided by both.
func (c *Client) HTTP() *liveness.Client { return c.calls }

// Patience is how long a silence it sits through at first.
func (c *Client) Patience() time.Duration {
	return max(liveness.Patience(c.directory().Lease()), c.LeastPatience)
}

// Fixed is a directory of just these stores.
func Fixed(stores []*api.Node) func() *api.Directory {
	d := &api.Directory{Nodes: stores}
	return func() *api.Directory { return d }
}

// try is one call to one store.
type try struct {
	store      *api.Node
	later      []*api.Node // those that would be tried next
	patience   time.Duration
	progressed atomic.Bool // set by the call if it got further than any before
	outrun     time.Time   // set by a fetch that timed out: when its store last sent bytes of another object
}

// try calls do for each store in turn, round after round, until it succeeds or cannot.
func (c *Client) try(ctx context.Context, order func(*api.Directory) []*api.Node, do func(*try) error) error {
	var failing time.Time
	var silences int
	for round := 0; ; round++ {
		patience := c.Patience()
		stores := c.calls.Prefer(order(c.directory()), patience)
		var failures []error
		var refused, missing int
		for i, s := range stores {
			// Each round waits longer, as does each try after two silences, in case it is the link that is slow.
			t := &try{store: s, later: stores[i+1:], patience: patience << min(max(round, silences/2), 4)}
			err := do(t)
			switch status := liveness.Status(err); {
			case err == nil, errors.Is(err, parcel.ErrSource), errors.Is(err, parcel.ErrLocal):
				return err
			case ctx.Err() != nil:
				return errors.Join(append(failures, ctx.Err())...)
			case status == http.StatusGone:
				return fmt.Errorf("%w: %w", ErrGone, err)
			case status == http.StatusRequestEntityTooLarge:
				return fmt.Errorf("%w: %w", ErrTooLarge, err)
			case status == http.StatusConflict, status == http.StatusBadRequest:
				return fmt.Errorf("%w: %w", ErrRefused, err)
			case status == http.StatusUnauthorized, status == http.StatusForbidden:
				refused++ // one store may only be slow to learn a new key
			case status == http.StatusNotFound, errors.Is(err, parcel.ErrCorrupt) && !t.progressed.Load():
				missing++
			case errors.Is(err, liveness.ErrSilent):
				silences++
			case status == http.StatusInsufficientStorage:
				c.calls.Avoid(s.GetAddress(), 4*patience)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.GetName(), err))
			if t.progressed.Load() || failing.IsZero() {
				failing = time.Now()
			}
			if t.outrun.After(failing) { // the link is full of this client's other fetches, and this one's turn will come
				failing = t.outrun
			}
			if c.GiveUpAfter > 0 && time.Since(failing) > c.GiveUpAfter {
				return fmt.Errorf("%w: %w", ErrUnreachable, errors.Join(failures...))
			}
		}
		switch {
		case len(stores) == 0 && c.GiveUpAfter > 0:
			return fmt.Errorf("%w: none has joined the grid", ErrUnreachable)
		case len(stores) == 0 || round == 0:
		case refused == len(stores):
			return fmt.Errorf("%w: %w", ErrRefused, errors.Join(failures...))
		case missing == len(stores):
			return fmt.Errorf("%w: %w", ErrGone, errors.Join(failures...))
		}
		pause := patience / 32 << min(round, 5)
		select {
		case <-ctx.Done():
			return errors.Join(append(failures, ctx.Err())...)
		case <-time.After(pause/2 + rand.N(pause)):
		}
	}
}
