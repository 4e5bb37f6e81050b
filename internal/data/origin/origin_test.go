package origin

import (
	"bytes"
	"context"
	"errors"
	"hash/adler32"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"lukechampine.com/blake3"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// site is an origin over one file, and the catalogue's hashes.
type site struct {
	*nodetest.Grid
	api.UnimplementedCustodyHandler
	t         *testing.T
	dir, log  string
	data      []byte
	entry     *api.File
	origin    *node.Node
	stop      func()
	location  string
	spoolSize int64
	hashAhead bool
	client    *http.Client
	hashes    sync.Map
	setHashes atomic.Int64
	stamp     atomic.Uint64 // in the last of them
	gate      sync.RWMutex  // held while the log is down
}

// newSite serves the archive through front, if there is one.
func newSite(t *testing.T, front func(files http.Handler, w http.ResponseWriter, r *http.Request)) *site {
	return newSpoolingSite(t, 0, front)
}

func newSpoolingSite(t *testing.T, spoolSize int64, front func(files http.Handler, w http.ResponseWriter, r *http.Request)) *site {
	return newSiteOn(t, nodetest.New(t, &api.Settings{LeaseS: 0.4}), spoolSize, front)
}

func newSiteOn(t *testing.T, grid *nodetest.Grid, spoolSize int64, front func(files http.Handler, w http.ResponseWriter, r *http.Request)) *site {
	s := &site{spoolSize: spoolSize, Grid: grid, t: t, dir: t.TempDir(), log: t.TempDir() + "/access",
		data: parceltest.Noise("file", 9*content.WideSize+5), origin: &node.Node{}}
	s.entry, s.location = &api.File{Id: 1, Path: "file", Size: int64(len(s.data))}, s.dir
	s.write(s.data)
	if front != nil {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/.well-known/") { // the look for a tape API, which is no reading
				http.NotFound(w, r)
				return
			}
			front(http.FileServer(http.Dir(s.dir)), w, r)
		}))
		t.Cleanup(server.Close)
		s.location = server.URL
	}
	path, custody := api.NewCustodyHandler(s)
	s.Matchmaker.Handle(path, custody, auth.Control, api.Role_ROLE_ORIGIN)
	s.start()
	s.client = &http.Client{Transport: s.Matchmaker.Dialer.Bulk(api.Role_ROLE_ORIGIN)}
	t.Cleanup(s.client.CloseIdleConnections)
	return s
}

func (s *site) start() {
	a, err := archive.Open(archive.Config{Location: s.location})
	s.check(err)
	n := s.Join(&api.Node{Name: "origin", Role: api.Role_ROLE_ORIGIN, Address: s.origin.Address}, s.origin.Dir)
	s.origin, s.stop = n, s.Run(n, func(ctx context.Context) error {
		return Run(ctx, n, Config{Archive: a, AccessLog: s.log, SpoolSize: s.spoolSize, HashAhead: s.hashAhead})
	})
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) write(data []byte) { s.check(os.WriteFile(filepath.Join(s.dir, "file"), data, 0o600)) }

func (s *site) SetHash(_ context.Context, req *api.SetHashRequest) (*api.SetHashResponse, error) {
	s.setHashes.Add(1)
	s.stamp.Store(req.Stamps["origin"])
	s.gate.RLock()
	defer s.gate.RUnlock()
	hash, _ := s.hashes.LoadOrStore(req.File, req.Hash)
	return &api.SetHashResponse{Hash: hash.([]byte)}, nil
}

func (s *site) token(role api.Role) string {
	return s.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: role, Region: "r1"})
}

// read fetches the whole file, and fails the test if a wrong byte arrives, whatever else happens.
func (s *site) read() error {
	f, _ := content.NewFetch(s.entry, s.token(api.Role_ROLE_CACHE))
	f.Address, f.Count, f.Patience = s.origin.Address, content.Blocks(s.entry.Size), time.Minute
	return f.Do(s.t.Context(), s.client, func(file content.File, b content.Block) error {
		logged, _ := s.hashes.Load(s.entry.Id)
		if hash, _ := logged.([]byte); !bytes.Equal(hash, file.Hash[:]) || !bytes.HasPrefix(s.data[b.Index*content.BlockSize:], b.Data) {
			s.t.Errorf("block %d is wrong, or came before its hash was logged", b.Index)
		}
		return nil
	})
}

// outcome reads as a cache would, until it succeeds or is told to go elsewhere.
func (s *site) outcome() (err error) {
	waittest.Until(s.t, "a final answer", func() bool { err = s.read(); return err == nil || content.Permanent(err) })
	return err
}

func (s *site) mustBeSetAside(reason string) {
	s.t.Helper()
	if err := s.outcome(); !errors.Is(err, content.ErrUnavailable) || !strings.Contains(err.Error(), reason) {
		s.t.Fatalf("got %v, want it set aside for its %s", err, reason)
	}
	waittest.Until(s.t, "the report", func() bool { return strings.Contains(strings.Join(s.Status("origin").GetProblems(), ""), reason) })
}

