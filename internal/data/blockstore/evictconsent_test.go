package blockstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

// fullStore holds files 1 to 3, of one segment each, and has no room for a fourth.
func fullStore(t *testing.T, patience time.Duration) (s *Store, files [6]testFile) {
	s = open(t, t.TempDir(), 8<<20)
	t.Cleanup(s.Close)
	for i := range files {
		files[i] = testFile{uint64(i), 4 * block}
	}
	for _, f := range files[1:4] {
		must(t, f.fillAll(s))
	}
	used, _ := s.Usage()
	must(t, s.Reserve(s.limit()-used))
	changes(s, 10)
	s.Consult(patience)
	return s, files
}

// wantAsked checks that the store now asks to evict just these files, and counts none of them as warm.
func wantAsked(t *testing.T, s *Store, want ...uint64) (told map[uint64]uint64) {
	t.Helper()
	ids, parts, evicting, _ := changes(s, 10)
	told = map[uint64]uint64{}
	for i, id := range ids {
		told[id] = parts[i]
	}
	slices.Sort(evicting)
	if !slices.Equal(evicting, want) || slices.ContainsFunc(want, func(id uint64) bool { return told[id] != 0 }) {
		t.Fatalf("it asks for %v and tells of %x, want it to ask for %v", evicting, told, want)
	}
	return told
}

func wantEvicting(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrEvicting) {
		t.Fatalf("a write into a full store, before the leader has answered: %v", err)
	}
}

func TestOnlyWhatTheLeaderAllowsIsEvicted(t *testing.T) {
	s, f := fullStore(t, time.Hour)
	wantEvicting(t, f[4].fillAll(s))
	s.Settle(nil) // the answer to an earlier question
	wantEvicting(t, f[4].fillAll(s))
	wantAsked(t, s, 1)
	s.Retell() // there is a new leader
	wantAsked(t, s, 1)
	s.Settle([]uint64{1})
	wantEvicting(t, f[4].fillAll(s))
	if told := wantAsked(t, s, 2); told[1] != content.AllParts {
		t.Errorf("a file that was retained is told of as %x", told[1])
	}
	s.Rank([]*api.Ranked{{File: 2, Rank: api.Rank_RANK_ORDINARY}}, false)
	s.Settle(nil)
	must(t, f[4].fillAll(s))
	if retained, allowed := f[1].held(t, s), f[2].held(t, s); retained != 4 || allowed != 0 {
		t.Errorf("%d blocks are left of the file that was retained, and %d of the other", retained, allowed)
	}
}

func TestAUseOrAPinBeforeTheAnswerIsAReprieve(t *testing.T) {
	rank := func(rank api.Rank) func(*testing.T, *Store, testFile) {
		return func(_ *testing.T, s *Store, f testFile) { s.Rank([]*api.Ranked{{File: f.id, Rank: rank}}, false) }
	}
	for name, use := range map[string]func(*testing.T, *Store, testFile){
		"read":   func(t *testing.T, s *Store, f testFile) { f.held(t, s) },
		"staged": func(t *testing.T, s *Store, f testFile) { must(t, f.fillAll(s)) },
		"pinned": rank(api.Rank_RANK_PINNED),
		"wanted": rank(api.Rank_RANK_WANTED),
	} {
		t.Run(name, func(t *testing.T) {
			s, f := fullStore(t, time.Hour)
			wantEvicting(t, f[4].fillAll(s))
			wantAsked(t, s, 1)
			use(t, s, f[1])
			s.Settle(nil)
			if told := wantAsked(t, s); told[1] != content.AllParts || f[1].held(t, s) != 4 {
				t.Errorf("the file is told of as %x, and has %d blocks", told[1], f[1].held(t, s))
			}
		})
	}
}

func TestOnlyACheckpointEvictsWhileTheLeaderIsSilent(t *testing.T) {
	s, f := fullStore(t, time.Hour)
	wantEvicting(t, f[4].fillAll(s))
	wantAsked(t, s, 1)
	s.Settle([]uint64{1})
	f[2].held(t, s) // so that 1 is not the most recently used
	f[3].held(t, s)
	wantEvicting(t, f[4].fillAll(s))
	s.mu.Lock()
	s.unanswered = s.unanswered.Add(-time.Hour)
	s.mu.Unlock()
	wantEvicting(t, f[4].fill(s, 0, 4, Patient))
	wantEvicting(t, f[4].fillAll(s))
	must(t, s.Reserve(4*block))
	if f[1].held(t, s) != 4 {
		t.Error("a file that was retained has gone, though its pin could not arrive")
	}
	if unasked := s.Unasked(); unasked/(4*block) != 1 {
		t.Errorf("%d bytes count as evicted without leave", unasked)
	}
	changes(s, 10)
	s.Settle(nil)
	if silence := s.Silence(); silence > 0 {
		t.Errorf("the leader has answered, and counts as silent for %s", silence)
	}
}

