package queue

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

// Most of this is for a restore that lacks some store's log, or is told to do without. One that seems to have it all only uses a Skipper.

// A jump moves counters past all that other histories of the grid can have used, if none rises faster than its rate.
//
// Any number of restores, of any backups, may have come between this backup and now. So a counter is set by the grid's age,
// which only rises, and not by the backup's, whose clocks may have been wrong. Only a counter that is past that already goes by the backup's age.
type jump struct {
	gridMs, backupMs uint64 // ages
	undated          bool   // the backup's time is ahead, so it may be as old as the grid
}

const restoreMarginMs = 1000_000

func (j jump) from(counter, perSecond uint64) uint64 { return j.leaving(0, counter, perSecond) }

// fromVersion is for the versions of release 0.7, which a script could add faster than their rate. The level must leave room for the backup's age,
// though a later restore may then go back: that is the lesser harm, beside one number for two versions.
func (j jump) fromVersion(version uint64) uint64 { return j.leaving(j.backupMs, version, 1) }

// VersionWait is how long a version of a dataset or of software must wait, so that it stays below the level to which a restore would go.
// It is at most a second, which keeps a name that is ahead, by a wrong clock or an earlier release, from getting further ahead.
func VersionWait(version uint32, gridAge time.Duration) time.Duration {
	return min(max(time.Duration(version+1)*time.Second-gridAge-restoreMarginMs*time.Millisecond, 0), time.Second)
}

// leaving goes to the grid's level if that is more than roomMs ahead of the counter.
func (j jump) leaving(roomMs, counter, perSecond uint64) uint64 {
	used := func(ms uint64) uint64 { return ms/1000*perSecond + ms%1000*perSecond/1000 }
	if level := used(j.gridMs + restoreMarginMs); j.gridMs > 0 && level > counter+used(roomMs) {
		return level
	}
	if j.undated {
		return counter + used(j.gridMs+restoreMarginMs)
	}
	return counter + (j.backupMs+restoreMarginMs)/1000*perSecond
}

// newJump takes the times at which the grid was made and the backup taken, either of which may be 0.
func newJump(founded, taken, now int64) (j jump) {
	if taken == 0 {
		taken = now
	}
	j.backupMs, j.undated = uint64(max(now-taken, 0)), taken > now
	if founded > 0 && now > founded {
		j.gridMs = uint64(now - founded)
	}
	return j
}

func (j jump) skipFiles(tx *record.Txn) {
	files, _ := catalog.Used(tx)
	catalog.SkipIDs(tx, j.from(files, 1_000_000)-files)
}

// A Skipper stands in for the queue during a restore that seems to have all the history, and is never part of a log. Its own
// command is empty, and moves numbers on. All that was under way goes on as it would under a new leader.
//
// Files' numbers always move, since nobody sees them, and caches and pilots know a file with no checksum by nothing else.
type Skipper struct {
	*Queue
	Founded time.Time
	// Unsure is set if stores may have gone back to old folders, which look just like current ones. Every number that a user sees then moves too.
	Unsure *Spent
	// Proven says that the stores which have kept running show the state to be the newest, though one is lost.
	Proven bool
	// QuietMs is a time until which the state is known to have been the grid's, so that an idle grid does not skip its users' seeds for nothing.
	QuietMs int64
	NewKey  func() uint64
}

// Apply implements replica.Machine.
func (k Skipper) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	if len(cmd) > 0 {
		return k.Queue.Apply(b, now, cmd)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	s := &step{Queue: k.Queue, Txn: record.Txn{Batch: b}, now: now.UnixMilli(), age: k.counters.GetAge(), format: k.counters.GetVersion()}
	jump := newJump(k.Founded.UnixMilli(), s.counters.GetNowMs(), s.now)
	if k.Unsure == nil {
		jump.skipFiles(&s.Txn)
		return nil, s.Err()
	}
	c, seedsJump := newRestored(k.Founded, *k.Unsure, k.NewKey), jump
	if k.QuietMs <= s.now { // a burst of seeds may have come back meanwhile
		seedsJump.backupMs = min(jump.backupMs, uint64(s.now-k.QuietMs+seedRestMs))
	}
	s.skipSeeds(c, seedsJump, k.Proven)
	s.skipNumbers(c, jump)
	s.counters.Version = max(s.counters.Version, (&Command{Kind: &Command_Restored{c}}).format())
	s.flush()
	return nil, s.Err()
}

// skipNumbers moves on every counter but those of seeds and attempts.
func (s *step) skipNumbers(c *Restored, jump jump) {
	s.counters.Tasks = jump.from(s.counters.Tasks, 1000)
	s.counters.Reservations = jump.from(s.counters.Reservations, 1000)
	s.counters.Tombstones = jump.from(s.counters.Tombstones, 100_000)
	jump.skipFiles(&s.Txn)
	if !c.GetThorough() {
		return
	}
	_, versions := catalog.Used(&s.Txn)
	highest := max(versions, c.GetVersions())
	floor := jump.fromVersion(highest)
	if c.GetPaced() {
		floor = jump.from(highest, 1)
	}
	catalog.SkipVersions(&s.Txn, uint32(floor-versions))
}