func TestACrowdCostsOneHashingAndEveryByteIsCounted(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.entry.Adler32 = new(adler32.Checksum(s.data))
	s.gate.Lock()
	var wg sync.WaitGroup
	for range 20 {
		wg.Go(func() {
			if err := s.read(); err != nil {
				t.Error(err)
			}
		})
	}
	waittest.Until(t, "the hash", func() bool { return s.setHashes.Load() > 0 })
	s.gate.Unlock()
	wg.Wait()
	s.stop()
	s.start()
	s.check(s.outcome())
	logged, _ := s.hashes.Load(s.entry.Id)
	if want := blake3.Sum256(s.data); !bytes.Equal(logged.([]byte), want[:]) || s.setHashes.Load() != 1 {
		t.Fatalf("logged %x in %d calls, want %x in one", logged, s.setHashes.Load(), want)
	}
	s.stop()
	log, _ := os.ReadFile(s.log)
	if n := bytes.Count(log, []byte(`"region":"r1","path":"file","offset":0,"length":589829}`)); n != 21 {
		t.Fatalf("%d of 21 reads are in the access log:\n%s", n, log)
	}
}

func TestAReplicaThatIsNotTheCataloguesIsSetAside(t *testing.T) {
	t.Parallel()
	for reason, spoil := range map[string]func(*site){
		"bytes":   func(s *site) { s.write(s.data[:1000]) },
		"adler32": func(s *site) { s.entry.Adler32 = new(adler32.Checksum(s.data)); parceltest.Flip(t, s.dir, s.data) },
		"BLAKE3":  func(s *site) { s.check(s.read()); parceltest.Flip(t, s.dir, s.data) },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, nil)
			spoil(s)
			s.mustBeSetAside(reason)
			s.write(s.data)
			waittest.Until(t, "the mended replica", func() bool { return s.read() == nil })
			waittest.Until(t, "the report to end", func() bool { return len(s.Status("origin").GetProblems()) == 0 })
		})
	}
}

func TestAChangedFileIsCaughtEvenByAnOriginThatLostItsDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(s.read())
	s.stop()
	s.check(os.RemoveAll(s.origin.Dir))
	parceltest.Flip(t, s.dir, s.data)
	s.start()
	s.mustBeSetAside("BLAKE3")
}

func TestDayWorkOnAnOldVersionOfAFileThatWasReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(s.read())
	s.stop()
	s.check(os.RemoveAll(s.origin.Dir))
	old := s.entry
	logged, _ := s.hashes.Load(old.Id)
	old.Hash = logged.([]byte)
	s.entry, s.data, s.hashAhead = &api.File{Id: 2, Path: old.Path, Size: old.Size}, parceltest.Noise("replaced", len(s.data)), true
	s.write(s.data)
	s.start()
	s.check(s.outcome())
	client := api.NewArchiveClient(dial.WithToken(s.client.Transport, func() string { return s.token(api.Role_ROLE_MATCHMAKER) }), "https://"+s.origin.Address)
	waittest.Until(t, "day work ends", func() bool {
		resp, err := client.HashAhead(t.Context(), &api.HashAheadRequest{File: old, Lead: true})
		s.check(err)
		return resp.GetOutcome() == api.HashAheadResponse_OUTCOME_NOT_THIS
	})
	waittest.Until(t, "the report, unless 5283 is fixed", func() bool { return len(s.Status("origin").GetProblems()) > 0 })
	problems := strings.Join(s.Status("origin").GetProblems(), "")
	bugtest.Shows(t, strings.Contains(problems, "bad replicas"), "5283: an origin that serves the new version reports a problem", problems)
}

func TestADamagedTreeIsMadeAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(s.read())
	path := (&trees{dir: s.origin.Dir + "/trees"}).path(s.entry)
	good, err := os.ReadFile(path)
	s.check(err)
	for at := 0; at < len(good); at += 13 {
		bad := bytes.Clone(good)
		bad[at] ^= 1
		for _, damaged := range [][]byte{bad, good[:at]} {
			s.check(os.WriteFile(path, damaged, 0o600))
			s.check(s.outcome())
		}
	}
}

