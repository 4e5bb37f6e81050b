package queue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/bugtest"
)

// seeded submits a task of one job with so many seeds.
func (m *member) seeded(user string, count uint64) (*api.Seeds, error) {
	info := newInfo(user, 1)
	info.Seeds, info.SeedsPerJob = &api.Seeds{Key: uint64(m.now.UnixNano())}, uint32(count)
	result := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{Seeds: count, SeedsKey: 7}}))
	if result.Err != nil {
		return nil, result.Err
	}
	info = m.job(result.ID, 0).Task.Info
	tag := map[bool]string{false: api.RuledTag, true: api.ComparedTag}[info.GetSeeds().GetLeftOut() > 0]
	if own := info.GetSeeds().GetUserKey() != 0; own != slices.Contains(info.GetSpec().GetNeeds().GetTags(), tag) {
		m.check(errors.New("only a task with its user's own seeds needs a pilot that knows them"))
	}
	return info.SeedsOf(0), nil
}

func (m *member) pass(d time.Duration) {
	m.now = m.now.Add(d)
	m.do(sweepCommand(d))
}

func TestSeedsAfterTheGridHasRunOutOfThem(t *testing.T) {
	const steps = 50_000 // as many random ones would have 12 pairs in three tasks
	m, distinct := newMember(t), map[uint64]bool{}
	_, err := m.seeded("bob", api.SharedSeeds-steps)
	m.check(err)
	for range 3 {
		seeds, err := m.seeded("ada", steps)
		m.check(err)
		for step := range steps {
			distinct[seeds.Of(step)] = true
		}
		m.restart()
	}
	if len(distinct) != 3*steps {
		t.Errorf("%d of a user's seeds repeat", 3*steps-len(distinct))
	}
}

func TestAUserWhoHasHadEverySeedIsRefusedAlone(t *testing.T) {
	m := newMember(t)
	_, err := m.seeded("ada", api.SharedSeeds)
	m.check(err)
	if _, err := m.seeded("ada", seedBurst+1); !errors.Is(err, record.ErrInvalid) {
		t.Errorf("a task that could never be accepted gives %v", err)
	}
	for next := uint64(0); next < api.OwnSeeds; next += seedBurst {
		seeds, err := m.seeded("ada", min(seedBurst, api.OwnSeeds-next))
		if m.check(err); seeds.GetFirst() != next {
			t.Fatalf("after %d come %v", next, seeds)
		}
		if _, err := m.seeded("ada", 1); next == 0 && !errors.Is(err, record.ErrFull) {
			t.Fatalf("one more than a burst gives %v", err)
		}
		if next == 0 && (!m.q.SeedsAwaited() || m.q.SeedsAwaited()) {
			t.Fatal("the leader is not told, once, to move the age on")
		}
		m.pass(seedRestMs * time.Millisecond)
	}
	if _, err := m.seeded("ada", 1); !errors.Is(err, record.ErrInvalid) {
		t.Errorf("one more than there are gives %v", err)
	}
	_, err = m.seeded("bob", 1)
	m.check(err)
}

// One backup is restored again and again. In each history two users take all that they can, of whom the backup knows one.
func TestNoSeedIsGivenTwiceHoweverOftenABackupIsRestored(t *testing.T) {
	for _, used := range []uint64{0, api.SharedSeeds} {
		next, since := map[string]uint64{}, time.Duration(0)
		for history := range 4 {
			m := newMember(t)
			for _, count := range []uint64{used, min(used, 1000)} {
				_, err := m.seeded("ada", count)
				m.check(err)
			}
			if m.now = m.now.Add(since); history > 0 {
				m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true, SkipsSeeds: true, ClosesSharedSeeds: true}}})
			} else {
				_, err := m.seeded("eve", api.SharedSeeds-used)
				m.check(err)
			}
			m.pass(time.Hour)
			since += time.Hour
			for _, user := range []string{"ada", "bob"} {
				before := next[user]
				for count := uint64(1 << 24); count > 0; count /= 2 {
					if seeds, err := m.seeded(user, count); err == nil {
						if seeds.GetKey() != 7 || seeds.GetUserKey() == 0 || seeds.GetFirst() < next[user] {
							t.Fatalf("in history %d, %s gets %v, having had all up to %d", history, user, seeds, next[user])
						}
						next[user] = seeds.GetFirst() + count
					}
				}
				if next[user] == before {
					t.Errorf("in history %d, %s gets none", history, user)
				}
			}
		}
	}
}

// skipAsARestore does what one does that seems to have the whole log.
func (m *member) skipAsARestore(proven bool) {
	m.restart()
	b := m.db.NewIndexedBatch()
	defer b.Close()
	_, err := Skipper{Queue: m.q, Unsure: &Spent{Ruled: true}, Proven: proven, NewKey: func() uint64 { return 1 }}.Apply(b, m.now, nil)
	m.check(errors.Join(err, b.Commit(nil)))
	m.restart()
}

