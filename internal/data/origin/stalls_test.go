package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

func newFaultySite(t *testing.T, size int, before func(ctx context.Context, offset int64) error) (*site, *faulty) {
	a := &faulty{data: parceltest.Noise("file", size), before: before}
	s := newSiteOn(t, nodetest.New(t, &api.Settings{LeaseS: 60}), 0, func(_ http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/file" || r.Method == "PROPFIND" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, faultyFile{bytes.NewReader(a.data), a, w, r.Context()})
	})
	s.data, s.entry.Size = a.data, int64(size)
	return s, a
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
