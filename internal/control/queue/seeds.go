package queue

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// No user is given a seed twice. Generators take only api.MaxSeed of them, so they are counted out, and then shuffled by a key
// that never changes for a grid.
//
// The first api.SharedSeeds are counted for the whole grid, so that different users' samples share none either. A task for which
// too few are left takes its user's own: the other api.OwnSeeds, which each user goes through in a different order. When those
// are gone too, the user's tasks are refused.
//
// A restore may lose the count. It then gives up the rest of the shared seeds, and has each user skip as many of their own as
// they could have taken since the backup. To bound that, a user may take a burst at once, which comes back at a steady pace.
// The invariant is that next plus spare rises by at most that pace, in any history that goes on from a backup. A restore keeps
// it by leaving nothing spare, so a second restore from the same backup skips what the first one's history gave.
//
// Only a restore that has proved that it has the whole log leaves a tenth of what was spare. A seed that is spare may thus be
// skipped, and a tenth of it be spare again, and so on. That is a ninth more in all, which every other restore adds to what it skips.

const (
	seedBurst  = 20_000_000
	msPerSeed  = 20 // which is 4 million a day
	seedRestMs = seedBurst * msPerSeed
	keptShare  = 10
)

// spare is how many the user may take at once.
func (a *SeedAccount) spare(age int64) uint64 {
	return uint64(max(seedRestMs-max(a.GetRestedAge()-age, 0), 0) / msPerSeed)
}

func (s *step) seedAccount(user string) *SeedAccount {
	first := s.counters.GetFirstSeeds()
	a := &SeedAccount{}
	if !s.Get(seedKeys().Text(user), a) {
		a.Next, a.RestedAge = first.GetNext(), first.GetRestedAge()
	}
	return a
}

func (s *step) sharesSeeds(seal *Seal) bool {
	return s.counters.GetSeeds().GetFirst()+seal.GetSeeds() <= api.SharedSeeds
}

// oldRangeSeeds counts the highest seeds, which release 0.8 set aside for tasks that go by entries. No more than half of a user's own are given up for that.
func (s *step) oldRangeSeeds() uint64 {
	if s.format < formatPast09 {
		return 0
	}
	return min(s.counters.GetRangeSeeds().GetFirst(), api.OwnSeeds/2)
}

// checkSeeds must pass before giveSeeds.
func (s *step) checkSeeds(user string, seal *Seal) error {
	count := seal.GetSeeds()
	if seal.GetSeedsKey() == 0 || count == 0 || s.sharesSeeds(seal) {
		return nil
	}
	const fewer = "with --entries, lower --seeds-per-file"
	switch a, own := s.seedAccount(user), api.OwnSeeds-s.oldRangeSeeds(); {
	case a.GetNext()+count > own:
		return record.Refuse(record.ErrInvalid, "the task needs %d seeds, and %s has only %d left that have never been given: %s, or give seeds of your own with --each seed=...",
			count, user, own-min(a.GetNext(), own), fewer)
	case count > seedBurst:
		return record.Refuse(record.ErrInvalid, "the task needs %d seeds, and one may have %d: split it, or %s", count, seedBurst, fewer)
	case count > a.spare(s.age):
		s.seedsAwaited.Store(true)
		wait := time.Duration(count-a.spare(s.age)) * msPerSeed * time.Millisecond
		return record.Refuse(record.ErrFull, "the task needs %d seeds, which %s will have in %s", count, user, wait.Truncate(time.Second)+time.Second)
	}
	return nil
}

// SeedsAwaited reports whether a task has had to wait for seeds since the last call. Those come with the queue's age, which only a sweep moves.
func (q *Queue) SeedsAwaited() bool { return q.seedsAwaited.Swap(false) }

func (s *step) giveSeeds(info *Info, seal *Seal) {
	count := seal.GetSeeds()
	if seal.GetSeedsKey() == 0 || count == 0 {
		s.counters.takeSeeds(info, count)
		return
	}
	key, next := cmp.Or(s.counters.GetSeeds().GetKey(), s.counters.GetRangeSeeds().GetKey(), seal.GetSeedsKey()), s.counters.GetSeeds().GetFirst()
	if s.sharesSeeds(seal) {
		info.Seeds, s.counters.Seeds = &api.Seeds{Key: key, First: next}, &api.Seeds{Key: key, First: next + count}
		return
	}
	a := s.seedAccount(info.GetUser())
	info.Seeds = &api.Seeds{Key: key, UserKey: SeedsKey([]byte(info.GetUser())), First: a.GetNext(), LeftOut: s.oldRangeSeeds()}
	s.Put(seedKeys().Text(info.GetUser()), &SeedAccount{Next: a.GetNext() + count, RestedAge: max(a.GetRestedAge(), s.age) + int64(count)*msPerSeed})
	tag := api.RuledTag // an older pilot would ignore the user's key
	if info.Seeds.LeftOut > 0 {
		tag = api.ComparedTag
	}
	if needs := info.GetSpec().GetNeeds(); needs != nil && !slices.Contains(needs.GetTags(), tag) {
		needs.Tags = append(needs.Tags, tag)
	}
}