// Bug 8410. The lost history has had several such restores, after each of which its user took all that she could.
func TestARestoreWithProofLeavesSeedsThatNoOtherRestoreGivesAgain(t *testing.T) {
	found := func() *member {
		m := newMember(t)
		_, err := m.seeded("ada", 1)
		m.check(err)
		return m
	}
	for _, restores := range []int{1, 6} {
		lost, began := found(), found().now
		for range restores {
			lost.pass(time.Minute)
			lost.skipAsARestore(true)
		}
		var had uint64
		for count := uint64(1 << 24); count > 0; count /= 2 {
			if seeds, err := lost.seeded("ada", count); err == nil {
				had = seeds.GetFirst() + count
			} else if restores == 1 && count == 1<<20 && had == 0 {
				t.Errorf("after one restore: %v", err)
			}
		}
		m := found()
		m.now = m.now.Add(lost.now.Sub(began))
		m.skipAsARestore(false)
		m.pass(time.Second)
		if seeds, err := m.seeded("ada", 1); err != nil || had == 0 || seeds.GetFirst() < had {
			t.Errorf("after %d restores she had seeds up to %d, and then gets %v: %v", restores, had, seeds, err)
		}
	}
}

// repeatsOfRelease08 counts those of a user's own seeds that release 0.8 had set aside for so many files.
func repeatsOfRelease08(t *testing.T, files uint32) (repeats int) {
	const steps = 20_000
	m, old := newMember(t), newInfo("ada", files)
	old.Seeds, old.SeedsPerJob, old.TakesRangeSeeds = &api.Seeds{Key: 7}, api.EntrySteps, true
	m.check(m.do(submitCommand(&Submit{Info: old, Seal: &Seal{}})).Err)
	_, err := m.seeded("bob", api.SharedSeeds)
	m.check(err)
	before, err := m.seeded("ada", steps) // as release 0.9 gave them
	m.check(err)
	mended := new(Command)
	m.check(proto.Unmarshal(EncodeMended(), mended))
	m.do(mended)
	after, err := m.seeded("ada", steps)
	m.check(err)

	distinct := map[uint64]bool{}
	for step := range steps {
		distinct[before.Of(step)], distinct[after.Of(step)] = true, true
	}
	if len(distinct) != 2*steps {
		t.Errorf("%d of her own seeds repeat", 2*steps-len(distinct))
	}
	clear(distinct)
	for step := range steps {
		distinct[after.Of(step)] = true
	}
	lowest := &api.Seeds{Key: 7, First: api.MaxSeed - uint64(files)*api.EntrySteps}
	for step := range 500_000 {
		if distinct[lowest.Of(step)] {
			repeats++
		}
	}
	return repeats
}

// Bug 8204.
func TestAUsersOwnSeedsAreNotThoseThatRelease08GaveToRanges(t *testing.T) {
	if repeats := repeatsOfRelease08(t, 20_000); repeats > 0 {
		t.Errorf("%d are", repeats)
	}
}

func TestAUsersOwnSeedsAfterRelease08HasSetMostOfThemAside(t *testing.T) {
	repeats := repeatsOfRelease08(t, 50_000)
	bugtest.Shows(t, repeats > 0, "8204: they repeat those of its ranges", repeats)
}

func TestTasksThatGoByEntriesShareNoSeedsAndSpareTheOthers(t *testing.T) {
	const files = 10
	var c Counters
	distinct := map[uint64]bool{}
	for task := range uint64(2) {
		info := &Info{Seeds: &api.Seeds{Key: task}, Span: files, SeedsPerJob: api.EntrySteps, TakesRangeSeeds: true}
		c.takeSeeds(info, 0)
		for step := range files * api.EntrySteps {
			distinct[info.SeedsOf(0).Of(step)] = true
		}
	}
	if len(distinct) != 2*files*api.EntrySteps || c.GetSeeds() != nil {
		t.Errorf("they have %d distinct seeds, and the others' are at %v", len(distinct), c.GetSeeds())
	}
}

func TestTasksWithAndWithoutEntriesShareNoSeeds(t *testing.T) {
	const files, steps = 5, 5 * api.EntrySteps
	for _, order := range [][]bool{{false, true, false, true}, {true, false, true, false}} {
		var c Counters
		distinct := map[uint64]bool{}
		for task, ranges := range order {
			info := &Info{Seeds: &api.Seeds{Key: uint64(task + 1)}, Span: files, SeedsPerJob: api.EntrySteps, TakesRangeSeeds: ranges}
			c.takeSeeds(info, steps)
			for step := range steps {
				distinct[info.SeedsOf(0).Of(step)] = true
			}
		}
		if len(distinct) != len(order)*steps {
			t.Errorf("%d seeds repeat", len(order)*steps-len(distinct))
		}
	}
}
