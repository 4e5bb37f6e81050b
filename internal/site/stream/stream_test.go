package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// memory is a source of one file that notes which blocks it was asked for.
type memory struct {
	data  []byte
	fault func(context.Context) error

	mu     sync.Mutex
	blocks map[int64]bool
}

func (m *memory) Copy(ctx context.Context, w io.Writer, _ *api.Input, offset, length int64) error {
	if m.fault != nil {
		return m.fault(ctx)
	}
	m.mu.Lock()
	touch(m.blocks, span{offset, offset + length})
	m.mu.Unlock()
	_, err := w.Write(m.data[offset : offset+length])
	return err
}

// unmetered makes a Meter of a Source.
type unmetered struct {
	Source
	ahead, abandoned, stalls atomic.Int64
}

func (u *unmetered) Fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	u.ahead.Add(length)
	return u.Copy(ctx, w, in, offset, length)
}

func (u *unmetered) Stall() func() {
	u.stalls.Add(1)
	return func() {}
}

func (u *unmetered) Abandon(_ *api.Input, _, got, _ int64) { u.abandoned.Store(got) }

func touch(blocks map[int64]bool, s span) {
	for b := s.start / content.BlockSize; b <= (s.end-1)/content.BlockSize; b++ {
		blocks[b] = true
	}
}

func open(t *testing.T, size int) (*Session, *memory) {
	m := &memory{data: make([]byte, size), blocks: map[int64]bool{}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(m.data)
	var server Server
	t.Cleanup(server.Close)
	s, err := server.Open([]*api.Input{{File: &api.File{Path: "run/a b:c;%.root", Size: int64(size)}}}, 0, &unmetered{Source: m})
	if err != nil {
		t.Fatal(err)
	}
	return s, m
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

func ask(ctx context.Context, method, url, ranges string) (answer, error) {
	req, _ := http.NewRequestWithContext(ctx, method, url, nil)
	if ranges != "" {
		req.Header.Set("Range", ranges)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return answer{resp.StatusCode, resp.Header, body}, err
}

func TestSingleRanges(t *testing.T) {
	s, m := open(t, 1000)
	defer s.Begin(func(err error) { t.Error(err) })()
	if !strings.HasSuffix(s.URL(0), "/a%20b%3Ac%3B%25.root") {
		t.Errorf("URL %s", s.URL(0))
	}
	for ranges, want := range map[string]struct{ status, from, to int }{
		"": {200, 0, 1000}, "bytes=0-0": {206, 0, 1}, "bytes=990-": {206, 990, 1000}, "bytes=-10": {206, 990, 1000},
		"bytes=990-5000": {206, 990, 1000}, "bytes=-5000": {206, 0, 1000}, "bytes=5-9, 2000-3000": {206, 5, 10},
		"bytes=1000-": {416, 0, 0}, "bytes=9-5": {416, 0, 0}, "bytes=x": {416, 0, 0}, "bytes=5": {416, 0, 0},
	} {
		got, err := ask(t.Context(), http.MethodGet, s.URL(0), ranges)
		if err != nil || got.status != want.status || !bytes.Equal(got.body, m.data[want.from:want.to]) {
			t.Errorf("%q: status %d, %d bytes, %v", ranges, got.status, len(got.body), err)
		}
	}
	head, err := ask(t.Context(), http.MethodHead, s.URL(0), "")
	if h := head.header; err != nil || h.Get("Content-Length") != "1000" || h.Get("Accept-Ranges") != "bytes" || h.Get("ETag") == "" {
		t.Errorf("HEAD: %v, %v", h, err)
	}
}

func TestManyRangesFetchOnlyTheirBlocks(t *testing.T) {
	s, m := open(t, 40<<20)
	defer s.Begin(func(err error) { t.Error(err) })()
	random := rand.New(rand.NewPCG(1, 2))
	spans := []span{{30 << 20, 33 << 20}, {100, 200}, {150, 160}}
	for at := int64(0); len(spans) < 2000; {
		at += random.Int64N(3000) + random.Int64N(40)/39*300_000
		spans = append(spans, span{at, at + 1 + random.Int64N(4000)})
	}
	var list []string
	want := map[int64]bool{}
	for _, s := range spans {
		list = append(list, fmt.Sprintf("%d-%d", s.start, s.end-1))
		touch(want, s)
	}
	got, err := ask(t.Context(), http.MethodGet, s.URL(0), "bytes="+strings.Join(list, ","))
	if err != nil || got.status != http.StatusPartialContent {
		t.Fatal(got.status, err)
	}
	if !bytes.Contains(got.body, fmt.Appendf(nil, "Content-Range: bytes 100-199/%d\r\n\r\n", len(m.data))) {
		t.Error("Content-Range is not a part's last header")
	}
	_, params, _ := mime.ParseMediaType(got.header.Get("Content-Type"))
	parts := multipart.NewReader(bytes.NewReader(got.body), params["boundary"])
	for _, s := range spans {
		part, err := parts.NextPart()
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(part); !bytes.Equal(body, m.data[s.start:s.end]) {
			t.Fatalf("wrong bytes for %v", s)
		}
	}
	if len(m.blocks) != len(want) {
		t.Errorf("fetched %d blocks for ranges that touch %d", len(m.blocks), len(want))
	}
}

func TestURLsAreSecretAndEndWithTheRun(t *testing.T) {
	s, _ := open(t, 10)
	end := s.Begin(func(err error) { t.Error(err) })
	for _, url := range []string{strings.Replace(s.URL(0), s.secret, "guess", 1), s.prefix + "/1/x", s.URL(0) + ".meta4", s.server.base} {
		if got, _ := ask(t.Context(), http.MethodGet, url, ""); got.status != http.StatusNotFound {
			t.Errorf("%s: %d", url, got.status)
		}
	}
	end()
	if got, _ := ask(t.Context(), http.MethodGet, s.URL(0), ""); got.status != http.StatusNotFound {
		t.Errorf("after the run: %d", got.status)
	}
}

func TestFailedReadsAreRemembered(t *testing.T) {
	stall := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	for name, c := range map[string]struct {
		fault func(context.Context) error
		waits time.Duration
		want  error
	}{
		"lost file": {func(context.Context) error { return content.ErrUnavailable }, time.Minute, content.ErrUnavailable},
		"time-out":  {stall, 3 * patience, ErrGaveUp},
	} {
		s, m := open(t, 1000)
		m.fault = c.fault
		var failure error
		end := s.Begin(func(err error) { failure = err })
		ctx, cancel := context.WithTimeout(t.Context(), c.waits)
		_, err := ask(ctx, http.MethodGet, s.URL(0), "bytes=0-9,500-509")
		cancel()
		end()
		if err == nil || !errors.Is(failure, c.want) {
			t.Errorf("%s: the reader got %v and the pilot %v", name, err, failure)
		}
	}
}
