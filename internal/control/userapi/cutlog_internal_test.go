package userapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
)

// meteredStore serves one parcel, and counts the bytes that are read of it.
type meteredStore struct {
	parcel []byte
	read   atomic.Int64
}

func (s *meteredStore) Write(p []byte) (int, error) {
	s.read.Add(int64(len(p)))
	return len(p), nil
}

func (s *meteredStore) RoundTrip(r *http.Request) (*http.Response, error) {
	status, from := http.StatusOK, 0
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from); err == nil {
		status = http.StatusPartialContent
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(io.TeeReader(bytes.NewReader(s.parcel[from:]), s))}, nil
}

func TestALogIsReadOnlyWhereItsCutCanStand(t *testing.T) {
	long, tail := strings.Repeat("x", 2<<20), strings.Repeat("y", api.MaxLogTail)
	for name, c := range map[string]struct {
		log             string
		oneAttempt, cut bool
	}{
		"whole":                      {long, true, false},
		"cut":                        {long + api.LogCut + tail, true, true},
		"cut with no end":            {long + api.LogCut, true, true},
		"short and cut":              {"x" + api.LogCut + "y", true, true},
		"whole after a move":         {long, false, false},
		"cut under an earlier limit": {"x" + api.LogCut + long, false, true},
	} {
		p := parceltest.Files{"a": []byte("a"), "stdout": []byte(c.log), "z": []byte(tail)}.Parcel(t)
		data, err := io.ReadAll(p.Open())
		if err != nil {
			t.Fatal(err)
		}
		store := &meteredStore{parcel: data}
		stores := storeclient.New(&http.Client{Transport: store}, storeclient.Fixed([]*api.Node{{Role: api.Role_ROLE_STORE, Address: "store"}}))
		f, _ := p.File("stdout")
		cut, err := findCut(t.Context(), stores, "", &output{stored: &api.Stored{ManifestHash: p.Hash[:], Size: p.Size}, oneAttempt: c.oneAttempt}, f)
		if read := store.read.Load(); cut != c.cut || err != nil || c.oneAttempt && read > 1<<20 {
			t.Errorf("%s: got %v and %v from %d bytes", name, cut, err, read)
		}
	}
}

func TestASearchOfALogOutlivesItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logs cutLogs
		var searches atomic.Int32
		failure := errors.New("no store answers")
		ask := func(err error) (bool, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			defer time.Sleep(time.Hour)
			return logs.verdict(ctx, "log", func(ctx context.Context) (bool, error) {
				searches.Add(1)
				time.Sleep(time.Minute)
				return err == nil, errors.Join(err, ctx.Err())
			})
		}
		for _, err := range []error{failure, nil} {
			if _, got := ask(err); !errors.Is(got, context.DeadlineExceeded) {
				t.Fatalf("a request that ran out of time got %v", got)
			}
		}
		if cut, err := ask(nil); !cut || err != nil || searches.Load() != 2 {
			t.Errorf("got %v and %v after %d searches", cut, err, searches.Load())
		}
	})
}

func TestAResumedLogIsNoInput(t *testing.T) {
	for name, refused := range map[string]bool{"stdout": true, "stderr": true, "out": false} {
		for _, resumed := range []bool{true, false} {
			if err := new(Service).checkUncut(t.Context(), &output{resumed: resumed}, parcel.File{Name: name}); (err != nil) != (refused && resumed) {
				t.Errorf("%s, resumed %t: got %v", name, resumed, err)
			}
		}
	}
}
