package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

func (w *world) demotions() int {
	if w.leader() == nil {
		return 0
	}
	return len(slices.DeleteFunc(w.leader().life.core.Status().Members, func(m core.MemberStatus) bool { return !m.Demoted }))
}

// loseSite copies each disk, and cuts two followers off for long enough to be demoted. The leader is the first that stays.
func (w *world) loseSite() (stay, gone []*member) {
	w.awaitWhole()
	w.runFor(time.Second)
	for _, m := range w.members {
		m.images = append(m.images, m.image())
	}
	first := w.leader().number
	all := slices.Concat(w.members[first:], w.members[:first])
	w.cutOff(all[3:], time.Hour)
	w.runFor(13 * time.Second)
	return all[:3], all[3:]
}

// regroup replaces the partition.
func (w *world) regroup(apart ...*member) {
	clear(w.cut)
	w.cutOff(apart, time.Hour)
}

func (w *world) wantNoLeader(why string) {
	w.runFor(3 * time.Second)
	if w.runUntil(10*time.Second, func() bool { return w.leader() != nil }) {
		violate("%s leads %s", w.leader().name, why)
	}
}

func TestAfterASiteIsLostEachSurvivorRestartsWithAnyDisk(t *testing.T) {
	for name, disk := range map[string]func(*member) *vfs.MemFS{
		"its own": (*member).image,
		"old":     func(m *member) *vfs.MemFS { return m.images[0] },
		"empty":   func(*member) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			for size := 4; size <= 5; size++ {
				eachStory(t, size, func(w *world) {
					stay, _ := w.loseSite()
					for _, m := range stay {
						w.submitOne()
						m.replaceDisk(disk(m))
						m.start()
						w.runFor(4 * time.Second)
					}
					w.submitOne()
				})
			}
		})
	}
}

func TestNobodyIsDemotedFromThreeOrDuringAnUpgrade(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachStory(t, size, func(w *world) {
			w.awaitWhole()
			w.mixed = size == 5
			for i := range size / 2 {
				w.members[(w.leader().number+1+i)%size].stop(false)
			}
			if w.runUntil(20*time.Second, func() bool { return w.demotions() > 0 }) {
				violate("a member of %d was demoted", size)
			}
		})
	}
}

func TestADemotedMemberThatReturnsMakesUpForAnother(t *testing.T) {
	for failed := range 2 {
		eachStory(t, 5, func(w *world) {
			stay, gone := w.loseSite()
			w.submitOne()
			if w.demotions() != 2 {
				violate("%d are demoted", w.demotions())
			}
			stay[failed].stop(false)
			w.wantNoLeader("with two of five")
			w.regroup(gone[1])
			w.submitOne()
			if w.demotions() > 0 && !w.runUntil(time.Second, func() bool { return w.demotions() == 0 }) {
				violate("it was not taken back")
			}
		})
	}
}

// The leader's site loses its link to one site, and fails later. The other three can talk all along, or from well before the failure.
func TestASiteThatFailsALinkAtATimeNeedsNoOperator(t *testing.T) {
	for _, demotedFirst := range []bool{false, true} {
		eachStory(t, 5, func(w *world) {
			w.awaitWhole()
			all := slices.Concat(w.members[w.leader().number:], w.members[:w.leader().number])
			if demotedFirst {
				w.loseSite()
				w.regroup()
			}
			for _, m := range all[:2] {
				for _, far := range all[3:] {
					w.sever(m.number, far.number, time.Hour)
					w.sever(far.number, m.number, time.Hour)
				}
			}
			w.runFor(2 * time.Second)
			if w.runUntil(20*time.Second, func() bool { return w.demotions() > 0 }) {
				violate("members that could elect a leader with a third are demoted")
			}
			w.submitOne()
			all[0].stop(false)
			all[1].stop(false)
			w.submitOne()
		})
	}
}

