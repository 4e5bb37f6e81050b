package origin

import (
	"errors"
	"fmt"
	"hash/adler32"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

func TestTheArchiveSendsAFileOnceIfAChecksumVouchesForIt(t *testing.T) {
	t.Parallel()
	for witness, want := range map[string]int64{"catalogue": 1, "archive": 1, "none": 2} {
		var gets atomic.Int64
		var s *site
		s = newSpoolingSite(t, 1<<30, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				gets.Add(1)
			}
			if witness == "archive" && r.Header.Get("Want-Digest") == "adler32" {
				w.Header().Set("Digest", fmt.Sprintf("md5=eA==, ADLER32=%08x", adler32.Checksum(s.data)))
			}
			files.ServeHTTP(w, r)
		})
		if witness == "catalogue" {
			s.entry.Adler32 = new(adler32.Checksum(s.data))
		}
		s.check(s.read())
		logged, _ := s.hashes.Load(s.entry.Id)
		s.entry.Hash, s.entry.Origins = logged.([]byte), []string{"origin"}
		s.check(s.read())
		if gets.Load() != want {
			t.Errorf("with the adler32 of %s: %d readings, want %d", witness, gets.Load(), want)
		}
	}
}

func TestATreeUnderTheDigestOfItsWholeEntryIsUsed(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.entry.Origins = []string{"origin"}
	s.check(s.read())
	stored := &trees{dir: s.origin.Dir + "/trees"}
	former := stored.pathOf(string(s.entry.Digest()))
	s.check(errors.Join(os.MkdirAll(filepath.Dir(former), 0o700), os.Rename(stored.path(s.entry), former)))
	s.check(s.read())
	if n := s.setHashes.Load(); n != 1 {
		t.Fatalf("the file was hashed %d times", n)
	}
}

func TestADamagedCopyIsNeverSent(t *testing.T) {
	t.Parallel()
	s := newSpoolingSite(t, 1<<30, http.Handler.ServeHTTP)
	spool := filepath.Join(s.origin.Dir, "spool")
	for _, damage := range []func(path string) error{
		func(string) error { parceltest.Flip(t, spool, s.data); return nil },
		func(path string) error { return os.Truncate(path, content.WideSize) },
		os.Remove,
	} {
		s.entry.Id++
		s.check(s.read())
		copies, _ := filepath.Glob(spool + "/*")
		if len(copies) != 1 {
			t.Fatalf("the spool holds %v", copies)
		}
		s.check(damage(copies[0]))
		s.check(s.outcome())
		s.stop()
		s.start()
	}
}

func TestAFileReplacedWhileItIsHashedIsNotSentFromTheSpool(t *testing.T) {
	t.Parallel()
	s := newSpoolingSite(t, 1<<30, http.Handler.ServeHTTP)
	s.gate.Lock()
	result := make(chan error)
	go func() { result <- s.read() }()
	waittest.Until(t, "the hash", func() bool { return s.setHashes.Load() > 0 })
	parceltest.Flip(t, s.dir, s.data)
	s.check(os.Chtimes(s.dir+"/file", time.Unix(1e9, 0), time.Unix(1e9, 0)))
	s.gate.Unlock()
	if <-result == nil {
		t.Fatal("the old bytes were sent")
	}
}

func TestTheSpoolKeepsWhatIsYetToBeSent(t *testing.T) {
	t.Parallel()
	s, err := openSpool(t.TempDir(), 2*leastCharge)
	if err != nil {
		t.Fatal(err)
	}
	add := func(key string) bool {
		c := s.create(key, 10)
		c.finish(true)
		return c != nil
	}
	if !add("a") || !add("b") || add("c") {
		t.Fatal("a spool for two must take two, and then refuse")
	}
	_ = s.open("b", 0, 10).Close()
	if !add("c") || s.open("b", 0, 1) != nil {
		t.Fatal("the copy that has been sent must make way")
	}
	if left, _ := os.ReadDir(s.dir); len(left) != 2 {
		t.Fatalf("%d files are left", len(left))
	}
}

func TestSlowFilesHoldUpNeitherTheirCallersNorOtherFiles(t *testing.T) {
	t.Parallel()
	var slowAgain atomic.Bool
	var gets atomic.Int64
	recalled, again := make(chan struct{}), make(chan struct{})
	s := newSpoolingSite(t, 1<<30, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodGet:
		case r.URL.Path == "/slow":
			<-recalled
		case slowAgain.Load():
			gets.Add(1)
			<-again
		}
		files.ServeHTTP(w, r)
	})
	defer close(recalled)
	s.data = parceltest.Noise("large", smallFile+1)
	s.entry.Size = int64(len(s.data))
	s.write(s.data)
	s.check(os.WriteFile(s.dir+"/slow", s.data, 0o600))
	ask := func(entry *api.File, count int64, heard func(content.State)) error {
		f, _ := content.NewFetch(entry, s.token(api.Role_ROLE_CACHE))
		f.Address, f.Count, f.Patience, f.MayDelay, f.Heard = s.origin.Address, count, time.Minute, true, heard
		return f.Do(t.Context(), s.client, func(content.File, content.Block) error { return nil })
	}
	for id := range uint64(65) {
		if err := ask(&api.File{Id: 100 + id, Path: "slow", Size: s.entry.Size}, 1, nil); !errors.Is(err, content.ErrDelayed) {
			t.Fatal(err)
		}
	}
	s.check(s.read())

	// It has a tree now, but no copy, and has gone to tape.
	s.stop()
	s.start()
	slowAgain.Store(true)
	if err := ask(s.entry, 1, nil); !errors.Is(err, content.ErrDelayed) {
		t.Fatal(err)
	}
	s.check(ask(s.entry, 0, func(state content.State) {
		if state == content.Stalled && gets.CompareAndSwap(2, 0) {
			close(again)
		}
	}))
	s.check(ask(s.entry, content.Blocks(s.entry.Size), nil))
	if gets.Load() > 0 {
		t.Error("a slow file was asked for again")
	}
}
