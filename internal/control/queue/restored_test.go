package queue

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

// A grid is a year old, and has been restored before or not. Two of its backups, a day apart, are restored in turn.
func TestNoCounterGoesBackWhicheverBackupIsRestoredNext(t *testing.T) {
	const day = 24 * time.Hour
	for _, earlier := range []bool{false, true} {
		var last map[string]uint64
		for turn, age := range []time.Duration{2 * day, day, 2 * day, day, day} {
			m := newMember(t)
			now := m.now
			restore := &Command{Kind: &Command_Restored{&Restored{Thorough: true, FoundedMs: now.Add(-365 * day).UnixMilli()}}}
			m.now = now.Add(-2*day - time.Minute)
			task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
			if earlier {
				m.do(restore)
			}
			m.now = now.Add(-age)
			m.do(&Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: 1}}})

			m.now = now.Add(time.Duration(turn) * time.Minute)
			m.do(restore)
			tx := &record.Txn{Batch: m.db.NewIndexedBatch()}
			files, versions := catalog.Used(tx)
			m.check(tx.Batch.Close())
			c := m.q.counters
			counters := map[string]uint64{
				"tasks": c.GetTasks(), "uploads": c.GetReservations(), "tombstones": c.GetTombstones(),
				"files": files, "versions": versions, "attempts": uint64(m.q.open[task].progress.GetAttemptFloor()),
			}
			for name, before := range last {
				if counters[name] < before+60 {
					t.Errorf("restored before: %v; restore %d took %s from %d to %d", earlier, turn, name, before, counters[name])
				}
			}
			last = counters
		}
	}
}

// The backup's clocks were years ahead, and an earlier restore may have set its counters by them.
func TestABackupWhoseTimeIsAheadGivesNewIdsAtEachRestore(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, earlier := range []bool{false, true} {
		var last uint64
		for turn := range time.Duration(3) {
			m := newMember(t)
			now := m.now
			restore := &Command{Kind: &Command_Restored{&Restored{Thorough: true, FoundedMs: now.Add(-year).UnixMilli()}}}
			m.now = now.Add(5 * year)
			m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
			if earlier {
				m.do(restore)
			}
			last = max(last, m.q.counters.GetTasks())
			m.now = now.Add(turn * time.Minute)
			m.do(restore)
			next := m.q.counters.GetTasks()
			if next < last+60_000 {
				t.Errorf("restored before: %v; restore %d took the tasks from %d to %d", earlier, turn, last, next)
			}
			last = next
		}
	}
}

// A grid that has been restored is backed up with right clocks, and then with clocks that are behind.
func TestABackupWhoseTimeIsBehindSendsNoCounterBack(t *testing.T) {
	var last *Counters
	for turn, behind := range []time.Duration{2 * time.Hour, 0, 2 * time.Hour} {
		m := newMember(t)
		now := m.now
		restore := &Command{Kind: &Command_Restored{&Restored{Thorough: true, FoundedMs: now.Add(-365 * 24 * time.Hour).UnixMilli()}}}
		m.do(restore)
		m.now = now.Add(-behind)
		m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
		m.now = now.Add(time.Duration(1+turn) * time.Minute)
		m.do(restore)
		next := m.q.counters
		if next.GetTasks() < last.GetTasks()+60_000 || next.GetTombstones() < last.GetTombstones()+60_000 {
			t.Errorf("restore %d took the counters from %v to %v", turn, last, next)
		}
		last = next
	}
}

// After a restore, 25 versions are added at once, a backup is taken, and 25 more are added.
func TestASecondRestoreSkipsABurstOfVersionsThatItsBackupShows(t *testing.T) {
	m := newMember(t)
	restore := &Command{Kind: &Command_Restored{&Restored{Thorough: true, FoundedMs: m.now.Add(-365 * 24 * time.Hour).UnixMilli()}}}
	m.do(restore)
	tx := &record.Txn{Batch: m.db.NewIndexedBatch()}
	catalog.SkipVersions(tx, 25)
	_, saved := catalog.Used(tx)
	m.check(tx.Batch.Commit(nil))
	m.now = m.now.Add(35 * time.Second)
	m.do(restore)
	floor, err := catalog.VersionFloor(m.db)
	if m.check(err); uint64(floor) < saved+25 {
		t.Errorf("the backup has version %d, and the restore goes on from %d", saved, floor)
	}
}

