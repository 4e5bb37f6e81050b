package checkpoint

import (
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
)

// brittle breaks every answer after so many bytes.
type brittle struct {
	http.RoundTripper
	after int64
}

func (b brittle) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := b.RoundTripper.RoundTrip(req)
	if err == nil && resp.ContentLength > b.after {
		resp.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(io.LimitReader(resp.Body, b.after), iotest.ErrReader(io.ErrClosedPipe)), resp.Body}
	}
	return resp, err
}

func TestAPartArrivesThoughNoConnectionLastsForAllOfIt(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), attempt(0, 1)
	p := parceltest.Files{"out": parceltest.Noise("part", 3*worthResuming)}.Parcel(t)
	r.check(r.answered(func() error { return r.client.PutPart(t.Context(), r.capability(id), id, "r0", r.all(), p) }))
	toCaches := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	t.Cleanup(toCaches.CloseIdleConnections)
	part := &api.Part{Attempt: 1, Hash: p.Hash[:], RanS: 60}
	_, err := r.newClient(brittle{toCaches, worthResuming}).LoadPart(t.Context(), r.capability(id), id, part, r.all(), t.TempDir(), time.Now())
	r.check(err)
}
