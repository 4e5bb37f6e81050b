package origin

import (
	"fmt"
	"hash/adler32"
	"net/http"
	"sync/atomic"
	"testing"

	"example.org/tess/internal/data/parcel/parceltest"
)

func TestTheArchivesOwnChecksumIsBinding(t *testing.T) {
	t.Parallel()
	var s *site
	var asked, gets atomic.Int64
	s = newSpoolingSite(t, 1<<30, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			gets.Add(1)
		}
		if r.Header.Get("Want-Digest") != "" && asked.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", adler32.Checksum(s.data)))
		files.ServeHTTP(w, r)
	})
	parceltest.Flip(t, s.dir, s.data)
	s.mustBeSetAside("its archive says")
	if s.setHashes.Load() > 0 {
		t.Error("the rotten bytes gave the file its hash")
	}
	if gets.Load() != 2 {
		t.Errorf("%d readings, want 2", gets.Load())
	}
}

func TestARefusalThatPassesSkipsNoChecksum(t *testing.T) {
	t.Parallel()
	for _, code := range []int{http.StatusInternalServerError, http.StatusForbidden, http.StatusNotFound, http.StatusOK} {
		var s *site
		var asked atomic.Int64
		s = newSpoolingSite(t, 1<<30, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Want-Digest") != "" && asked.Add(1) <= 1+int64(code/500) {
				w.WriteHeader(code)
				return
			}
			w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", adler32.Checksum(s.data)))
			files.ServeHTTP(w, r)
		})
		parceltest.Flip(t, s.dir, s.data)
		if s.mustBeSetAside("its archive says"); s.setHashes.Load() > 0 {
			t.Errorf("after a %d the rotten bytes gave the file its hash", code)
		}
	}
}

func TestASoundFileWhoseChecksumComesLateIsServed(t *testing.T) {
	t.Parallel()
	var s *site
	var asked atomic.Int64
	s = newSpoolingSite(t, 1<<30, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Want-Digest") != "" && asked.Add(1) > 1 {
			w.Header().Set("Digest", fmt.Sprintf("adler32=%08x", adler32.Checksum(s.data)))
		}
		files.ServeHTTP(w, r)
	})
	s.check(s.read())
}
