package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

const (
	// An upload that has broken resumeAfter times, each after underWay bytes, has the store keep what arrives.
	// That costs the store a second write of every byte.
	resumeAfter = 2
	underWay    = 1 << 20
	// stays is how often in a row a store may get no further before the next is tried, which starts from nothing.
	stays = 5
)

// An upload is the sending of one parcel, over all its tries.
type upload struct {
	calls  *liveness.Client
	parcel *parcel.Parcel
	query  string
	tried  func(broke bool)
	breaks int
}

// broke reports whether a call failed with no word from the store.
func broke(err error) bool {
	return err != nil && liveness.Status(err) == 0 && !errors.Is(err, parcel.ErrSource)
}

// send gives the parcel to the store that req names.
func (u *upload) send(ctx context.Context, req liveness.Request, t *try) ([]byte, error) {
	if u.breaks >= resumeAfter {
		kept, err := u.kept(ctx, req, t)
		if err == nil {
			return u.resume(ctx, req, t, kept)
		} else if broke(err) {
			return nil, err
		}
		// The store has no room for that.
	}
	body := &counted{ReadCloser: u.parcel.Open()}
	req.Method, req.Body, req.Size = http.MethodPut, body, u.parcel.Size
	answer, err := u.calls.Fetch(ctx, req, t.patience)
	if broke(err) && body.read.Load() > underWay {
		u.breaks++
	}
	return answer, err
}

// resume sends what the store lacks, again and again while that gets any further.
func (u *upload) resume(ctx context.Context, req liveness.Request, t *try, kept int64) ([]byte, error) {
	for stayed := 0; ; stayed++ {
		answer, err := u.sendFrom(ctx, req, t, kept)
		if !broke(err) || stayed == stays {
			return answer, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(t.patience / 2):
		}
		switch now, askErr := u.kept(ctx, req, t); {
		case askErr != nil:
		case now > kept:
			kept, stayed, t.progressed = now, -1, true
			u.tried(false)
		case now < kept: // it has had all, or has started again
			return nil, err
		}
	}
}

func (u *upload) kept(ctx context.Context, req liveness.Request, t *try) (int64, error) {
	req.Method, req.Path = http.MethodPost, fmt.Sprintf("%s%s&size=%d", RestPath, u.query, u.parcel.Size)
	answer, err := u.calls.Fetch(ctx, req, t.patience)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(answer), 10, 64)
}

func (u *upload) sendFrom(ctx context.Context, req liveness.Request, t *try, from int64) ([]byte, error) {
	body := u.parcel.Open()
	if _, err := io.CopyN(io.Discard, body, from); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	req.Path = fmt.Sprintf("%s%s&size=%d&from=%d", RestPath, u.query, u.parcel.Size, from)
	// With no length it is not striped. Only bytes that arrive in order are kept, and a break would find most in other lanes.
	req.Method, req.Body, req.Size = http.MethodPut, body, -1
	return u.calls.Fetch(ctx, req, t.patience)
}

type counted struct {
	io.ReadCloser
	read atomic.Int64
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.read.Add(int64(n))
	return n, err
}
