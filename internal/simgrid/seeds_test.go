package simgrid

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/simgrid/simdisk"
)

// TestSeeds has users check every answer while faults overlap. TESS_SIM_SEEDS=FIRST-LAST chooses other seeds.
func TestSeeds(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(cmp.Or(os.Getenv("TESS_SIM_SEEDS"), "1-4"), "%d-%d", &first, &last); err != nil {
		t.Fatal("TESS_SIM_SEEDS must be like 100-199:", err)
	}
	for seed := first; seed <= last; seed++ {
		story := (*grid).weathersFaults
		if seed%lastingEvery == 0 {
			story = (*grid).getsRoundAFault
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { simulate(t, seed, story) })
	}
}

// One seed in so many has a lasting fault, in place of many that pass.
const lastingEvery = 4

func each[T any](all []T, do func(T)) {
	var working sync.WaitGroup
	for _, one := range all {
		working.Go(func() { do(one) })
	}
	working.Wait()
}

// startUsers has each go through a story again and again, until finish is called.
func (g *grid) startUsers() (users []*user, finish func()) {
	var enough atomic.Bool
	var working sync.WaitGroup
	for i, story := range []func(*user){(*user).steps, (*user).saves, (*user).chains, (*user).delivers, (*user).meddles} {
		u := g.newUser(fmt.Sprint("user", i))
		users = append(users, u)
		working.Go(func() {
			for !enough.Load() {
				story(u)
			}
		})
	}
	return users, func() {
		enough.Store(true)
		working.Wait()
	}
}

func (g *grid) weathersFaults() {
	r := g.random(0)
	g.build(shape{matchmakers: pick(r, []int{3, 3, 5}), origins: 1 + r.IntN(2), regions: 2, stores: r.IntN(2), pilots: 2, slots: 4})
	n := g.newNemesis()
	users, finish := g.startUsers()
	time.Sleep(time.Duration(r.Int64N(int64(lease / 2))))
	g.settled(func() {
		for _, m := range n.frail {
			m.old = must(simdisk.Take(m.dir))
		}
	})
	g.within(40*lease, "the faults end", func() { n.rage(4 * lease) })
	g.note("CALM")
	ended := time.Now()
	g.within(15*lease, "every job ends", finish)
	time.Sleep(time.Until(ended.Add(2 * lease)))
	users[0].keepsPace()

	// Repair must have brought the margin back, so that any other store can go.
	g.eventually(10*lease, "the grid is sound", func() error { _, err := g.check(); return err })
	lost := pick(r, g.all("store"))
	g.note("FAULT loss of %s", lost.Name)
	g.kill(lost)
	g.within(3*lease, "all outputs have been read again", func() { each(users, (*user).audit) })
}
