package e2e

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

func onlyInTheLongCheck(t *testing.T) {
	if os.Getenv("TESS_FAULT_TIME") == "" {
		t.Skip("runs in .ci/faults")
	}
}

func checkPiecesAndChains(t *testing.T, harm func(n *nemesis, goOn func() bool)) {
	stories := []func(*physicist){
		(*physicist).pieces, (*physicist).interrupts, (*physicist).resumes, (*physicist).ranges,
		(*physicist).waits, (*physicist).ships, (*physicist).breaks,
	}
	sights := []string{sawCut, sawTrim, sawRegions}
	if os.Getenv("TESS_FAULT_TIME") != "" { // few holds meet a running piece in a short run
		sights = append(sights, sawStop)
	}
	trial{grid: gridtest.Start(t, roomyShape()), stories: stories, sights: sights}.run(t, harm)
}

// roomyShape has idle slots, since only then are jobs cut.
func roomyShape() localgrid.Shape {
	shape := trialShape()
	shape.Slots = 8
	return shape
}

// smallCaches also has too little room for most parts, which then go to the stores.
func smallCaches() localgrid.Shape {
	shape := roomyShape()
	shape.CacheSize = 16 * units.MiB
	return shape
}

func TestPromisesHoldForPiecesAndChainsWhileNodesFail(t *testing.T) {
	checkPiecesAndChains(t, func(n *nemesis, goOn func() bool) {
		for ; goOn(); time.Sleep(n.while(0.5)) {
			n.strikePieces()
			n.strike()
		}
	})
}

// The operator follows the guide, and goes on to the next server the moment that the check passes. Machines fail meanwhile.
func TestPromisesHoldWhileServersAreReplaced(t *testing.T) {
	stories := []func(*physicist){(*physicist).pieces, (*physicist).meddles, (*physicist).retries, (*physicist).chains, (*physicist).waits, (*physicist).ships}
	trial{grid: gridtest.Start(t, smallCaches()), stories: stories}.run(t, func(n *nemesis, goOn func() bool) {
		defer n.harassPilots("kill", "pause", "stop")()
		for again := true; again; again = goOn() {
			for _, role := range []string{"store", "matchmaker", "cache"} {
				for _, name := range n.shuffled(named(n.Grid, role)) {
					if n.rand.IntN(4) == 0 {
						n.retire(name)
					} else {
						n.replace(name)
					}
				}
			}
		}
	})
}

// fork returns a nemesis for another goroutine.
func (n *nemesis) fork() *nemesis {
	m := *n
	m.rand = rand.New(rand.NewPCG(n.rand.Uint64(), 0))
	return &m
}

