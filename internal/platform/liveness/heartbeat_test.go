package liveness

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestARequestThatWasGivenUpSpoilsNoLaterOne(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stall" {
			heart := Beat(w, 4*time.Millisecond)
			<-r.Context().Done()
			heart.Stop()
		}
		fmt.Fprint(w, r.Context().Err())
	}))
	defer server.Close()
	c := NewClient(server.Client())
	for _, path := range []string{"/stall", "/next"} {
		said, err := c.Fetch(t.Context(), Request{Method: http.MethodPost, Address: server.Listener.Addr().String(), Path: path}, time.Hour)
		if err != nil || path == "/next" && string(said) != "<nil>" {
			t.Errorf("%s: its context had the error %s; %v", path, said, err)
		}
	}
}

// The partner beats, and then hangs while it goes on answering other calls.
func TestAServerOutlastsAPartnerThatHangs(t *testing.T) {
	const patience = 200 * time.Millisecond
	partner := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range 4 * StuckAfter {
			w.WriteHeader(http.StatusProcessing)
			time.Sleep(patience / 4)
		}
		<-r.Context().Done()
	}))
	defer partner.Close()
	toPartner, address := NewClient(partner.Client()), partner.Listener.Addr().String()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(patience / 20) {
			toPartner.server(address).heard.Add(1)
		}
	}()
	first := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		heart := Beat(w, patience)
		_, _ = io.Copy(io.Discard, heart.Watch(r.Body))
		_, err := toPartner.Fetch(heart.Follow(r.Context()), Request{Method: http.MethodGet, Address: address, Path: "/"}, patience)
		heart.Stop()
		if !errors.Is(err, ErrSilent) || r.Context().Err() != nil || !toPartner.Avoided(address) {
			t.Errorf("the call ended with %v, and the request with %v", err, r.Context().Err())
		}
	}))
	defer first.Close()
	request := Request{Method: http.MethodPut, Address: first.Listener.Addr().String(), Path: "/", Body: io.NopCloser(strings.NewReader("x")), Size: 1}
	if _, err := NewClient(first.Client()).Fetch(t.Context(), request, time.Hour); err != nil {
		t.Error(err)
	}
}
