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
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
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

	calls     *liveness.Client
	directory func() *api.Directory
}

// New returns a client of the directory's stores. client must trust stores and have no timeout.
func New(client *http.Client, directory func() *api.Directory) *Client {
	return &Client{calls: liveness.NewClient(&http.Client{Transport: stripe.NewTransport(client.Transport)}), directory: directory}
}

// HTTP returns a client for other requests to the same stores. A store that fails either is avoided by both.
func (c *Client) HTTP() *liveness.Client { return c.calls }

// Fixed is a directory of just these stores.
func Fixed(stores []*api.Node) func() *api.Directory {
	d := &api.Directory{Nodes: stores}
	return func() *api.Directory { return d }
}

// Put stores the parcel as the named object, and returns once two stores have synced it.
// It may be repeated. It fails with parcel.ErrSource if the files changed since parcel.New.
func (c *Client) Put(ctx context.Context, capability, object string, p *parcel.Parcel) (*api.Stored, error) {
	return c.PutTelling(ctx, capability, object, p, func(bool) {})
}

// PutTelling is Put, and tells after each try whether the upload broke, so that no store had a word to say about it.
func (c *Client) PutTelling(ctx context.Context, capability, object string, p *parcel.Parcel, tried func(broke bool)) (*api.Stored, error) {
	stored, sent := &api.Stored{}, map[string]bool{}
	u := &upload{calls: c.calls, parcel: p, query: Query(object, p.Hash), tried: tried}
	order := func(d *api.Directory) []*api.Node { return placement.Order(d, c.Region, object) }
	err := c.try(ctx, order, func(t *try) error {
		req := liveness.Request{Method: http.MethodPost, Address: t.address, Name: t.name, Path: ObjectPath + Query(object, p.Hash), Token: capability}
		var answer []byte
		var err error
		if sent[t.address] { // it may have lacked only a partner
			answer, err = c.calls.Fetch(ctx, req, t.patience)
		}
		if !sent[t.address] || liveness.Status(err) == http.StatusNotFound {
			sent[t.address] = true
			answer, err = u.send(ctx, req, t)
		}
		tried(broke(err))
		if liveness.Status(err) == http.StatusUnprocessableEntity {
			return fmt.Errorf("%w files that changed after they were hashed: %w", parcel.ErrSource, err)
		}
		if err != nil {
			return err
		}
		return proto.Unmarshal(answer, stored)
	})
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", object, err)
	}
	return stored, nil
}

// try is one call to one store.
type try struct {
	name, address string
	patience      time.Duration
	progressed    bool // set by the call if it got further than any before
}

// try calls do for each store in turn, round after round, until it succeeds or cannot.
func (c *Client) try(ctx context.Context, order func(*api.Directory) []*api.Node, do func(*try) error) error {
	var failing time.Time
	for round := 0; ; round++ {
		d := c.directory()
		patience := liveness.Patience(d.Lease())
		stores := c.calls.Prefer(order(d), patience)
		var failures []error
		var refused, missing int
		for _, s := range stores {
			// Each round waits longer, in case it is the link that is slow.
			t := &try{name: s.GetName(), address: s.GetAddress(), patience: patience << min(round, 4)}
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
			case status == http.StatusNotFound, errors.Is(err, parcel.ErrCorrupt) && !t.progressed:
				missing++
			case status == http.StatusInsufficientStorage:
				c.calls.Avoid(t.address, 4*patience)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.GetName(), err))
			if t.progressed || failing.IsZero() {
				failing = time.Now()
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
