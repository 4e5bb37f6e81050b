package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

func eachStoryWithStores(t *testing.T, size int, story func(*world)) {
	t.Helper()
	for seed := range uint64(6) {
		w := newWorld(seed, size, false).addStores()
		if problem := w.play(func() { story(w) }); problem != "" {
			t.Errorf("%d members, seed %d: %s", size, seed, problem)
		}
	}
}

// loseSite copies each disk, and cuts all but a bare majority off. The leader is the first that stays.
func (w *world) loseSite() (stay, gone []*member) {
	w.awaitWhole()
	w.runFor(time.Second)
	for _, m := range w.members {
		m.images = append(m.images, m.image())
	}
	first, majority := w.leader().number, len(w.members)/2+1
	all := slices.Concat(w.members[first:], w.members[:first])
	w.cutOff(all[majority:], time.Hour)
	w.runFor(13 * time.Second)
	return all[:majority], all[majority:]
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
			for size := 3; size <= 5; size++ {
				eachStoryWithStores(t, size, func(w *world) {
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

func TestThreeOfFiveElectALeaderThoughTwoHaveLongBeenAway(t *testing.T) {
	eachStoryWithStores(t, 5, func(w *world) {
		stay, _ := w.loseSite()
		w.submitOne()
		stay[0].stop(false)
		stay[1].stop(false)
		w.regroup()
		w.submitOne()
	})
}

// The leader's site loses its link to one site, and fails later. The other three can talk all along, or from well before the failure.
func TestASiteThatFailsALinkAtATimeNeedsNoOperator(t *testing.T) {
	for _, cutFirst := range []bool{false, true} {
		eachStoryWithStores(t, 5, func(w *world) {
			w.awaitWhole()
			all := slices.Concat(w.members[w.leader().number:], w.members[:w.leader().number])
			if cutFirst {
				w.loseSite()
				w.regroup()
			}
			for _, m := range all[:2] {
				for _, far := range all[3:] {
					w.sever(m.number, far.number, time.Hour)
					w.sever(far.number, m.number, time.Hour)
				}
			}
			w.runFor(22 * time.Second)
			w.submitOne()
			all[0].stop(false)
			all[1].stop(false)
			w.submitOne()
		})
	}
}

// The leader's folder is started at a new address, beside the others that stay. The old process leads the two that were away, who would confirm its reads.
func TestAMemberThatHasMovedWaitsForThoseThatAreAway(t *testing.T) {
	eachStoryWithStores(t, 5, func(w *world) {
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

// forgetOne has two of five commit an entry with the leader alone, and forget it. The four then run without the leader.
func (w *world) forgetOne(commit func(leader *member)) (holder *member) {
	stay, gone := w.loseSite()
	images := []*vfs.MemFS{stay[1].image(), stay[2].image()}
	commit(stay[0])
	stay[0].stop(false)
	for i, m := range stay[1:] {
		w.tally["old disks"]++
		m.replaceDisk(images[i])
	}
	w.regroup()
	restartAll(slices.Concat(stay[1:], gone))
	return stay[0]
}

func TestAMajorityThatLacksAConfirmedEntryWaits(t *testing.T) {
	eachStoryWithStores(t, 5, func(w *world) {
		w.forgetOne(func(*member) { w.submitOne() })
		w.wantNoLeader("without the member that has the entry")
	})
}

func TestAMemberThatAloneHasUnconfirmedEntriesCopiesTheOthersState(t *testing.T) {
	eachStoryWithStores(t, 5, func(w *world) {
		w.keepLog = 1 << 20 // or a snapshot would do it
		holder := w.forgetOne(func(leader *member) {
			w.stores.down = true
			for range 10 {
				w.tasks = append(w.tasks, 0)
				leader.life.call(request{kind: submit, key: len(w.tasks) - 1}, func() {})
				w.runFor(200 * time.Millisecond)
			}
			if away := w.members[(leader.number+4)%5]; w.chance(0.5) { // the others must not learn of this change either
				leader.life.do(func() { leader.life.core.Remove(away.name, must) })
				w.runFor(time.Second)
				leader.life.call(request{kind: submit}, func() {})
				w.runFor(time.Second)
			}
		})
		w.wantNoLeader("without the stores' word")
		w.stores.down = false
		w.submitOne()
		holder.start()
		if !w.runUntil(10*time.Second, func() bool { return w.tally["diverged"] == 1 }) {
			violate("it goes on with entries that the others lack")
		}
	})
}

// fullStop cuts every member's power, and starts a majority. Unless some of those have lost data, they must elect a leader.
func (w *world) fullStop() {
	order := slices.Clone(w.members)
	w.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	up := order[:len(order)/2+1+w.rand.IntN(len(order)/2)]
	sound := w.chance(0.4)
	for _, m := range up {
		if !sound && len(m.images) > 0 && w.chance(0.6) && m.mayLose() {
			w.tally["old disks"]++
			m.replaceDisk(m.images[max(w.rand.IntN(len(m.images)), w.rand.IntN(len(m.images)))].CrashClone(vfs.CrashCloneCfg{}))
		}
	}
	for _, m := range w.members {
		m.stop(false)
	}
	w.stores.down = false
	w.regroup()
	for _, m := range up {
		w.after(w.upTo(4*time.Second), m.start)
	}
	if w.runUntil(15*time.Second, func() bool { return w.leader() != nil }) {
		w.tally["elections after a full stop"]++
	} else if sound {
		violate("a majority with sound disks has no leader")
	}
	w.runFor(w.upTo(8 * time.Second))
}

// simulateFullStops stops a busy group again and again, often while a bare majority commits what the stores do not get.
func simulateFullStops(seed uint64) (*world, string) {
	w := newWorld(seed, 3+2*int(seed%2), false).addStores()
	return w, w.play(func() {
		w.faulty = true
		for range 2 {
			w.runClient()
		}
		for range 5 {
			for _, m := range w.members {
				m.start()
			}
			w.awaitWhole()
			w.runFor(time.Second)
			w.takeImages()
			if w.chance(0.6) {
				others := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == w.leader() })
				w.regroup(others[:len(w.members)/2]...)
				w.stores.down = w.chance(0.7)
				for _, m := range w.members {
					m.images = append(m.images, m.image())
				}
			}
			w.runFor(w.upTo(4 * time.Second))
			w.fullStop()
		}
	})
}

// simulateLostSites keeps two members of five away for long, again and again. Meanwhile others restart, lose their disks, and stray to those two.
func simulateLostSites(seed uint64) (*world, string) {
	w := newWorld(seed, 5, false).addStores()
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
			w.runFor(12 * time.Second)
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

// simulateWithStores draws the faults of TestSeeds, and outages of the stores.
func simulateWithStores(seed uint64) (*world, string) {
	w := newWorld(seed, 3+2*int(seed%2), false).addStores()
	return w, w.play(func() {
		w.awaitWhole()
		w.injectFaults(func(*member) {
			w.stores.down = true
			w.after(w.upTo(8*time.Second), func() { w.stores.down = false })
		})
		for range 4 {
			w.runClient()
		}
		w.runFor(40 * time.Second)
	})
}

func testSeedsOf(t *testing.T, seeds uint64, run func(uint64) (*world, string)) {
	total := map[string]int{}
	eachRun(t, seeds, run, func(seed uint64, w *world, problem string) {
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
		for what, n := range w.tally {
			total[what] += n
		}
		eras := map[uint64]bool{}
		for term := range w.leaders {
			eras[core.Era(term)] = true
		}
		total["eras"] += len(eras) - 1
	})
	t.Log(total)
}

func TestSeedsWithFullStops(t *testing.T) { testSeedsOf(t, 16, simulateFullStops) }
func TestSeedsWithLostSites(t *testing.T) { testSeedsOf(t, 24, simulateLostSites) }
func TestSeedsWithStores(t *testing.T)    { testSeedsOf(t, 16, simulateWithStores) }

// Two members that have diverged are needed for a quorum, since a third has lost its disk.
func TestSeedInWhichTheDivergedAreNeeded(t *testing.T) {
	if _, problem := simulateLostSites(70115); problem != "" {
		t.Error(problem)
	}
}
