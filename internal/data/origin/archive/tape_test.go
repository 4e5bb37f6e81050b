package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/remote/remotetest"
)

// onTape returns a function that reads a file as an origin does, and one that gives all that has been reported.
func onTape(t *testing.T, site http.Handler) (read func(name string) error, reported func() error) {
	a := open(t, Config{Location: "https://example.com//store/", Access: remotetest.InMemory(t, site)})
	var mu sync.Mutex
	var all error
	tape := TapeOf(a)
	go tape.Run(t.Context(), func(err error) { mu.Lock(); defer mu.Unlock(); all = errors.Join(all, err) })
	return func(name string) error { tape.Await(t.Context(), name); return readable(t, a, name) },
		func() error { mu.Lock(); defer mu.Unlock(); return all }
}

func TestFilesOnTapeAreRecalledTogether(t *testing.T) {
	for _, eos := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			site := &remotetest.Tape{Disk: http.HandlerFunc(anyFile), Mount: time.Hour, EOS: eos}
			read, reported := onTape(t, site)
			began := time.Now()
			var readers sync.WaitGroup
			for i := range 100 {
				time.Sleep(100 * time.Millisecond)
				readers.Go(func() {
					if err := read(fmt.Sprintf("a b/%d.tape", i/2)); err != nil {
						t.Error(err)
					}
				})
			}
			if check(t, read("on-disk")); time.Since(began) > 11*time.Second {
				t.Errorf("a file on disk was read after %v", time.Since(began))
			}
			readers.Wait()
			check(t, reported())
			if recalls, early := site.Counts(); recalls != 1 || early != 0 || time.Since(began) > 62*time.Minute {
				t.Errorf("%d recalls and %d early reads, in %v", recalls, early, time.Since(began))
			}

			for range 10 {
				says(t, read("a.lost.tape"), "403")
			}
			says(t, reported(), "the tape is torn")
			time.Sleep(2 * tapeMemory)
			_ = read("a.lost.tape")
			if recalls, _ := site.Counts(); recalls != 3 {
				t.Errorf("a recall that fails was asked for %d times, and should be once a minute", recalls-1)
			}
		})
	}
}

func TestABrokenTapeAPIFailsNoRead(t *testing.T) {
	for _, broken := range []string{"/archiveinfo", "/stage", "/stage/0"} {
		for _, hangs := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				site := &remotetest.Tape{Mount: 100 * time.Hour}
				read, reported := onTape(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch {
					case strings.HasSuffix(r.URL.Path, ".tape"): // the door recalls it by itself
						anyFile(w, r)
					case !strings.HasSuffix(r.URL.Path, broken):
						site.ServeHTTP(w, r)
					case hangs:
						<-t.Context().Done()
					default:
						w.WriteHeader(http.StatusForbidden)
					}
				}))
				check(t, read("a.tape"))
				says(t, reported(), "as if it were on disk")
			})
		}
	}
}

// A door may recall whatever is read, so work that nobody waits for must not guess.
func TestAFileIsOfflineUntilTheServerHasSaidOtherwise(t *testing.T) {
	for _, c := range []struct {
		call         string
		status       int // or else it is only slow
		tape, onDisk bool
	}{
		{"/archiveinfo", 0, true, false},
		{"/archiveinfo", http.StatusForbidden, true, true},
		{tapeDiscovery, 0, true, true},
		{tapeDiscovery, http.StatusServiceUnavailable, true, true},
		{tapeDiscovery, http.StatusNotFound, false, false},
		{tapeDiscovery, http.StatusForbidden, false, false}, // as for any path that a server does not export
	} {
		synctest.Test(t, func(t *testing.T) {
			site, mended := &remotetest.Tape{}, time.Now().Add(tapeMemory/2)
			tape := TapeOf(open(t, Config{Location: "https://example.com/store/", Access: remotetest.InMemory(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, c.call) && time.Now().Before(mended) {
					if c.status != 0 {
						w.WriteHeader(c.status)
						return
					}
					sleep(t.Context(), 4*tapeGlance)
				}
				site.ServeHTTP(w, r)
			}))}))
			go tape.Run(t.Context(), func(error) {})
			if onTape, onDisk := tape.Offline(t.Context(), "a.tape"), tape.Offline(t.Context(), "b"); onTape != c.tape || onDisk != c.onDisk {
				t.Errorf("%+v: got %v and %v", c, onTape, onDisk)
			}
			if time.Sleep(3 * tapeMemory); tape.Offline(t.Context(), "b") {
				t.Errorf("%+v: a file on disk stays offline", c)
			}
		})
	}
}

func TestARefusedRequestIsMadeSmaller(t *testing.T) {
	for _, call := range []string{"/stage", "/archiveinfo"} {
		synctest.Test(t, func(t *testing.T) {
			site := &remotetest.Tape{Disk: http.HandlerFunc(anyFile), Mount: time.Minute}
			read, _ := onTape(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				if strings.HasSuffix(r.URL.Path, call) && (bytes.Count(body, []byte(".tape")) > 20 || regexp.MustCompile(`/1[345]\.tape`).Match(body)) {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				site.ServeHTTP(w, r)
			}))
			var readers sync.WaitGroup
			for i := range 100 {
				readers.Go(func() {
					if err := read(fmt.Sprint(i, ".tape")); (err != nil) != (13 <= i && i <= 15) {
						t.Errorf("%s: file %d: %v", call, i, err)
					}
				})
			}
			readers.Wait()
		})
	}
}

func TestASlowAnswerOfWhereAFileIsStillLeadsToItsRecall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &remotetest.Tape{Disk: http.HandlerFunc(anyFile), Mount: time.Minute}
		read, _ := onTape(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/archiveinfo") {
				sleep(t.Context(), 4*tapeGlance)
			}
			site.ServeHTTP(w, r)
		}))
		began := time.Now()
		says(t, read("a.tape"), "403")
		if check(t, read("on-disk")); time.Since(began) > tapeGlance {
			t.Errorf("a file on disk was read after %v", time.Since(began))
		}
		time.Sleep(4 * tapeGlance)
		check(t, read("a.tape"))
	})
}
