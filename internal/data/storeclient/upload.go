package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

const (
	// An upload that has broken resumeAfter times, each after underWay bytes, has the store keep what arrives.
	// That costs the store a second write of every byte.
	resumeAfter = 2
	underWay    = 1 << 20
	// stays is how often in a row a store may get no further before the next is tried, which starts from nothing.
	stays = 5
)

// An upload is the sending of one parcel, over all its tries. Two may be under way at once.
type upload struct {
	*Client
	capability, object string
	parcel             *parcel.Parcel
	query              string
	near               string // the region in or near which it is to be kept

	// An Outbox sets these.
	tried func(broke bool)
	turn  func(context.Context, placement.Distance) (over func(stored bool))
	pace  func(ctx context.Context, body io.ReadCloser, from int64) io.ReadCloser

	sentTo sync.Map // by address
	breaks atomic.Int32
}

func newUpload(c *Client, capability, object string, p *parcel.Parcel) *upload {
	return &upload{
		Client: c, capability: capability, object: object, parcel: p, query: Query(object, p.Hash), near: c.Region,
		tried: func(bool) {},
		turn:  func(context.Context, placement.Distance) func(bool) { return func(bool) {} },
		pace:  func(_ context.Context, body io.ReadCloser, _ int64) io.ReadCloser { return body },
	}
}

// Put stores the parcel as the named object, and returns once two stores have synced it.
// It may be repeated. It fails with parcel.ErrSource if the files changed since parcel.New.
func (c *Client) Put(ctx context.Context, capability, object string, p *parcel.Parcel) (*api.Stored, error) {
	return newUpload(c, capability, object, p).run(ctx)
}

func (u *upload) run(ctx context.Context) (*api.Stored, error) {
	stored := &api.Stored{}
	order := func(d *api.Directory) []*api.Node {
		return u.racer.Paces.Prefer(placement.Order(d, u.near, u.object), outlier.Slow, placement.StandsIn(&api.Node{Region: u.near}))
	}
	err := u.try(ctx, order, func(t *try) error {
		over := u.turn(ctx, placement.To(t.store, u.Region))
		answer, err := u.racer.Race(ctx, Transfer{
			From: u.near, Size: u.parcel.Size, Token: u.capability, Patience: t.patience, LateAfter: 2 * LateAfter(t.patience),
			Send: func(ctx context.Context, store *api.Node, p *Progress) ([]byte, error) {
				return leg{u, t, p, liveness.Request{Address: store.GetAddress(), Name: store.GetName(), Token: u.capability}}.send(ctx)
			},
		}, t.store, t.later)
		over(err == nil)
		u.tried(broke(err))
		if liveness.Status(err) == http.StatusUnprocessableEntity {
			return fmt.Errorf("%w files that changed after they were hashed: %w", parcel.ErrSource, err)
		}
		if err != nil {
			return err
		}
		return proto.Unmarshal(answer, stored)
	})
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", u.object, err)
	}
	return stored, nil
}

// broke reports whether a call failed with no word from the store.
func broke(err error) bool {
	return err != nil && liveness.Status(err) == 0 && !errors.Is(err, parcel.ErrSource)
}

// A leg is what one try of an upload does with one store.
type leg struct {
	*upload
	try      *try
	progress *Progress
	to       liveness.Request
}

func (l leg) call(ctx context.Context, method, path string, body io.ReadCloser, size int64) ([]byte, error) {
	l.to.Method, l.to.Path, l.to.Body, l.to.Size = method, path, body, size
	return l.calls.Fetch(ctx, l.to, l.try.patience)
}

func (l leg) send(ctx context.Context) ([]byte, error) {
	if _, again := l.sentTo.Swap(l.to.Address, true); again { // it may have lacked only a partner
		if answer, err := l.call(ctx, http.MethodPost, ObjectPath+l.query, nil, 0); liveness.Status(err) != http.StatusNotFound {
			return answer, err
		}
	}
	if l.breaks.Load() >= resumeAfter {
		kept, err := l.kept(ctx)
		if err == nil {
			return l.resume(ctx, kept)
		} else if broke(err) {
			return nil, err
		}
		// The store has no room for that.
	}
	answer, err := l.call(ctx, http.MethodPut, ObjectPath+l.query, l.progress.Reader(l.pace(ctx, l.parcel.Open(), 0), 0), l.parcel.Size)
	if read, _ := l.progress.state(); broke(err) && ctx.Err() == nil && read > underWay {
		l.breaks.Add(1)
	}
	return answer, err
}

// resume sends what the store lacks, again and again while that gets any further.
func (l leg) resume(ctx context.Context, kept int64) ([]byte, error) {
	for stayed := 0; ; stayed++ {
		answer, err := l.sendFrom(ctx, kept)
		if !broke(err) || stayed == stays {
			return answer, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(l.try.patience / 2):
		}
		switch now, askErr := l.kept(ctx); {
		case askErr != nil:
		case now > kept:
			kept, stayed = now, -1
			l.try.progressed.Store(true)
			l.tried(false)
		case now < kept: // it has had all, or has started again
			return nil, err
		}
	}
}

func (l leg) restPath() string { return fmt.Sprintf("%s%s&size=%d", RestPath, l.query, l.parcel.Size) }

func (l leg) kept(ctx context.Context) (int64, error) {
	answer, err := l.call(ctx, http.MethodPost, l.restPath(), nil, 0)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(answer), 10, 64)
}

func (l leg) sendFrom(ctx context.Context, from int64) ([]byte, error) {
	body := l.parcel.Open()
	if _, err := io.CopyN(io.Discard, body, from); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	// With no length it is not striped. Only bytes that arrive in order are kept, and a break would find most in other lanes.
	return l.call(ctx, http.MethodPut, fmt.Sprintf("%s&from=%d", l.restPath(), from), l.progress.Reader(l.pace(ctx, body, from), from), -1)
}
