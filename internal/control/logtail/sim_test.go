package logtail

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// mayLoseDisk reports whether the promise covers that now, and stops the matchmakers that an operator should have stopped by then.
func (w *world) mayLoseDisk() bool {
	if w.exposed || len(w.told) == 0 || slices.ContainsFunc(w.groups, func(g *group) bool { return g != w.real }) {
		return false
	}
	w.exposed, w.made = true, nil
	return true
}

// join adds two stores, often while all the others are down.
func (w *world) join() {
	w.seen["a store joins"]++
	w.grown = true
	if w.rand.IntN(2) == 0 {
		for _, s := range w.stores {
			s.down = true
			w.reboot(s, s.fs)
		}
	}
	w.addStore()
	w.addStore()
}

func (w *world) fault() {
	s := pick(w.rand, w.stores)
	var g *group
	if len(w.groups) > 0 {
		g = pick(w.rand, w.groups)
	}
	n := w.rand.IntN(22)
	defer w.trace(fmt.Sprint("fault ", n, " at ", s.node.Name))
	switch {
	case n < 4 && g != nil:
		w.elect(g)
	case n < 7: // a power cut loses nothing that was acknowledged
		before := s.disk.Standing()
		w.reboot(s, cutPower(s.fs))
		after := s.disk.Standing()
		if !proto.Equal(before.Leader, after.Leader) || !proto.Equal(before.Committed, after.Committed) || before.Last.Compare(after.Last) > 0 {
			panic(fmt.Sprintf("a restart changed\n%v to\n%v", before, after))
		}
		s.down = !s.down && w.rand.IntN(2) == 0
	case n < 9:
		s.images, s.down = append(s.images, cutPower(s.fs)), false
		if r := w.real; r.small {
			w.images = append(w.images, &group{epoch: r.epoch, id: r.id, origin: r.origin, committed: r.committed, term: r.term, small: true})
		}
	case n < 11 && w.mayLoseDisk():
		w.seen["a store's disk is old or empty"]++
		s.harmed, s.knows = true, 0
		w.reboot(s, cutPower(pick(w.rand, append(s.images, vfs.NewCrashableMem()))))
	case n < 13 && g != nil:
		w.backUp(g)
	case n < 14 && g == w.real && len(g.leaders) > 0: // it grows, by an entry that it commits
		l := g.leaders[len(g.leaders)-1]
		l.log = append(l.log, w.entry(g.term, nil))
		l.committed, g.small = uint64(len(l.log)), false
		w.commitTo(g, l.log)
	case n < 16 && len(w.images) > 0 && w.mayLoseDisk():
		w.seen["a matchmaker's disk is early"]++
		early := *w.images[max(w.rand.IntN(len(w.images)), w.rand.IntN(len(w.images)))]
		w.real.stopped = w.real.stopped || w.real.small
		w.groups = append(w.groups, &early)
	case n < 17 && w.rand.IntN(3) == 0 && w.mayLoseDisk():
		w.seen["a store is done without"]++
		s.harmed = true
		w.groups = []*group{w.restore(s)}
	case n < 18: // a drill, or an operator who has not stopped all the old matchmakers
		w.made = append(w.made, w.restore(nil))
	case n < 19 && len(w.made) > 0:
		w.groups, w.made = append(w.groups[max(len(w.groups)-2, 0):], w.made[len(w.made)-1]), w.made[:len(w.made)-1]
	case n > 19 && len(w.stores) < 7 && len(w.real.leaders) > 0:
		w.join()
	case w.rand.IntN(2) == 0 || g == nil:
		w.groups = []*group{w.restore(nil)}
	}
}

func (w *world) trace(event string) {
	if os.Getenv("TESS_SIM_TRACE") == "" {
		return
	}
	show := func(p *api.TailPoint) string {
		return fmt.Sprintf("%d/%02x/%d/%d", p.GetEpoch(), p.GetGroup()%256, p.GetTerm(), p.GetIndex())
	}
	fmt.Printf("%s: told %d, exposed %t, groups", event, len(w.told), w.exposed)
	for _, g := range w.groups {
		fmt.Printf(" %s small %t;", show(&api.TailPoint{Epoch: g.epoch, Group: g.id, Term: g.term, Index: uint64(len(g.committed))}), g.small)
	}
	for _, store := range w.stores {
		s := store.disk.Standing()
		fmt.Printf("\n    leader %s committed %s last %s", show(s.Leader), show(s.Committed), show(s.Last))
	}
	fmt.Println()
}