func TestAServerThatMisbehavesForAWhileOnlyDelaysReads(t *testing.T) {
	t.Parallel()
	var faults sync.Map // by the number of the GET
	var requests atomic.Int64
	s := newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			files.ServeHTTP(w, r)
			return
		}
		fault, _ := faults.LoadAndDelete(requests.Add(1))
		good := httptest.NewRecorder()
		files.ServeHTTP(good, r)
		w.Header().Set("Content-Range", good.Header().Get("Content-Range"))
		switch body := good.Body.Bytes(); fault {
		case "down":
			good.Code = http.StatusServiceUnavailable
		case "token expired":
			good.Code = http.StatusForbidden
		case "other range":
			w.Header().Set("Content-Range", "bytes 1-589828/589829")
		case "cut short":
			good.Body.Truncate(len(body) / 2)
		case "flipped":
			body[len(body)/2] ^= 1
		}
		w.WriteHeader(good.Code)
		_, _ = good.Body.WriteTo(w)
	})
	s.entry.Adler32 = new(adler32.Checksum(s.data))
	for _, fault := range []string{"down", "token expired", "other range", "cut short", "flipped"} {
		for _, when := range []int64{1, 2} { // while hashing, and while sending
			s.entry.Id++
			at := requests.Load() + when
			faults.Store(at, fault)
			if err := s.outcome(); err != nil {
				t.Fatalf("%s at request %d: %v", fault, when, err)
			}
			if _, waiting := faults.Load(at); waiting || requests.Load() < at-when+3 {
				t.Fatalf("%s at request %d spoiled no request", fault, when)
			}
		}
	}
}

func TestOneEmptyAnswerSetsNoReplicaAside(t *testing.T) {
	t.Parallel()
	var answered atomic.Bool
	s := newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || answered.Swap(true) {
			files.ServeHTTP(w, r)
		}
	})
	s.check(s.outcome())
}

func TestOneBadReadingDoesNotGiveAFileItsHash(t *testing.T) {
	t.Parallel()
	for bad := range int64(2) {
		var readings atomic.Int64
		var s *site
		s = newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && readings.Add(1) == bad+1 {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(append([]byte{s.data[0] ^ 1}, s.data[1:]...)))
				return
			}
			files.ServeHTTP(w, r)
		})
		s.check(s.read())
	}
}

func TestAnOnlyCopyThatLacksItsLoggedHashIsListedAsANewFile(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(s.read())
	listed := s.stamp.Load()
	s.entry.Id++
	s.hashes.Store(s.entry.Id, bytes.Repeat([]byte{1}, 32))
	s.mustBeSetAside("add it to a dataset again")
	if s.stamp.Load() == listed {
		t.Fatal("the catalogue would take the next listing for the entry that cannot be read")
	}
}

func TestAServerThatFailsTheListingBeforeAHashOnlyDelaysReads(t *testing.T) {
	t.Parallel()
	var faults sync.Map // a status, by method
	s := newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if status, ok := faults.LoadAndDelete(r.Method); ok {
			w.WriteHeader(status.(int))
			return
		}
		files.ServeHTTP(w, r)
	})
	for _, method := range []string{"PROPFIND", http.MethodHead} {
		for _, status := range []int{http.StatusServiceUnavailable, http.StatusForbidden} {
			s.entry.Id++
			faults.Store(method, status)
			s.check(s.outcome())
			if _, waiting := faults.Load(method); waiting || s.stamp.Load() == 0 {
				t.Fatalf("%d to %s: the fault never happened, or the hash was logged without a stamp", status, method)
			}
		}
	}
}

func TestOnlyTheArchivesFilesAreServedAndOnlyToCaches(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	s.check(os.Symlink(s.log, s.dir+"/link"))
	for _, entry := range []*api.File{{Path: "absent"}, {Path: "../file"}, {Path: s.log}, {Path: "link"}, {Path: "."}, {Id: 1}} {
		s.entry = entry
		if err := s.read(); !errors.Is(err, content.ErrUnavailable) {
			t.Errorf("%v: got %v", entry, err)
		}
	}
	f, _ := content.NewFetch(&api.File{Path: "file", Size: int64(len(s.data))}, s.token(api.Role_ROLE_CAPABILITY))
	f.Address, f.Patience = s.origin.Address, time.Minute
	if err := f.Do(t.Context(), s.client, nil); !errors.Is(err, content.ErrDenied) {
		t.Errorf("a capability went around the caches: %v", err)
	}
}

func TestListNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	client := api.NewArchiveClient(dial.WithToken(s.client.Transport, func() string { return s.token(api.Role_ROLE_MATCHMAKER) }), "https://"+s.origin.Address)
	list := func(req *api.ListRequest) (last *api.ListResponse, err error) {
		stream, err := client.List(t.Context(), req)
		s.check(err)
		defer stream.Close()
		for stream.Receive() {
			last = stream.Msg()
		}
		return last, stream.Err()
	}
	got, err := list(&api.ListRequest{Paths: []string{"./", "absent/"}, AllowMissing: true})
	if err != nil || len(got.Files) != 1 || got.Files[0].Path != "file" || got.Files[0].Size != s.entry.Size || got.Missing[0] != "absent/" {
		t.Fatalf("got %v, %v", got, err)
	}
	s.check(s.read())
	if listed := got.Files[0].Stamps["origin"]; listed == 0 || listed != s.stamp.Load() {
		t.Errorf("the file is listed with stamp %d, and was hashed with %d", listed, s.stamp.Load())
	}
	for path, want := range map[string]connect.Code{"absent": connect.CodeNotFound, "a/../../b": connect.CodeInvalidArgument} {
		if _, err := list(&api.ListRequest{Paths: []string{path}}); connect.CodeOf(err) != want || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}
}