func TestASecondRestoreSkipsABurstOfVersionsThatOnlyTheStoresLogShows(t *testing.T) {
	var lost Spent
	for turn := range time.Duration(2) {
		m := newMember(t)
		founded := m.now.Add(-365 * 24 * time.Hour)
		m.now = m.now.Add(turn * time.Minute)
		m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true, FoundedMs: founded.UnixMilli(), Versions: lost.Versions}}})
		floor, err := catalog.VersionFloor(m.db)
		if m.check(err); uint64(floor) < lost.Versions {
			t.Errorf("version %d was given, and the restore goes on from %d", lost.Versions, floor)
		}
		tx := &record.Txn{Batch: m.db.NewIndexedBatch()}
		catalog.SkipVersions(tx, 5000)
		m.check(tx.Batch.Commit(nil))
		lost, err = SpentIn(m.db)
		m.check(err)
	}
}

func TestABackupWhoseTimeIsBehindSendsNoVersionBack(t *testing.T) {
	var last uint32
	for turn, behind := range []time.Duration{2 * time.Hour, 0} {
		m := newMember(t)
		now := m.now
		restore := &Command{Kind: &Command_Restored{&Restored{Thorough: true, Paced: true, FoundedMs: now.Add(-365 * 24 * time.Hour).UnixMilli()}}}
		m.do(restore)
		m.now = now.Add(-behind)
		m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
		m.now = now.Add(time.Duration(1+turn) * time.Minute)
		m.do(restore)
		next, err := catalog.VersionFloor(m.db)
		if m.check(err); next <= last {
			t.Errorf("restore %d took the versions from %d to %d", turn, last, next)
		}
		last = next
	}
}

// Each restore is of a backup that shows no version, and follows at once on as many as a script can add.
func TestNoRestoreGoesBelowAVersionThatHasWaited(t *testing.T) {
	now := newMember(t).now
	founded := now.Add(-time.Hour - 300*time.Millisecond)
	var given uint32
	for _, burst := range []int{1, 25, 5000, 1, 0} {
		m := newMember(t)
		m.now = now
		m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true, Paced: true, FoundedMs: founded.UnixMilli()}}})
		floor, err := catalog.VersionFloor(m.db)
		if m.check(err); floor <= given {
			t.Errorf("version %d was given, and the restore goes on from %d", given, floor)
		}
		now = m.now.Add(time.Second) // a restored leader holds calls for longer
		for given = floor; burst > 0; burst-- {
			given++
			now = now.Add(VersionWait(given, now.Sub(founded)))
		}
	}
	if fresh, ahead := VersionWait(900, 0), VersionWait(1<<31, 0); fresh != 0 || ahead != time.Second {
		t.Errorf("a new grid's version waits for %v, and one that is far ahead for %v", fresh, ahead)
	}
}

func TestARestoreLeavesDroppedCopiesAtTheirDestination(t *testing.T) {
	m, info := newMember(t), newInfo("ada", 2)
	info.Delivery = &Delivery{Destination: "eos", Folder: "skim", DropCopies: true}
	id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID, Attempt: 1}
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}))
	m.do(deliveredCommand(&Advance{Task: id.GetTask(), Number: 1, ReadBack: []uint32{0}}))
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	log, err := Tombstones(m.db, 0, 100)
	if m.check(err); log.Prefixes[len(log.Prefixes)-1] != api.AttemptObject(id) {
		t.Errorf("the stores would no longer look there, after %q", log.Prefixes)
	}
}

func TestATaskThatWaitedAtTheBackupSuppliesNoKeyOfSeeds(t *testing.T) {
	m, c := newMember(t), &Command{}
	encoded, err := EncodeRestored(m.now, Spent{}, func() uint64 { return 1 })
	m.check(errors.Join(err, proto.Unmarshal(encoded, c)))
	m.do(c)
	for _, ranges := range []bool{false, true} {
		info := &Info{Seeds: &api.Seeds{Key: 7}, Span: 1, SeedsPerJob: 1, TakesRangeSeeds: ranges}
		if proto.CloneOf(m.q.counters).takeSeeds(info, 1); info.GetSeeds().GetKey() == 7 {
			t.Errorf("for ranges: %t, it has the seeds that it had in the lost history", ranges)
		}
	}
}
