package store

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/liveness"
)

func TestPlainCallersSendAndFetchWholeFilesAtAnyStore(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{ScrubRate: 1}, "s0", "s1", "s2")
	call := func(s *testStore, method, token string, query url.Values, data []byte) ([]byte, error) {
		body, err := g.raw.Call(t.Context(), liveness.Request{Method: method, Address: s.Address, Path: filePath + "?" + query.Encode(), Token: token,
			Body: io.NopCloser(bytes.NewReader(data)), Size: int64(len(data))}, time.Minute)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	}
	for object, size := range map[string]int{"task/1/": 1000, "task/2/": 17 << 20} {
		data, query, upload := parceltest.Noise(object, size), url.Values{"object": {object}, "name": {"a b"}}, &api.Upload{}
		writer := g.capability(&api.Claims{WriteObject: object, MaxBytes: int64(size)})
		text, err := call(g.stores[0], http.MethodPut, writer, query, data)
		check(t, err)
		check(t, protojson.Unmarshal(text, upload))
		check(t, g.Matchmaker.Keys.CheckStored(upload.Stored, object))
		if size == 1000 {
			for _, c := range []struct {
				token  string
				data   []byte
				status int
			}{{g.reader(), data, http.StatusForbidden}, {writer, append(data, 0), http.StatusRequestEntityTooLarge}, {writer, data[1:], http.StatusConflict}} {
				if _, err := call(g.stores[1], http.MethodPut, c.token, query, c.data); liveness.Status(err) != c.status {
					t.Errorf("got %d (%v), want %d", liveness.Status(err), err, c.status)
				}
			}
		}
		query.Set("hash", base64.StdEncoding.EncodeToString(upload.Manifest.Hash()))
		for _, s := range g.stores {
			if got, err := call(s, http.MethodGet, g.reader(), query, nil); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("%s gave %d of %d bytes: %v", s.Name, len(got), size, err)
			}
		}
		for _, s := range g.holders(upload.Stored) {
			parceltest.Flip(t, s.Dir, data)
		}
		if got, err := call(g.stores[0], http.MethodGet, g.reader(), query, nil); err == nil {
			t.Fatalf("with both copies damaged, %d bytes came as if whole", len(got))
		}
	}
}