func (n *nemesis) shuffled(names []string) []string {
	n.rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// awaitCheck reports whether to go on, which is no use once a promise has been broken.
func (n *nemesis) awaitCheck() bool {
	passes := n.checker()
	n.Eventually("tess grid --check passes", func() bool { return passes() || n.t.Failed() })
	return !n.t.Failed()
}

// checker returns a function that runs `tess grid --check`, and records each new answer.
func (n *nemesis) checker() (passes func() bool) {
	var said string
	return func() bool {
		stdout, _, code := n.Try("grid", "--check")
		if stdout != said {
			n.record.note("operator > grid --check < %d %q", code, stdout)
		}
		said = stdout
		return code == 0
	}
}

// replace gives a server an empty disk, or the one that it had before its last replacement.
func (n *nemesis) replace(name string) {
	if !n.awaitCheck() {
		return
	}
	n.Kill(name)
	dir, old := n.Process(name).Dir, n.copies+"/"+name
	if _, err := os.Stat(old); err == nil && n.rand.IntN(3) == 0 {
		n.record.note("put back the old disk of %s", name)
		n.check(errors.Join(os.RemoveAll(dir), os.Rename(old, dir)))
	} else {
		n.record.note("replace the disk of %s", name)
		n.check(errors.Join(os.RemoveAll(old), os.MkdirAll(dir, 0o700), os.Rename(dir, old)))
	}
	n.record.see("disk replaced")
	n.check(n.Start(name))
}

// retire drains and removes a server, and then adds an empty one of the same name.
func (n *nemesis) retire(name string) {
	if !n.awaitCheck() {
		return
	}
	n.record.note("retire %s", name)
	n.record.see("server retired")
	p := n.Process(name)
	was := must(n.Admin.Admin.GetDirectory(n.t.Context(), new(api.GetDirectoryRequest))).Node(name)
	n.Run("admin", "node", "drain", name)
	if !n.awaitCheck() {
		return
	}
	n.Run("admin", "node", "remove", name)
	n.Kill(name)
	n.check(errors.Join(os.RemoveAll(p.Dir), os.RemoveAll(n.copies+"/"+name)))
	n.Run("admin", "token", "issue", p.Role, name, "--site", was.GetSite(), "--region", p.Region, "--save", localgrid.TokenPath(n.Dir, was.GetRole(), name))
	n.check(n.Start(name))
	// Until it has joined, the grid does not miss it.
	n.Eventually(name+" joins", func() bool {
		return must(n.Admin.Admin.GetDirectory(n.t.Context(), new(api.GetDirectoryRequest))).Node(name) != nil
	})
}

// harassPilots fails one pilot after another until the returned function is called.
func (n *nemesis) harassPilots(faults ...string) (stop func()) {
	m, stopped := n.fork(), make(chan struct{})
	var harassing sync.WaitGroup
	harassing.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(m.while(1)):
				m.fail(m.pick(faults...), m.while(2), m.pick(named(m.Grid, "pilot")...))
			}
		}
	})
	return func() { close(stopped); harassing.Wait() }
}

// fail does one thing to some nodes at once, and undoes it after a time.
func (n *nemesis) fail(fault string, length time.Duration, names ...string) {
	n.record.note("%s %v for %v", fault, names, length)
	signal := map[string]syscall.Signal{"pause": syscall.SIGSTOP, "stop": syscall.SIGTERM, "kill": syscall.SIGKILL, "wipe": syscall.SIGKILL}[fault]
	for _, name := range names {
		n.Signal(name, signal)
	}
	time.Sleep(length)
	for _, name := range names {
		if fault == "pause" {
			n.Signal(name, syscall.SIGCONT)
			continue
		}
		n.Kill(name)
		if fault == "wipe" && !slices.Contains(named(n.Grid, "pilot"), name) {
			n.check(errors.Join(os.RemoveAll(n.Process(name).Dir), os.Mkdir(n.Process(name).Dir, 0o700)))
		}
		n.check(n.Start(name))
	}
}

// strikePieces does what is hardest on pieces: it takes their machines, their parts, their home or their leader.
func (n *nemesis) strikePieces() {
	region := n.pick("r0", "r1")
	of := func(roles ...string) (names []string) {
		for _, p := range n.Processes() {
			if p.Region == region && slices.Contains(roles, p.Role) {
				names = append(names, p.Name)
			}
		}
		return names
	}
	switch n.rand.IntN(8) {
	case 0, 1:
		n.fail("stop", n.while(0.5), of("pilot")...)
	case 2, 3: // its pieces are stale by the time that it wakes
		n.fail("pause", n.lease+n.while(1), n.pick(of("pilot")...))
	case 4:
		n.fail("wipe", n.while(0.5), named(n.Grid, "cache")...)
	case 5:
		n.fail(n.pick("wipe", "pause"), n.while(4), of("pilot", "cache", "relay")...)
	case 6:
		n.fail("pause", n.while(2), of("relay")...)
	default:
		if grid, err := n.Admin.Overview.Grid(n.t.Context(), new(api.GridRequest)); err == nil {
			n.fail(n.pick("kill", "pause"), n.while(1.5), grid.GetLeader())
		}
	}
}
