package stripe

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// serve answers a GET with data, and a PUT with whether its body was data. lanes wraps the lanes' handler, or is nil for a server without stripes.
func serve(t *testing.T, data []byte, lanes func(http.Handler) http.Handler) (*http.Client, string) {
	var h http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		} else if got, err := io.ReadAll(r.Body); err != nil || !bytes.Equal(got, data) {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	mux := http.NewServeMux()
	if lanes != nil {
		s := new(Server)
		h = s.Wrap(h)
		mux.Handle(LanePath, lanes(s))
	}
	mux.Handle("/data", h)
	server := httptest.NewServer(mux)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return &http.Client{Transport: NewTransport(server.Client().Transport)}, server.URL + "/data"
}

func transferOf(ctx context.Context, c *http.Client, method, url string, body io.Reader, size int) ([]byte, error) {
	req, _ := http.NewRequestWithContext(Expect(ctx, int64(size)), method, url, body)
	resp, err := c.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, errors.New(resp.Status)
	}
	return io.ReadAll(resp.Body)
}

type countingBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (c countingBody) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func TestBodiesArriveWhole(t *testing.T) {
	var inLanes atomic.Int64
	counted := func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r = r.WithContext(r.Context())
			r.Body = countingBody{r.Body, &inLanes}
			h.ServeHTTP(w, r)
		})
	}
	for name, lanes := range map[string]func(http.Handler) http.Handler{"striping": counted, "plain": nil} {
		for _, size := range []int{0, 1, frameData, Least, 2*window*frameData + 1} {
			data := noise(size)
			c, url := serve(t, data, lanes)
			if got, err := transferOf(t.Context(), c, http.MethodGet, url, nil, max(size, Least)); err != nil || !bytes.Equal(got, data) {
				t.Errorf("get %d bytes from a %s server: got %d, %v", size, name, len(got), err)
			}
			if _, err := transferOf(t.Context(), c, http.MethodPut, url, bytes.NewReader(data), max(size, Least)); err != nil {
				t.Errorf("put %d bytes to a %s server: %v", size, name, err)
			}
		}
	}
	if inLanes.Load() == 0 {
		t.Error("no lane carried anything")
	}
}

type cutWriter struct{ http.ResponseWriter }

func (c cutWriter) Write(p []byte) (int, error) {
	_, _ = c.ResponseWriter.Write(p[:len(p)/2])
	panic(http.ErrAbortHandler)
}

func TestABrokenLaneFailsTheTransfer(t *testing.T) {
	data := noise(64 << 20)
	c, url := serve(t, data, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r = r.WithContext(r.Context())
			r.Body = io.NopCloser(io.LimitReader(r.Body, frameData/2))
			h.ServeHTTP(cutWriter{w}, r)
		})
	})
	// A transfer that ended before any lane had joined it is whole.
	if got, err := transferOf(t.Context(), c, http.MethodGet, url, nil, len(data)); err == nil && !bytes.Equal(got, data) {
		t.Errorf("a get gave %d wrong bytes and no error", len(got))
	}
	if _, err := transferOf(t.Context(), c, http.MethodPut, url, bytes.NewReader(data), len(data)); err == nil {
		t.Error("a put succeeded")
	}
}

func TestTheSendersOwnErrorIsKept(t *testing.T) {
	data, mine := noise(8<<20), errors.New("the file changed")
	c, url := serve(t, data, func(h http.Handler) http.Handler { return h })
	_, err := transferOf(t.Context(), c, http.MethodPut, url, io.MultiReader(bytes.NewReader(data), iotest.ErrReader(mine)), len(data))
	if !errors.Is(err, mine) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherCredentialCannotJoinATransfer(t *testing.T) {
	s := new(Server)
	request := func(token string) *http.Request {
		return &http.Request{Header: http.Header{idHeader: {"same"}, "Authorization": {token}}}
	}
	mine, _, leave := s.meet(request("a"), true)
	theirs, _, leaveToo := s.meet(request("b"), false)
	leave()
	leaveToo()
	if mine == theirs || len(s.transfers) != 0 {
		t.Errorf("joined: %t; %d transfers are left", mine == theirs, len(s.transfers))
	}
}

func TestManyTransfersShareTheLanesAndTheMemory(t *testing.T) {
	data := noise(Least + 1)
	c, url := serve(t, data, func(h http.Handler) http.Handler { return h })
	var all sync.WaitGroup
	for range 50 {
		all.Go(func() {
			if got, err := transferOf(t.Context(), c, http.MethodGet, url, nil, len(data)); err != nil || !bytes.Equal(got, data) {
				t.Errorf("get: %d bytes, %v", len(got), err)
			}
			if _, err := transferOf(t.Context(), c, http.MethodPut, url, bytes.NewReader(data), len(data)); err != nil {
				t.Errorf("put: %v", err)
			}
		})
	}
	all.Wait()
	var b buffers
	b.joiners.Store(1000)
	if frames := 1000 * b.window(); frames > 2*allWindows {
		t.Errorf("1,000 transfers may hold %d frames", frames)
	}
}

func TestAnUploadToACrowdedServerOpensOneLaneAndArrivesWhole(t *testing.T) {
	var lanes atomic.Int64
	data := noise(mostLanes * laneBytes)
	c, url := serve(t, data, func(h http.Handler) http.Handler {
		for i := range mostStriped {
			h.(*Server).meet(&http.Request{Header: http.Header{idHeader: {strconv.Itoa(i)}}}, true)
		}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { lanes.Add(1); h.ServeHTTP(w, r) })
	})
	if _, err := transferOf(t.Context(), c, http.MethodPut, url, bytes.NewReader(data), len(data)); err != nil || lanes.Load() > 1 {
		t.Errorf("it opened %d lanes: %v", lanes.Load(), err)
	}
}
