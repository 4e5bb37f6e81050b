package liveness

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAnUploadThatStopsIsEnded(t *testing.T) {
	ended := make(chan error)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		heart := Beat(w, 20*time.Millisecond)
		defer heart.Stop()
		_, err := io.Copy(io.Discard, heart.Watch(r.Body))
		ended <- err
	}))
	defer server.Close()
	body, frozen := io.Pipe()
	defer frozen.Close()
	go func() {
		_, _ = NewClient(server.Client()).Fetch(t.Context(), Request{Method: http.MethodPut, Address: server.Listener.Addr().String(), Path: "/", Body: body, Size: 1 << 20}, time.Hour)
	}()
	_, _ = frozen.Write(make([]byte, 64<<10))
	if <-ended == nil {
		t.Fatal("part of an upload passed for all of it")
	}
}

func TestASlowServerIsWaitedForAndASilentOneIsNot(t *testing.T) {
	const patience = 400 * time.Millisecond
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/slow":
			heart := Beat(w, patience)
			time.Sleep(3 * patience)
			heart.Stop()
		case "/silent-midway":
			_, _ = w.Write([]byte("so far"))
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		case "/silent":
			<-r.Context().Done()
		}
	}))
	defer server.Close()
	c, address := NewClient(server.Client()), server.Listener.Addr().String()
	for path, want := range map[string]error{"/slow": nil, "/silent": ErrSilent, "/silent-midway": ErrSilent} {
		if _, err := c.Fetch(t.Context(), Request{Method: http.MethodGet, Address: address, Path: path}, patience); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}

	first := func() string {
		return c.Prefer([]*api.Node{{Address: address}, {Address: "other"}}, patience)[0].Address
	}
	if first() == address {
		t.Fatal("a server that failed is still tried first")
	}
	for deadline := time.Now().Add(20 * time.Second); first() != address; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a healthy server is never readmitted")
		}
	}
}
