package store

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/data/stripe"
)

// breakingLink carries only so many bytes of any request, and has no lanes.
type breakingLink struct {
	http.RoundTripper
	after int64
}

func (l breakingLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == stripe.LanePath {
		return nil, errors.New("no lanes")
	}
	if r.Body != nil {
		r = r.WithContext(r.Context())
		r.Body = &breakingBody{r.Body, l.after}
	}
	return l.RoundTripper.RoundTrip(r)
}

type breakingBody struct {
	io.ReadCloser
	left int64
}

func (b *breakingBody) Read(p []byte) (int, error) {
	if b.left <= 0 {
		return 0, errors.New("the link broke")
	}
	n, err := b.ReadCloser.Read(p)
	b.left -= int64(n)
	return n, err
}

func TestAnUploadWhoseLinkKeepsBreakingGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "a", "b", "c")
	g.client = storeclient.New(&http.Client{Transport: breakingLink{g.connections.Transport, 1500_000}}, g.Directory)
	g.client.GiveUpAfter = time.Minute
	files := parceltest.Files{"first": parceltest.Noise("first", 2_000_000), "second": parceltest.Noise("second", 3_000_000)}
	stored, err := g.put("task/1/0/1", files.Parcel(t))
	check(t, err)
	dir := t.TempDir()
	_, err = g.client.Extract(t.Context(), g.capability(&api.Claims{ReadPrefix: "task/"}), stored, dir)
	check(t, err)
	files.MustBeIn(t, dir)
}

// breakingLanes cuts every lane after some bytes, and leaves the request's own connection alone.
type breakingLanes struct{ http.RoundTripper }

func (l breakingLanes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == stripe.LanePath {
		r = r.WithContext(r.Context())
		r.Body = &breakingBody{r.Body, 600_000}
	}
	return l.RoundTripper.RoundTrip(r)
}

func TestAnUploadWhoseLanesKeepBreakingGoesWithoutThem(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "a", "b")
	g.client = storeclient.New(&http.Client{Transport: breakingLanes{g.connections.Transport}}, g.Directory)
	g.client.GiveUpAfter = time.Minute
	_, err := g.put("task/1/0/1", parceltest.Files{"f": parceltest.Noise("f", 20_000_000)}.Parcel(t))
	check(t, err)
}