// restored makes a backup safe to go on from. The history that followed it is lost, but stores, caches and pilots
// remember it. So every counter jumps, and nothing that was in doubt is ever tombstoned.
func (s *step) restored(c *Restored) {
	jump := newJump(c.GetFoundedMs(), s.counters.GetNowMs(), s.now)
	s.skipSeeds(c, jump, false)
	s.skipNumbers(c, jump)
	if c.GetThorough() {
		s.DeleteAll(allPackKeys()) // any may have been tombstoned since, so no new tree may point into them
	}

	catalog.RestoreReaders(&s.Txn, c.GetShares())
	expiring{s}.restored(c.GetKeepsMs())
	for _, id := range s.timers(uploadTimer, uploadTimer.keys().End(), math.MaxInt) {
		if c.GetThorough() {
			s.forgetUnused(id)
		} else {
			s.use(api.UploadObject(id), +1)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.open)) {
		t := s.open[id]
		var highest uint32
		tombstones := []string{api.Revival + api.TaskObjects(id)} // its owner may have removed it, or jobs of it, since
		s.Check(record.Each(s.Batch, jobsKey(id), jobsKey(id).End(), func(key record.Key, h *History) (bool, error) {
			highest = max(highest, h.GetLastAttempt())
			if h.GetRemoved() {
				tombstones = append(tombstones, jobObjects(id, key.LastU32()))
			} else if h.GetDropped() { // only a tombstone sends a store to the destination
				tombstones = append(tombstones, h.output().GetObject())
			}
			return true, nil
		}))
		if c.GetThorough() {
			for _, prefix := range tombstones {
				s.tombstone(prefix)
			}
		}
		if t.progress.GetStocked() {
			s.DeleteAll(stockKeys(id))
		}
		t.progress.AttemptFloor = uint32(jump.from(uint64(max(t.progress.GetAttemptFloor(), highest)), 1))
		s.touch(t)
		for _, job := range slices.Sorted(maps.Keys(t.live)) {
			h := s.history(t, job)
			for i, run := range h.GetRuns() {
				if run.Live() {
					h.Runs[i] = &Run{Attempt: run.GetAttempt(), Incarnation: run.GetIncarnation(), Resources: run.GetResources(), Retained: true, Seals: run.GetSeals()}
					if s.startsAnew(t, job, h) { // any other may go on from the saves of forgotten sites, and so is never reused
						h.Runs[i].Token, h.Runs[i].Personal = run.GetToken(), run.GetPersonal()
					}
				}
			}
			s.stopAtBackup(t, h)
			s.settle(t, job, h, waiting)
		}
	}
}

// startsAnew reports whether a job's next attempt takes nothing over from earlier ones.
func (s *step) startsAnew(t *task, job uint32, h *History) bool {
	v, err := Read(s.Batch, t.ID)
	if s.Check(err); err != nil {
		return false
	}
	plan, err := v.Plan(job)
	s.Check(err)
	return !NewJob(v.Info, plan, h).MayResume
}

// stopAtBackup ends a job's attempts when they were last known to run, so that nobody is charged for the backup's age.
func (s *step) stopAtBackup(t *task, h *History) {
	restored, taken := s.now, s.counters.GetNowMs()
	s.now = min(restored, taken)
	s.stopRun(t, h, fmt.Sprintf("the queue was restored from a backup of %s", time.UnixMilli(taken).UTC().Format(time.DateTime)))
	s.now = restored
}

// forgetUnused treats a reservation like one made after the backup: unknown, so neither charged nor tombstoned.
// The lost history may have used its upload, or removed it.
func (s *step) forgetUnused(id uint64) {
	r := &Reservation{}
	s.Get(uploadKey(id), r)
	s.Delete(uploadKey(id))
	s.Delete(uploadTimer.key(r.GetMadeAge(), id))
	books{s}.chargeUpload(r, -1)
}

// Spent is how far a history has got with the numbers that no clock bounds.
type Spent struct {
	Seeds, RangeSeeds *api.Seeds // the next; nil if it has given none, or they are unknown
	Versions          uint64
	LastMs            int64 // when its queue last changed; 0 if it never has
	Paced             bool  // as in Restored
	Whole             bool  // it is all of that history
	Ruled             bool  // every member knew that addition
	Wishes
}

// SpentIn reads a state.
func SpentIn(r pebble.Reader) (Spent, error) {
	c := &Counters{}
	_, err := record.Get(r, countersKey(), c)
	versions, failure := catalog.HighestVersion(r)
	wishes, unread := wishesIn(r)
	return Spent{Seeds: c.GetSeeds(), RangeSeeds: c.GetRangeSeeds(), Versions: uint64(versions), LastMs: c.GetNowMs(), Wishes: wishes}, errors.Join(err, failure, unread)
}

// EncodeRestored marshals the command that must be the first after a restore that may have left out some of the history.
// Only the restore applies it: the others get the state that it leaves.
func EncodeRestored(founded time.Time, lost Spent, newKey func() uint64) ([]byte, error) {
	return Encode(&Command{Kind: &Command_Restored{newRestored(founded, lost, newKey)}})
}

func newRestored(founded time.Time, lost Spent, newKey func() uint64) *Restored {
	// Release 0.8 may have given any seed under a key that the state knows, even under that of a task which has yet to start.
	key := newKey() // of both counters, as in takeSeeds
	orNew := func(next *api.Seeds) *api.Seeds {
		if next != nil || lost.Ruled {
			return next
		}
		return &api.Seeds{Key: key}
	}
	return &Restored{
		Thorough: true, FoundedMs: founded.UnixMilli(), Seeds: orNew(lost.Seeds), RangeSeeds: orNew(lost.RangeSeeds), Versions: lost.Versions, Paced: lost.Paced,
		SkipsSeeds: lost.Ruled, ClosesSharedSeeds: lost.Ruled && !lost.Whole,
		KeepsMs: lost.keepsMs, Shares: slices.Collect(maps.Values(lost.shares)),
	}
}
