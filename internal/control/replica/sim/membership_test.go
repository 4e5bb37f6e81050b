package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

// nearlyReplace copies each disk, and restarts a follower that will miss a report. In 0.2 s
// that one will ask to be replaced, and 0.3 s later it will recover after all.
func (w *world) nearlyReplace() (leader, third *member) {
	w.awaitWhole()
	w.runFor(time.Second)
	for _, m := range w.members {
		m.images = append(m.images, m.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	leader = w.leader()
	leaving := w.members[(leader.number+1)%3]
	third = w.members[(leader.number+2)%3]
	leaving.stop(false)
	w.sever(third.number, leaving.number, 1300*time.Millisecond)
	leaving.start()
	w.runFor(800 * time.Millisecond)
	return leader, third
}

// The member that leaves gets a command and its own removal, which the third lacks.
// Whichever other disk is then lost, the group must go on with all that it acknowledged.
func TestARemovalLeavesEveryEntryOnAQuorumOfThoseThatStay(t *testing.T) {
	for name, story := range map[string]struct {
		leadersSync time.Duration
		end         func(leader, third *member)
	}{
		"the leader's disk is put back": {0, func(leader, _ *member) { leader.replaceDisk(leader.images[0]) }},
		"the third disk is emptied":     {0, func(_, third *member) { third.replaceDisk(vfs.NewCrashableMem()) }},
		"the one that leaves is elected, and the third disk is put back": {time.Hour, func(leader, third *member) {
			leader.stop(false)
			leader.sync = 0
			third.runFor(3 * time.Second)
			third.replaceDisk(third.images[0])
		}},
	} {
		for seed := range uint64(5) {
			w := newWorld(seed, 3, false)
			problem := w.play(func() {
				leader, third := w.nearlyReplace()
				w.sever(leader.number, third.number, 900*time.Millisecond)
				leader.sync, w.tasks = story.leadersSync, []uint64{0}
				if leader.sync == 0 {
					leader.life.call(request{kind: submit}, func() {})
				}
				w.runFor(800 * time.Millisecond)
				story.end(leader, third)
			})
			if problem != "" {
				t.Errorf("%s, seed %d: %s", name, seed, problem)
			}
		}
	}
}

// Raft goes by the old membership until the leader has applied the removal.
func TestARemovedMemberAcknowledgesNothingWhileTheLeaderIsSlowToApply(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 3, false)
		problem := w.play(func() {
			leader, third := w.nearlyReplace()
			leader.backlog, third.backlog = 1200*time.Millisecond, 1200*time.Millisecond
			w.runFor(700 * time.Millisecond)
			w.sever(leader.number, third.number, 900*time.Millisecond)
			leader.backlog, third.backlog, w.tasks = 0, 0, []uint64{0}
			leader.life.call(request{kind: submit}, func() {})
			w.runFor(850 * time.Millisecond)
			leader.replaceDisk(leader.images[0])
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

// The last other member goes before the leader has applied its removal, so nobody answers the heartbeats that would confirm reads.
func TestReadsThatWaitForTheLastOtherMemberEndWithItsRemoval(t *testing.T) {
	for _, reads := range []int{1, 10} {
		w := newWorld(1, 2, false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Second)
			leader, leaving := w.leader(), w.follower()
			l := leader.life
			l.later(0, func() { l.core.Remove(leaving.name, func(error) {}) })
			leader.backlog, leaving.backlog = 150*time.Millisecond, time.Hour
			w.runFor(100 * time.Millisecond)
			leaving.stop(false)
			answered := 0
			for i := range reads {
				l.later(time.Duration(i)*time.Millisecond, func() {
					l.core.Barrier(func(err error) {
						if err == nil {
							answered++
						}
					})
				})
			}
			if w.runFor(5 * time.Second); answered != reads {
				violate("%d of %d reads were answered", answered, reads)
			}
			leader.backlog, leaving.backlog = 0, 0
			leaving.replaceDisk(vfs.NewCrashableMem())
		})
		if problem != "" {
			t.Error(problem)
		}
	}
}

// A learner's promotion reaches only the learner, and the leader's disk is put back. No voter can ever match that log.
func TestALearnerThatAloneHoldsItsPromotionBlocksNoElection(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 3, false)
		problem := w.play(func() {
			w.awaitWhole()
			leader := w.leader()
			learner, third := w.members[(leader.number+1)%3], w.members[(leader.number+2)%3]
			learner.replaceDisk(vfs.NewCrashableMem())
			learner.sync = 100 * time.Millisecond
			learner.start()
			w.runUntil(time.Minute, func() bool {
				return slices.ContainsFunc(leader.life.core.Status().Members, func(m core.MemberStatus) bool { return !m.Voter })
			})
			image := leader.fs.CrashClone(vfs.CrashCloneCfg{})
			w.sever(leader.number, third.number, 900*time.Millisecond)
			w.runFor(850 * time.Millisecond)
			learner.sync = 0
			leader.replaceDisk(image)
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}
