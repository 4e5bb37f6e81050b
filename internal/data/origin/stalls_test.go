package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/adler32"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// A faulty archive calls before ahead of each read of its file.
type faulty struct {
	data   []byte
	before func(ctx context.Context, offset int64) error
	sent   atomic.Int64
}

type faultyFile struct {
	*bytes.Reader
	archive *faulty
	w       http.ResponseWriter
	ctx     context.Context
}

func (f faultyFile) Read(p []byte) (int, error) {
	_ = http.NewResponseController(f.w).Flush()
	if err := f.archive.before(f.ctx, f.Size()-int64(f.Len())); err != nil {
		return 0, err
	}
	n, err := f.Reader.Read(p)
	f.archive.sent.Add(int64(n))
	return n, err
}

func newSiteServing(t *testing.T, data []byte, serve http.HandlerFunc) *site {
	s := newSiteOn(t, nodetest.New(t, &api.Settings{LeaseS: 60}), 0, func(_ http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/file" || r.Method == "PROPFIND" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		serve(w, r)
	})
	s.data, s.entry.Size = data, int64(len(data))
	return s
}

func newFaultySite(t *testing.T, size int, before func(ctx context.Context, offset int64) error) (*site, *faulty) {
	a := &faulty{data: parceltest.Noise("file", size), before: before}
	return newSiteServing(t, a.data, func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, faultyFile{bytes.NewReader(a.data), a, w, r.Context()})
	}), a
}

// Bug 6902.
func TestAFileWithAnUnreadablePlaceIsNotReadUpToThereEachTime(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	s, a := newFaultySite(t, 4<<20, func(_ context.Context, offset int64) error {
		if offset >= 3<<20 && !mended.Load() {
			return errors.New("bad sector")
		}
		return nil
	})
	for range 3 {
		if err := s.read(); err == nil || content.Permanent(err) {
			t.Fatalf("got %v", err)
		}
	}
	if sent := a.sent.Load(); sent > s.entry.Size {
		t.Errorf("three tries cost %d bytes", sent)
	}
	mended.Store(true)
	s.check(s.read())
}

// Bug 6901.
func TestACacheIsToldWhenTheArchiveHoldsUpARangeInItsMiddle(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{time.Hour, stallAfter / 2} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			t.Parallel()
			var ill atomic.Bool
			told := make(chan struct{})
			s, _ := newFaultySite(t, 4<<20, func(ctx context.Context, offset int64) error {
				if offset >= 1<<20 && ill.Load() {
					select {
					case <-time.After(pause):
					case <-told:
					case <-ctx.Done():
					}
				}
				return nil
			})
			s.check(s.read())
			ill.Store(true)
			f, _ := content.NewFetch(s.entry, s.token(api.Role_ROLE_CACHE))
			f.Address, f.Count, f.Patience, f.Stuck = s.origin.Address, content.Blocks(s.entry.Size), time.Minute, sync.OnceFunc(func() { close(told) })
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			s.check(f.Do(ctx, s.client, func(content.File, content.Block) error { return nil }))
		})
	}
}

// Bug 6906.
func TestATreeThatTheDiskRefusesIsNotMadeForEachRequest(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(s.outcome())
	s.check(os.Remove(filepath.Join(s.origin.Dir, "trees", "new")))
	s.entry.Id++
	before := s.setHashes.Load()
	for range 3 {
		s.check(s.read())
	}
	if made := s.setHashes.Load() - before; made != 1 {
		t.Errorf("it was made %d times", made)
	}
}

// Bug 6907.
func TestATreeThatIsMadeAheadOfNeedIsKeptThoughNothingConfirmsItButASecondReading(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.stop()
	s.hashAhead = true
	s.start()
	client := api.NewArchiveClient(dial.WithToken(s.Matchmaker.Dialer.Bulk(api.Role_ROLE_ORIGIN), func() string { return s.Matchmaker.Token(auth.Data) }), "https://"+s.origin.Address)
	var outcome api.HashAheadResponse_Outcome
	waittest.Until(t, "the hashing", func() bool {
		resp, err := client.HashAhead(t.Context(), &api.HashAheadRequest{File: s.entry, Lead: true})
		outcome = resp.GetOutcome()
		return err == nil && outcome != api.HashAheadResponse_OUTCOME_PENDING
	})
	if outcome != api.HashAheadResponse_OUTCOME_UNSPECIFIED {
		t.Errorf("it ended in %v", outcome)
	}
}

// Bug 8824.
func TestAnArchiveThatGivesOnlyWholeFilesIsReadAgainAfterABreak(t *testing.T) {
	t.Parallel()
	data := parceltest.Noise("file", 4<<20)
	var broken atomic.Bool
	s := newSiteServing(t, data, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"one"`)
		w.Header().Set("Content-Length", fmt.Sprint(len(data)))
		if r.Method == http.MethodGet && !broken.Swap(true) {
			_, _ = w.Write(data[:2<<20])
			return
		}
		_, _ = w.Write(data)
	})
	if err := s.read(); err != nil {
		s.check(s.read())
	}
}

// Bug 8820.
func TestShortAnswersWithNoVersionAreJoinedOnlyUnderAChecksum(t *testing.T) {
	t.Parallel()
	data := parceltest.Noise("file", 4<<20)
	s := newSiteServing(t, data, func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
			r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+1<<20-1)))
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	})
	s.entry.Adler32 = nil
	if err := s.read(); err == nil || content.Permanent(err) {
		t.Errorf("with no checksum: %v", err)
	}
	s.entry.Id++
	s.entry.Adler32 = new(adler32.Checksum(data))
	s.check(s.read())
}