func TestACheckpointAsksForEachPinnedFileBeforeItTakesABoundJobs(t *testing.T) {
	s, f := fullStore(t, time.Hour)
	pin := func(id uint64) *api.Ranked { return &api.Ranked{File: id, Rank: api.Rank_RANK_PINNED} }
	s.Rank([]*api.Ranked{pin(1), pin(2), pin(3)}, false)
	s.Rank([]*api.Ranked{pin(1), pin(3)}, true)
	// reserve plays a leader that is asked for these files in turn, and retains all but 3, whose pin is out of date.
	reserve := func(asked ...uint64) {
		reserved := make(chan error, 1)
		go func() { reserved <- s.Reserve(4 * block) }()
		for _, id := range asked {
			waittest.Until(t, "a question", func() bool { return s.Silence() > 0 || len(reserved) > 0 })
			wantAsked(t, s, id)
			s.Settle(slices.DeleteFunc([]uint64{id}, func(id uint64) bool { return id == 3 }))
			s.mu.Lock()
			for id := range s.retained { // however slow the test is
				s.retained[id] = time.Now().Add(time.Hour)
			}
			s.mu.Unlock()
		}
		must(t, <-reserved)
	}
	reserve(2, 1, 3)
	if f[1].held(t, s)+f[2].held(t, s) != 8 || s.Unasked() > 0 {
		t.Error("a bound job's file has gone")
	}
	reserve() // now there is nothing else, and no reason to wait
}

func TestAFullDiskEvictsOnlyWhatTheLeaderAllows(t *testing.T) {
	s := open(t, t.TempDir(), 64<<20)
	defer s.Close()
	bound, other := testFile{1, 64 * block}, testFile{2, 64 * block}
	must(t, bound.fillAll(s))
	must(t, other.fillAll(s))
	s.Consult(time.Hour)
	s.allocate = func(*os.File, int64, int64) error { return unix.ENOSPC }
	if err := (testFile{3, block}).fillAll(s); !errors.Is(err, ErrNoRoom) {
		t.Fatalf("a write to a full disk: %v", err)
	}
	wantAsked(t, s, 1)
	s.Settle([]uint64{1})
	s.allocate = allocate
	wantEvicting(t, testFile{3, block}.fillAll(s))
	wantAsked(t, s, 2)
	s.Settle(nil)
	must(t, testFile{3, block}.fillAll(s))
	if held := bound.held(t, s); held != 64 {
		t.Errorf("%d blocks are left of a bound job's file", held)
	}
}

func TestHeadroomSavesWritesTheWaitAndTakesNothingThatJobsWant(t *testing.T) {
	s := open(t, t.TempDir(), 64<<20)
	defer s.Close()
	s.Consult(time.Hour)
	must(t, s.Reserve(s.limit()-160*block))
	for id := range uint64(200) {
		if id < 35 {
			s.Rank([]*api.Ranked{{File: id, Rank: api.Rank_RANK_WANTED}}, false)
		} else if id == 100 {
			for id := range uint64(35) {
				if (testFile{id, 4 * block}).held(t, s) != 4 {
					t.Fatalf("file %d was wanted", id)
				}
			}
			s.Rank(nil, true)
		}
		must(t, testFile{id, 4 * block}.fillAll(s))
		if id <= 100 || id%3 == 0 { // the leader's answers come late
			changes(s, 100)
			s.Settle(nil)
		}
	}
}

func TestWhatTheLinkWillSoonBringIsFreedInOneQuestion(t *testing.T) {
	s, f := fullStore(t, time.Hour)
	read := s.File(2, f[2].content()) // as when a large file passes through
	defer read.Close()
	f[2].held(t, s)
	f[3].held(t, s)
	s.Expect(6 * block)
	wantEvicting(t, f[4].fillAll(s))
	wantAsked(t, s, 1, 2)
}

// The leader binds jobs on what it was last told, and no pin ever arrives.
func TestRandomWorkLosesNothingOfBoundJobs(t *testing.T) {
	for seed := range uint64(3) {
		random, s := rand.New(rand.NewPCG(seed, 0)), open(t, t.TempDir(), 6<<20)
		s.Consult(time.Hour)
		files := make([]testFile, 24)
		for i := range files {
			files[i] = testFile{uint64(i), 1 + random.Int64N(48*block)}
		}
		warm, bound := map[uint64]bool{}, map[testFile]bool{}
		var ids, parts, evicting, retained []uint64
		for step, phase := 0, 0; step < 1500; step++ {
			switch f := files[random.IntN(len(files))]; random.IntN(5) {
			case 0, 1:
				if err := f.fillAll(s); err != nil && !errors.Is(err, ErrNoRoom) {
					t.Fatal(err)
				}
			case 2:
				if bound[f] && f.held(t, s) != content.Blocks(f.size) {
					t.Fatalf("seed %d, step %d: file %d was evicted while it was bound", seed, step, f.id)
				}
				bound[f] = !bound[f] && warm[f.id]
			default:
				phase = (phase + 1) % 3
				switch phase {
				case 1:
					ids, parts, evicting, _ = changes(s, 1+random.IntN(20))
				case 2:
					retained = slices.DeleteFunc(evicting, func(id uint64) bool { return !bound[files[id]] })
					for i, id := range ids {
						warm[id] = parts[i] == content.AllParts || warm[id] && slices.Contains(retained, id)
					}
				default:
					s.Settle(retained)
					clear(s.retained)
				}
			}
		}
		if used, _ := s.Usage(); used > s.limit() || s.leaving < 0 {
			t.Errorf("seed %d: %d bytes are used, and %d leaving", seed, used, s.leaving)
		}
		s.Close()
	}
}
