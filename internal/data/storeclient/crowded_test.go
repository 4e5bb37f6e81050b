package storeclient

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
)

// A thinLink gives the object "first" slowly, and no other until some time.
type thinLink struct {
	*parcel.Parcel
	free time.Time
}

type trickle struct{ io.ReadCloser }

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return t.ReadCloser.Read(p[:min(len(p), 10)])
}

func (l thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.Contains(r.URL.RawQuery, "first") && time.Now().Before(l.free) {
		return nil, os.ErrDeadlineExceeded
	}
	return &http.Response{StatusCode: http.StatusOK, Body: trickle{l.Open()}, ContentLength: l.Size}, nil
}

func TestAFetchOutwaitsTheOthersThatFillItsLink(t *testing.T) {
	p := parceltest.Files{"f": make([]byte, 10_000)}.Parcel(t) // 100 s
	for busy, want := range map[time.Duration]error{100 * time.Second: nil, 200 * time.Second: ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			c := New(&http.Client{Transport: thinLink{p, time.Now().Add(busy)}}, Fixed([]*api.Node{{Role: api.Role_ROLE_STORE, Address: "store"}}))
			c.GiveUpAfter = 30 * time.Second
			read := func(object string) error {
				return c.Read(t.Context(), "", &api.Stored{Object: object, ManifestHash: p.Hash[:]}, "f", io.Discard)
			}
			first := make(chan error)
			go func() { first <- read("first") }()
			if err := errors.Join(read("second"), <-first); !errors.Is(err, want) {
				t.Errorf("with no answer for %s: %v", busy, err)
			}
		})
	}
}