func (w *world) run() {
	calm := 10 * len(w.stores) << w.rand.IntN(4)
	for range 60 {
		for range w.rand.IntN(calm) {
			w.work()
		}
		w.trace("calm")
		w.fault()
		w.restore(nil) // it changes nothing, and shows what one would find now
	}
	// However things stand, a restore gives a grid that serves.
	for _, s := range w.stores {
		s.down = false
	}
	own := w.rand // the check draws nothing from the seed's own numbers
	w.rand = rand.New(rand.NewPCG(w.serial, 0))
	w.restore(nil)
	w.rand = own
	last := w.restoreGiven(len(w.stores), nil)
	w.groups = []*group{last}
	for range 100_000 {
		if w.work(); w.real == last {
			return
		}
	}
	panic("the last restored group never serves")
}

// runOldMachines has a sole matchmaker go back to a snapshot together with a store, while other stores are down or behind.
func (w *world) runOldMachines() {
	workAWhile := func() {
		for range w.rand.IntN(200 * len(w.stores)) {
			w.work()
		}
	}
	setDown := func(s *simStore, down bool) {
		if s.down != down {
			s.down = down
			w.reboot(s, s.fs)
		}
	}
	for range 6 {
		for _, s := range w.stores {
			setDown(s, false)
		}
		workAWhile()
		behind, old, away, r := pick(w.rand, w.stores), pick(w.rand, w.stores), pick(w.rand, w.stores), w.real
		early := &group{epoch: r.epoch, id: r.id, origin: r.origin, committed: r.committed, term: r.term, small: true}
		image := pick(w.rand, []*vfs.MemFS{cutPower(old.fs), cutPower(old.fs), old.fs, vfs.NewCrashableMem()})
		setDown(behind, true)
		if workAWhile(); w.real != r || !w.mayLoseDisk() {
			continue
		}
		w.seen["a machine goes back"]++
		old.harmed, old.knows, w.groups = true, 0, []*group{early}
		w.reboot(old, image)
		setDown(behind, false)
		setDown(away, true)
		workAWhile()
		w.groups = []*group{w.restore(nil)}
	}
}

// failures runs some seeds of runOldMachines.
func failures(neverDoubts bool) (problems []string, rollbacks int) {
	for seed := range uint64(60) {
		func() {
			defer func() {
				if p := recover(); p != nil {
					problems = append(problems, fmt.Sprintf("seed %d: %v", seed, p))
				}
			}()
			w := newWorld(seed)
			w.neverDoubts = neverDoubts
			w.runOldMachines()
			rollbacks += w.seen["a machine goes back"]
		}()
	}
	return problems, rollbacks
}

func TestSeedsWithOldMachines(t *testing.T) {
	t.Parallel()
	if problems, rollbacks := failures(false); len(problems) > 0 || rollbacks == 0 {
		t.Errorf("after %d rollbacks: %v", rollbacks, problems)
	}
}

func TestSeedsNoticeALeaderThatNeverDoubtsItsDisk(t *testing.T) {
	t.Parallel()
	if problems, _ := failures(true); !strings.Contains(fmt.Sprint(problems), "a leader of epoch") {
		t.Errorf("no leader has told another history: %v", problems)
	}
}

// TESS_SIM_SEEDS=1-100000 runs others, and TESS_SIM_TRACE=1 shows each fault.
func TestSeeds(t *testing.T) {
	t.Parallel()
	first, last := uint64(1), uint64(300)
	if n, _ := fmt.Sscanf(os.Getenv("TESS_SIM_SEEDS"), "%d-%d", &first, &last); n == 1 {
		last = first
	}
	seen := map[string]int{}
	seeds := []uint64{7321, 70386, 70551, 70944, 71129} // these have found what the first few hundred do not
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	if first == last {
		seeds = []uint64{first}
	}
	for _, seed := range seeds {
		func() {
			defer func() {
				if p := recover(); p != nil {
					t.Errorf("seed %d: %v", seed, p)
				}
			}()
			w := newWorld(seed)
			defer w.trace("end")
			w.run()
			for what, n := range w.seen {
				seen[what] += n
			}
		}()
	}
	t.Log(seen)
	for _, what := range []string{
		"a store joins", "a new store waits for the old ones", "a new store is enrolled", "a restored group serves", "a store's disk is old or empty", "a matchmaker's disk is early", "a store is done without", "the backup is further",
		errOtherHistory.Error(), errRestored.Error(), errOtherLeader.Error(), errOvertaken.Error(),
	} {
		if seen[what] == 0 && last-first >= 100 {
			t.Errorf("no seed came to this: %s", what)
		}
	}
}
