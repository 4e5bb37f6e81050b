package courier

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/liveness"
)

// The destination gives each file only once the client has had all that comes before it.
func TestWhatHasComeFromADestinationIsSentAtOnce(t *testing.T) {
	p, next := parceltest.Files{"a": []byte("x"), "b": []byte("x")}.Parcel(t), make(chan bool, 3)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-next
		_, _ = io.WriteString(w, "x")
	}))
	defer slow.Close()
	d, err := destination.Open(&api.Destination{Url: slow.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	at := &place{folder: d.In("skim", func() {})}
	at.answered.Store(true)
	r := &reader{ctx: t.Context(), recalled: &recalled{manifest: p.Manifest, places: []*place{at}}}
	store := httptest.NewServer(Object{io.NewSectionReader(r, 0, p.Size), r})
	defer store.Close()
	defer r.Close()
	resp, err := store.Client().Get(store.URL) //nolint:noctx // the test's limit ends it
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	for _, size := range []int{len(p.Head()), 1, 1} {
		if _, err := io.CopyN(io.Discard, resp.Body, int64(size)); err != nil || resp.Header.Get(liveness.HaltingHeader) == "" {
			t.Errorf("%v, with %v", err, resp.Header)
		}
		next <- true
	}
}