// Their probes arrive, but they could give no vote.
func TestMembersThatHearNobodyAreDemoted(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		stay, gone := w.loseSite()
		w.regroup()
		for _, m := range stay {
			for _, deaf := range gone {
				w.sever(m.number, deaf.number, time.Hour)
			}
		}
		if w.runUntil(20*time.Second, func() bool { return w.demotions() != 2 }) {
			violate("they were taken back")
		}
	})
}

// One that stays meets the demoted, and is a majority with them. It then forgets that, and recovers by the word of the other two.
func TestOneThatStaysCommitsNothingWithTheDemotedAlone(t *testing.T) {
	for stray := range 2 {
		eachStory(t, 5, func(w *world) {
			stay, gone := w.loseSite()
			m := stay[stray]
			image := m.image()
			w.regroup(m, gone[0], gone[1])
			w.runFor(5 * time.Second)
			w.tasks = []uint64{0}
			m.life.call(request{kind: submit}, func() {})
			w.runFor(3 * time.Second)
			if s := gone[0].life.core.Status(); stray > 0 && s.Leader != "" {
				violate("%s won term %d, of which no other that stays knows", s.Leader, s.Term)
			}
			m.replaceDisk(image)
			w.regroup(gone...)
			m.start()
			w.ask(request{kind: read})
			w.submitOne()
		})
	}
}

// The demoted return, and commit with two that stayed. Those are put back to when the third, which has noticed nothing, was last there.
func TestTwoOldDisksDoNotReviveADemotion(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		stay, gone := w.loseSite()
		images := []*vfs.MemFS{stay[0].image(), stay[1].image()}
		w.regroup(stay[2])
		w.runFor(3 * time.Second)
		w.submitOne()
		stay[0].replaceDisk(images[0])
		stay[1].replaceDisk(images[1])
		w.regroup(gone...)
		restartAll(stay[:2])
		w.wantNoLeader("without those that have the entry")
	})
}

// The demoted get an entry from two that stay, which then lose it. The third never had it.
func TestADemotedMemberLeadsIfNoOtherHasItsEntries(t *testing.T) {
	for empty := range 3 {
		for _, gap := range []time.Duration{0, 2 * time.Second} {
			eachStory(t, 5, func(w *world) {
				stay, gone := w.loseSite()
				disks := []*vfs.MemFS{stay[0].image(), stay[1].image()}
				for i := range empty {
					disks[i] = vfs.NewCrashableMem()
				}
				w.regroup(stay[0], stay[1])
				w.tasks = []uint64{0}
				stay[0].life.call(request{kind: submit}, func() {})
				w.runFor(200 * time.Millisecond)
				stay[1].sync = time.Hour // so that the demotion does not end
				w.regroup(stay[2])
				w.runFor(time.Second)
				w.regroup(gone...)
				for i, m := range stay[:2] {
					m.replaceDisk(disks[i])
					m.sync = 0
					m.start()
					w.runFor(gap)
				}
			})
		}
	}
}

// The end of the demotion is synced by a follower that never learns whether it committed.
func TestAMemberThatHoldsTheEndOfADemotionDoesNotVouch(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		stay, gone := w.loseSite()
		image := stay[0].image()
		stay[1].backlog = 25 * time.Second
		w.regroup(stay[2])
		w.runFor(2 * time.Second)
		stay[1].backlog = 0
		w.regroup(stay[1:]...)
		w.submitOne()
		stay[0].replaceDisk(image)
		w.regroup(gone...)
		stay[0].start()
		w.runFor(5 * time.Second)
		if stay[0].life.core.Status().Waiting == "" {
			violate("it recovered without those that have the entry")
		}
		w.runFor(20 * time.Second)
	})
}

