package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

func (m *member) image() *vfs.MemFS { return m.fs.CrashClone(vfs.CrashCloneCfg{}) }

// growSlowly adds one member at a time, and takes images of the first two while they are all that there are.
// It ends by giving the clients their tokens.
func (w *world) growSlowly() {
	all := w.members
	for _, m := range all[1:] {
		m.stop(true)
	}
	w.runFor(time.Second)
	for size := 1; size <= len(all); size++ {
		all[size-1].start()
		voting := func() bool {
			return w.leader() != nil && len(slices.DeleteFunc(w.leader().life.core.Status().Members, func(m core.MemberStatus) bool { return !m.Healthy })) == size
		}
		if !w.runUntil(time.Minute, voting) {
			violate("the group did not grow to %d", size)
		}
		w.runFor(500 * time.Millisecond)
		for _, m := range all[:size] {
			if size <= 2 {
				m.early = append(m.early, m.image())
			}
		}
	}
	w.awaitWhole()
	w.tally["grown"], w.token = 1, w.leader().life.core.Mark()
}

// checkToken is what a leader does when a caller's token is not of its past.
func (l *life) checkToken() {
	l.core.Barrier(func(err error) {
		l.later(0, func() {
			if err == nil && l.core.Lacks(l.token) {
				l.core.Outdate("a token says so")
			}
		})
	})
}

func (m *member) putBack(image *vfs.MemFS) {
	m.tally["early disks"]++
	m.note("%s gets an early disk", m.name)
	m.replaceDisk(image.CrashClone(vfs.CrashCloneCfg{}))
	m.apart = true
}

// rollBackEarly puts back one of the first two members, or both, and may cut them off from the rest.
func (w *world) rollBackEarly(*member) {
	var site []*member
	for _, m := range w.members[:2] {
		if w.chance(0.7) && m.mayLose() {
			m.putBack(m.early[w.rand.IntN(len(m.early))])
			w.after(w.upTo(time.Second), m.start)
			site = append(site, m)
		}
	}
	if w.chance(0.7) {
		w.cutOff(site, w.upTo(16*time.Second))
	}
}

func (w *world) cutOff(site []*member, d time.Duration) {
	for _, m := range site {
		for _, o := range w.machines() {
			if !slices.Contains(site, o) {
				w.sever(m.number, o.number, d)
				w.sever(o.number, m.number, d)
			}
		}
	}
}

// move stops m and copies its folder to a new address. It returns the old machine.
func (m *member) move() *member {
	m.tally["moves"]++
	m.stop(true)
	old := &member{world: m.world, number: len(m.machines()), name: m.name, address: m.address, fs: m.image(), refuses: m.chance(0.5)}
	m.copies = append(m.copies, old)
	m.address, m.images = fmt.Sprint(m.name, "@", old.number), nil
	m.note("%s moves to %s", m.name, m.address)
	return old
}

// moveAndRunTwice starts both folders, in either order. Until one is fenced, the other is an old disk.
func (m *member) moveAndRunTwice() {
	if !m.mayLose() || m.harmed {
		return
	}
	old := m.move()
	m.harmed, m.owes, m.twice, old.harmed, old.twice = true, m.maxApplied, true, true, true
	m.after(m.upTo(4*time.Second), m.start)
	for range 3 {
		m.after(m.upTo(16*time.Second), func() {
			if m.faulty {
				old.stop(m.chance(0.5))
				old.start()
			}
		})
	}
	if m.chance(0.5) {
		m.sever(m.number, old.number, m.upTo(32*time.Second))
	}
	if m.chance(0.3) {
		m.cutOff([]*member{old, m.members[m.rand.IntN(len(m.members))]}, m.upTo(16*time.Second))
	}
}

// moveSome moves any number of members at once, and leaves their old machines off.
func (w *world) moveSome(*member) {
	for _, m := range w.members {
		if w.chance(0.5) && !m.harmed {
			m.move()
			w.after(w.upTo(4*time.Second), m.start)
		}
	}
}