// SeedsKey is the key of a user's name, or of a grid's certificate. It is never zero.
func SeedsKey(identity []byte) uint64 {
	sum := sha256.Sum256(identity)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// skipSeeds passes over all that may have been given since a backup.
func (s *step) skipSeeds(c *Restored, j jump, proven bool) {
	if c.GetClosesSharedSeeds() {
		s.counters.Seeds = &api.Seeds{Key: s.counters.GetSeeds().GetKey(), First: api.SharedSeeds}
	} else {
		s.counters.Seeds, s.counters.RangeSeeds = c.GetSeeds(), c.GetRangeSeeds()
	}
	if !c.GetSkipsSeeds() {
		return
	}
	sinceMs := j.backupMs
	if j.undated {
		const headStartMs = 364 * 24 * 3600_000 // see auth.Founded
		sinceMs = j.gridMs - min(j.gridMs, headStartMs)
	}
	skip := func(a *SeedAccount) *SeedAccount {
		spare := a.spare(s.counters.GetAge())
		taken := spare + sinceMs/msPerSeed + 1
		if proven {
			return &SeedAccount{Next: a.GetNext() + taken, RestedAge: s.age + seedRestMs - int64(spare/keptShare)*msPerSeed}
		}
		return &SeedAccount{Next: a.GetNext() + taken + taken/(keptShare-1) + 1, RestedAge: s.age + seedRestMs}
	}
	s.counters.FirstSeeds = skip(s.counters.GetFirstSeeds())
	var keys []record.Key
	var accounts []*SeedAccount
	s.Check(record.Each(s.Batch, seedKeys(), seedKeys().End(), func(key record.Key, a *SeedAccount) (bool, error) {
		keys, accounts = append(keys, slices.Clone(key)), append(accounts, skip(a))
		return true, nil
	}))
	for i, key := range keys {
		s.Put(key, accounts[i])
	}
}

// takeSeeds is the rule of release 0.8, by which its commands are applied. It gives a task numbers that no other has had under their key.
// When they run out, the task's own key starts them anew.
// Tasks that go by entries take thousands for each file. So they count down from the other end, and move on to a key of their own when they meet the others.
func (c *Counters) takeSeeds(info *Info, count uint64) {
	next, other, ranges := &c.Seeds, c.GetRangeSeeds(), info.GetTakesRangeSeeds()
	if ranges {
		next, other, count = &c.RangeSeeds, c.GetSeeds(), uint64(info.GetSpan())*uint64(info.GetSeedsPerJob())
	}
	if count == 0 {
		return
	}
	if *next == nil && other != nil {
		*next = &api.Seeds{Key: other.GetKey()}
	}
	used := (*next).GetFirst()
	if ranges && other.GetKey() == (*next).GetKey() {
		used += other.GetFirst()
	}
	if *next != nil && used+count <= api.MaxSeed {
		info.Seeds = *next
	}
	*next = &api.Seeds{Key: info.GetSeeds().GetKey(), First: info.GetSeeds().GetFirst() + count}
	if ranges {
		info.Seeds = &api.Seeds{Key: (*next).GetKey(), First: api.MaxSeed - min((*next).GetFirst(), api.MaxSeed)}
	}
}

// SeedsOf is nil unless the task has seeds.
func (i *Info) SeedsOf(job uint32) *api.Seeds {
	if i.GetSeedsPerJob() == 0 {
		return nil
	}
	return &api.Seeds{
		Key: i.GetSeeds().GetKey(), UserKey: i.GetSeeds().GetUserKey(), LeftOut: i.GetSeeds().GetLeftOut(),
		First: i.GetSeeds().GetFirst() + uint64(job)*uint64(i.GetSeedsPerJob()),
	}
}

// mostListedSeeds bounds the time and memory that listing one job takes. The limits allow a job a hundred times as many.
const mostListedSeeds = 1_000_000

// SeedList returns the first seeds that a job has been given, as api.Job lists them, and counts the others.
func (j *Job) SeedList() (list []uint32, more uint64) {
	seeds, program := j.Task.Info.SeedsOf(j.Number), j.Task.Info.GetSpec().GetProgram()
	count, stride := j.Steps.Count(), 1
	switch each := int(program.GetSeedsPerFile()); {
	case seeds == nil || j.Task.Info.GetTakesRangeSeeds(): // which are 10,000 for each file
		return nil, 0
	case each > 0:
		count = len(j.Files) * each
	case program.GetEntries() != "": // only {tess.step} has them, and tells that of its file
		count, stride = len(j.Files), api.EntrySteps
	}
	for i := range min(count, mostListedSeeds) {
		list = append(list, uint32(seeds.Of(i*stride)))
	}
	return list, uint64(count - len(list))
}