// The leader's folder is started at a new address, beside the others that stay. The old process leads the demoted, who would confirm its reads.
func TestAMemberThatHasMovedWaitsForTheDemoted(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		stay, gone := w.loseSite()
		old := stay[0]
		twin := &member{world: w, number: 5, name: old.name, address: old.name + "@5", fs: old.image(), twice: true}
		w.copies = append(w.copies, twin)
		w.regroup(old, gone[0], gone[1])
		twin.start()
		w.runFor(10 * time.Second)
		if twin.life.core.Status().Waiting == "" {
			violate("%s takes part at two addresses", old.name)
		}
		twin.stop(true)
		restartAll(stay[1:]) // which forget its claim
	})
}

func TestADeclarationOfLossFreesTheDemoted(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		stay, gone := w.loseSite()
		w.submitOne()
		stay[0].stop(false)
		stay[1].stop(false)
		w.regroup()
		w.wantNoLeader("with the demoted alone")
		for _, m := range append(stay[2:], gone...) {
			for _, lost := range stay[:2] {
				m.life.do(func() { must(m.life.core.DeclareLost(lost.name)) })
			}
		}
		w.submitOne()
	})
}

// A quorum of two of the three that stay, as after a removal, would not keep the promise about two disks.
func TestTwoOldDisksLoseNothingAfterADemotionAsTheyDoAfterARemoval(t *testing.T) {
	for _, remove := range []bool{false, true} {
		w := newWorld(1, 5, false)
		problem := w.play(func() {
			stay, gone := w.loseSite()
			for _, m := range gone {
				if l := stay[0].life; remove {
					l.do(func() { l.core.Remove(m.name, must) })
				}
			}
			w.runFor(time.Second)
			w.submitOne()
			images := []*vfs.MemFS{stay[0].image(), stay[1].image()}
			w.cutOff(stay[2:], time.Hour)
			w.tasks = append(w.tasks, 0)
			w.ask(request{kind: submit, key: 1})
			stay[0].replaceDisk(images[0])
			stay[1].replaceDisk(images[1])
			w.regroup(gone...)
			restartAll(stay[:2])
			w.ask(request{kind: read, key: 1})
		})
		if lost := strings.Contains(problem, "another entry") || strings.Contains(problem, notLinearizable); lost != remove || !remove && problem != "" {
			t.Errorf("removing them: %v; the simulation found %q", remove, problem)
		}
	}
}

// simulateLostSites keeps two members of five away for long, again and again. Meanwhile others restart, lose their disks, and stray to those two.
func simulateLostSites(seed uint64) (*world, string) {
	w := newWorld(seed, 5, false)
	return w, w.play(func() {
		w.awaitWhole()
		w.takeImages()
		w.faulty = true
		for range 2 {
			w.runClient()
		}
		for round := range 3 {
			order := slices.Clone(w.members)
			w.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			stay, gone := order[:3], order[3:]
			w.regroup(gone...)
			if w.runUntil(30*time.Second, func() bool { return w.demotions() > 0 }) {
				w.tally["demotions"]++
			}
			if round == 2 {
				w.injectFaults()
			}
			for range 12 {
				w.runFor(w.upTo(8 * time.Second))
				w.takeImages()
				m := stay[w.rand.IntN(len(stay))]
				faults := []func(){
					m.crash, m.rollBack, m.rollBack, m.wipe, m.handOver, m.slowDisk, w.shake, gone[0].crash, gone[0].rollBack,
					func() { w.regroup(gone...) }, func() { w.regroup(gone...) }, func() { w.regroup(m, gone[1]) },
					func() {
						w.regroup(m, gone[0], gone[1])
						w.runFor(w.upTo(16 * time.Second))
						m.rollBack()
						w.regroup(gone...)
					},
				}
				faults[w.rand.IntN(len(faults))]()
			}
		}
	})
}

func TestSeedsWithLostSites(t *testing.T) {
	total := map[string]int{}
	eachRun(t, 24, simulateLostSites, func(seed uint64, w *world, problem string) {
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
		for what, n := range w.tally {
			total[what] += n
		}
	})
	t.Log(total)
}