// keepOneOfEach does what an operator would: of the folders that have run under one name, it keeps the one that the group lists.
func (w *world) keepOneOfEach() {
	w.endFaults()
	for _, m := range w.copies {
		if m.twice {
			m.start()
		}
	}
	w.runFor(20 * time.Second)
	if !w.runUntil(10*time.Second, func() bool { return w.anyLeader() != nil }) {
		w.awaitWhole()
	}
	for _, listed := range w.anyLeader().life.core.Status().Members {
		if i := slices.Index(w.copies, w.at(listed.Address)); i >= 0 && w.copies[i].twice {
			own := slices.Index(w.members, w.byName(listed.Name))
			w.members[own], w.copies[i] = w.copies[i], w.members[own]
		}
	}
}

func (w *world) anyLeader() *member {
	for _, m := range w.machines() {
		if m.life != nil && m.life.core.Status().Leading {
			return m
		}
	}
	return nil
}

func simulateCopies(seed uint64) (*world, string) {
	w := newWorld(seed, 3+2*int(seed%2), false)
	return w, w.play(func() {
		w.growSlowly()
		twice := (*member).moveAndRunTwice
		w.injectFaults([][]func(*member){
			{w.rollBackEarly, w.rollBackEarly, w.rollBackEarly}, {twice, twice, twice}, {w.moveSome, twice, twice},
		}[seed/2%3]...)
		for range 4 {
			w.runClient()
		}
		w.runFor(40 * time.Second)
		w.keepOneOfEach()
	})
}

func TestSeedsWithEarlyDisksAndMovedMembers(t *testing.T) {
	total := map[string]int{}
	eachRun(t, 36, simulateCopies, func(seed uint64, w *world, problem string) {
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
		for what, n := range w.tally {
			total[what] += n
		}
	})
	t.Log(total)
}

func eachStory(t *testing.T, size int, story func(w *world)) {
	t.Helper()
	for seed := range uint64(5) {
		w := newWorld(seed, size, false)
		if problem := w.play(func() { story(w) }); problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

func (w *world) submitOne() {
	w.tasks = append(w.tasks, 0)
	if w.ask(request{kind: submit, key: len(w.tasks) - 1}) == nil {
		violate("a submission was not acknowledged")
	}
}

// Nobody shows it a token, and the others never elect a leader that would call it.
func TestAnEarlyDiskThatStartsFirstYieldsToThoseThatAskIt(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		w.growSlowly()
		w.token = core.Mark{}
		w.submitOne()
		for _, m := range w.members {
			m.stop(false)
		}
		first := w.members[0]
		first.putBack(first.early[0])
		first.start()
		w.runFor(3 * time.Second)
	})
}

func TestTwoEarlyDisksYieldWhenTheLinkIsBack(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		w.growSlowly()
		w.token = core.Mark{}
		w.submitOne()
		site := w.members[:2]
		w.cutOff(site, 8*time.Second)
		w.runFor(4 * time.Second)
		for _, m := range site {
			m.putBack(m.early[len(m.early)-1])
			m.start()
		}
		w.runFor(4 * time.Second)
	})
}

func TestAnEarlyDiskThatHasSeenANewerTokenStaysOutThroughRestarts(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		w.growSlowly()
		w.submitOne()
		first := w.members[0]
		w.cutOff(w.members[:1], time.Hour)
		first.putBack(first.early[0])
		first.start()
		w.runFor(time.Second)
		first.life.call(request{kind: submit}, func() {})
		w.runFor(3 * time.Second)
		first.stop(false)
		first.start()
		if w.runUntil(10*time.Second, func() bool { return first.life.core.Status().Leading }) {
			violate("it leads again")
		}
	})
}

