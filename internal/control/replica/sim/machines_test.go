package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

// A keeper is one of three stores, each at a site of its own, whose disks can go back. The rule is that of logtail/witness.go.
type keeper struct {
	keeperDisk
	life    int
	down    bool
	current bool // a leader has vouched for this life
}

type keeperDisk struct {
	claim uint64 // the term of the last leader that has claimed it
	at    place
}

func (k *keeper) restart(disk keeperDisk, down bool) {
	*k = keeper{keeperDisk: disk, life: k.life + 1, down: down}
}

// enough reports whether some keepers must know of every confirmed entry. Each that has been heard says whether it is current.
func (s *stores) enough(heard map[*keeper]bool) bool {
	restarted := 0
	for _, current := range heard {
		if !current && !s.trusting {
			restarted++
		}
	}
	return len(heard) == len(s.keepers) || len(heard) == len(s.keepers)-1 && restarted == 0
}

func (s *stores) testimonyOfKeepers() *core.Testimony {
	t, heard := new(core.Testimony), map[*keeper]bool{}
	for _, k := range s.keepers {
		if !k.down {
			heard[k] = k.current
			t = t.With(&core.Testimony{Term: k.claim, Committed: &core.Position{Term: k.at.term, Index: k.at.index}})
		}
	}
	if !s.enough(heard) {
		return nil
	}
	return t
}

// A reign is what a leader knows of the keepers.
type reign struct {
	term    uint64
	proved  bool
	lives   map[*keeper]int // that it has claimed
	claimed map[*keeper]bool
	held    map[*keeper]uint64
}

// feedKeepers is feed for stores that have keepers.
func (l *life) feedKeepers(sent place) {
	if l.reign == nil || l.reign.term != sent.term {
		l.reign = &reign{sent.term, core.Era(sent.term) == 0, map[*keeper]int{}, map[*keeper]bool{}, map[*keeper]uint64{}}
	}
	r := l.reign
	for _, k := range l.stores.keepers {
		life := k.life
		toKeeper := func(event func()) {
			l.after(l.upTo(2*tick), func() {
				if !k.down && k.life == life && k.claim <= r.term {
					event()
				}
			})
		}
		switch {
		case k.down:
		case r.lives[k] != life:
			l.core.Barrier(func(err error) {
				if err == nil {
					toKeeper(func() { l.stores.claim(k, r, sent) })
				}
			})
		case r.proved:
			toKeeper(func() { l.keep(k, r, sent) })
		}
	}
}

func (s *stores) claim(k *keeper, r *reign, own place) {
	sameEra := core.Era(k.at.term) == core.Era(r.term)
	if !s.has(own, k.at) && (!r.proved || sameEra) {
		return
	}
	k.claim, r.lives[k], r.claimed[k] = r.term, k.life, r.claimed[k] || k.current
	r.proved = r.proved || sameEra || s.enough(r.claimed)
}

func (l *life) keep(k *keeper, r *reign, sent place) {
	s := l.stores
	if !s.follows(sent) && !s.has(s.confirmed, sent) {
		violate("%s is in office in term %d without entry %v, which is confirmed", l.name, sent.term, s.confirmed)
	} else if k.at.term == sent.term && k.at.index > sent.index {
		return
	}
	k.at, k.current, r.held[k] = sent, true, sent.index
	if slices.ContainsFunc(s.keepers, func(other *keeper) bool { return other != k && r.held[other] >= sent.index }) && s.follows(sent) {
		s.leader, s.confirmed = sent.term, sent
		l.release(sent)
	}
}

// simulateOldMachines puts a matchmaker and a store on each of three machines. One is often behind, and one goes back to its snapshot.
func simulateOldMachines(seed uint64, trusting bool) (*world, string) {
	w := newWorld(seed, 3, false).addStores()
	s := w.stores
	s.keepers, s.trusting = []*keeper{{life: 1}, {life: 1}, {life: 1}}, trusting
	stop := func(i int) { w.members[i].stop(false); s.keepers[i].restart(s.keepers[i].keeperDisk, true) }
	start := func(i int) { w.members[i].start(); s.keepers[i].down = false }
	return w, w.play(func() {
		w.faulty = true
		for range 2 {
			w.runClient()
		}
		for range 4 {
			w.awaitWhole()
			w.takeImages()
			w.runFor(2 * time.Second)
			order := w.rand.Perm(3)
			behind, old, away := order[0], order[1], order[2]
			image, storesImage := w.members[old].image(), s.keepers[old].keeperDisk
			if w.chance(0.5) {
				stop(behind)
			} else if w.chance(0.5) {
				w.members[behind].stop(false)
			}
			w.runFor(3*time.Second + w.upTo(time.Second))
			if w.chance(0.7) {
				stop(away)
			}
			if w.chance(0.2) {
				image, storesImage = vfs.NewCrashableMem(), keeperDisk{}
			}
			if w.members[old].mayLose() {
				w.tally["old disks"]++
				if w.members[old].replaceDisk(image); w.chance(0.5) {
					s.keepers[old].restart(storesImage, false)
				}
			}
			start(old)
			start(behind)
			w.runFor(4*time.Second + w.upTo(8*time.Second))
			start(away)
		}
	})
}

func TestSeedsWithOldMachines(t *testing.T) {
	testSeedsOf(t, 16, func(seed uint64) (*world, string) { return simulateOldMachines(seed, false) })
}

func TestSeedsNoticeATestimonyThatBelievesRestartedStores(t *testing.T) {
	for seed := range uint64(16) {
		if _, problem := simulateOldMachines(1+seed, true); strings.Contains(problem, "which is confirmed") {
			return
		}
	}
	t.Error("no seed loses a confirmed entry")
}
