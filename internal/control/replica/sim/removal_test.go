package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A restarted member misses a report and asks to be replaced. Its gate then opens after all, and it gets a command and its own
// removal, which the third member lacks. Whichever other disk is then lost, the group must go on with all that it acknowledged.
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
				w.awaitWhole()
				w.runFor(time.Second)
				for _, m := range w.members {
					m.images = append(m.images, m.fs.CrashClone(vfs.CrashCloneCfg{}))
				}
				leader := w.leader()
				leaving, third := w.members[(leader.number+1)%3], w.members[(leader.number+2)%3]
				leaving.stop(false)
				w.sever(third.number, leaving.number, 1300*time.Millisecond)
				leaving.start()
				w.runFor(800 * time.Millisecond)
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