// The copy at the new address acknowledges an entry with the leader. The old one must not elect the third member without it.
func TestTheOldCopyOfAMovedMemberDoesNotVote(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		w.awaitWhole()
		mover := w.members[(w.leader().number+1)%3]
		old := mover.move()
		old.twice = true
		mover.start()
		w.runFor(3 * time.Second)
		w.awaitWhole()
		w.sever(old.number, mover.number, time.Hour)
		old.start()
		w.runFor(2 * time.Second)
		w.awaitWhole()
		leader := w.leader()
		third := w.members[3-leader.number-mover.number]
		w.sever(leader.number, third.number, time.Hour)
		w.sever(leader.number, old.number, time.Hour)
		w.submitOne()
		leader.stop(true)
		w.cutOff([]*member{mover}, time.Hour)
		if w.runUntil(10*time.Second, func() bool { return w.leader() != nil }) {
			violate("%s was elected", w.leader().address)
		}
		clear(w.cut)
		if !w.runUntil(5*time.Second, func() bool { return old.life == nil }) {
			violate("the old copy goes on, though it reaches the new one")
		}
	})
}

func TestEveryMemberMovesAtOnce(t *testing.T) {
	for size := 1; size <= 3; size++ {
		eachStory(t, size, func(w *world) {
			w.awaitWhole()
			w.submitOne()
			for _, m := range w.members {
				m.move()
			}
		})
	}
}

func TestAnEmptyDiskTakesNoSeatInAGroupThatARestoreHasReplaced(t *testing.T) {
	eachStory(t, 4, func(w *world) {
		w.awaitWhole()
		w.runFor(time.Second)
		restored, old, empty := w.members[0], w.members[1:3], w.members[3]
		for _, m := range w.members {
			m.stop(true)
		}
		restored.replaceDisk(vfs.NewCrashableMem())
		empty.replaceDisk(vfs.NewCrashableMem())
		d := restored.openDisk()
		_, err := d.Found(2, &core.Member{Id: 2, Name: restored.name, Address: restored.address, Voter: true}, false, &core.Batch{})
		must(errors.Join(err, d.Close()))
		clear(w.applied)
		clear(w.leaders)
		restored.sync = time.Second // so that it is slow to admit anybody
		restartAll(w.members)
		w.runFor(10 * time.Second)
		restored.sync = 0
		for _, m := range old {
			m.replaceDisk(vfs.NewCrashableMem())
		}
	})
}

// The others restart, forget that a member has claimed its address, and cannot catch up without it.
func TestAMemberWhoseClaimIsForgottenClaimsAgain(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		w.awaitWhole()
		w.submitOne()
		mover := w.leader()
		others := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == mover })
		w.cutOff([]*member{mover}, 300*time.Millisecond)
		mover.life.call(request{kind: submit}, func() {}) // which makes its log the freshest
		w.runFor(200 * time.Millisecond)
		mover.move()
		restartAll(w.members)
		w.runUntil(time.Minute, func() bool { return mover.life.core.Status().Waiting == "" })
		restartAll(others)
	})
}

func TestARestoredMemberThatHasHeardALeaderWaitsThroughItsSilence(t *testing.T) {
	eachStory(t, 4, func(w *world) {
		w.awaitWhole()
		drill, live := w.members[3], w.members[:3]
		drill.stop(true)
		w.runFor(10 * time.Second)
		drill.replaceDisk(vfs.NewCrashableMem())
		drill.stop(true)
		d := drill.openDisk()
		_, err := d.Found(2, &core.Member{Id: 2, Name: drill.name, Address: drill.address, Voter: true}, false, &core.Batch{})
		must(errors.Join(err, d.Close()))
		restartAll(w.members[3:])
		w.runFor(5 * time.Second)
		for _, m := range live {
			m.stop(true)
			m.refuses = false
		}
		w.runFor(30 * time.Second)
		if !drill.life.core.Status().Barred {
			panic("it has taken silence for the end of the other group")
		}
		drill.replaceDisk(vfs.NewCrashableMem())
		restartAll(w.members)
	})
}
