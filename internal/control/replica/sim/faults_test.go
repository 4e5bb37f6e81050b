package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// injectFaults draws faults until w.faulty is cleared. Any number of members may be
// down, paused or cut off. Only a minority may be without data that it once had.
func (w *world) injectFaults(always ...func(*member)) {
	w.faulty = true
	faults := []func(*member){
		(*member).crash, (*member).crash, (*member).rollBack, (*member).rollBack, (*member).rollBack, (*member).wipe,
		(*member).pause, (*member).swamp, (*member).isolate, (*member).isolate, (*member).jumpClock, (*member).slowDisk, (*member).handOver,
		func(*member) { w.split() }, func(*member) { w.shake() }, func(*member) { w.blackout() }, func(*member) { w.stall() },
	}
	// A run uses some kinds only, and its own pace, so that rare combinations come up.
	w.rand.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = append(faults[:3+w.rand.IntN(len(faults)-2)], always...)
	pace := time.Duration(1+w.rand.IntN(8)) * time.Second

	var next func()
	next = func() {
		if !w.faulty {
			return
		}
		m := w.leader()
		if m == nil || w.chance(0.6) {
			m = w.members[w.rand.IntN(len(w.members))]
		}
		w.takeImages()
		faults[w.rand.IntN(len(faults))](m)
		w.after(w.upTo(pace), next)
	}
	next()
}

func (w *world) endFaults() {
	w.note("faults end")
	w.faulty, w.lossy = false, false
	clear(w.cut)
	for _, m := range w.copies {
		m.stop(true)
	}
	for _, m := range w.members {
		m.slow = false
		m.start()
	}
}

// takeImages saves disks to roll back to, once the group has reached its size.
func (w *world) takeImages() {
	if w.tally["grown"] == 0 && !w.whole() {
		return
	}
	w.tally["grown"] = 1
	for _, m := range w.members {
		if m.life != nil && len(m.life.core.Status().Members) == len(w.members) && w.chance(0.3) {
			m.images = append(m.images, m.fs.CrashClone(vfs.CrashCloneCfg{}))
		}
	}
}

func (m *member) crash() {
	m.tally["crashes"]++
	m.stop(m.chance(0.3))
	m.after(m.upTo(6*time.Second), m.start)
}

func (w *world) blackout() {
	for _, m := range w.members {
		m.crash()
	}
}

// mayLose reports whether losing m's disk stays within what is promised.
func (m *member) mayLose() bool {
	harmed := 0
	for _, o := range m.members {
		if o.harmed && o.life != nil && m.leader() != nil {
			s := o.life.core.Status()
			o.harmed = s.Waiting != "" || s.Applied <= o.owes || o.apart
		}
		if o.harmed && o != m {
			harmed++
		}
	}
	return m.tally["grown"] > 0 && harmed < (len(m.members)-1)/2
}

func (m *member) replaceDisk(fs *vfs.MemFS) {
	m.stop(false)
	m.fs, m.harmed, m.owes, m.apart = fs, true, m.maxApplied, false
}

func (m *member) rollBack() {
	if len(m.images) > 0 && m.mayLose() {
		m.tally["old disks"]++
		m.note("%s gets an old disk", m.name)
		m.replaceDisk(m.images[m.rand.IntN(len(m.images))].CrashClone(vfs.CrashCloneCfg{}))
		m.after(m.upTo(time.Second), m.start)
	}
}

func (m *member) wipe() {
	if m.mayLose() {
		m.tally["empty disks"]++
		m.note("%s gets an empty disk", m.name)
		m.replaceDisk(vfs.NewCrashableMem())
		m.after(m.upTo(time.Second), m.start)
	}
}

func (m *member) pause() {
	if m.life != nil {
		m.tally["pauses"]++
		m.life.pausedUntil = m.now + m.upTo(8*time.Second)
		m.note("%s pauses until %v", m.name, m.life.pausedUntil)
	}
}

func (m *member) swamp() {
	if m.life != nil {
		m.life.busyUntil = m.now + m.upTo(4*time.Second)
		m.note("%s is too busy to listen until %v", m.name, m.life.busyUntil)
	}
}

func (w *world) sever(from, to int, d time.Duration) {
	w.note("m%d cannot reach m%d for %v", from, to, d)
	w.cut[[2]int{from, to}] = true
	w.after(d, func() { delete(w.cut, [2]int{from, to}) })
}

// isolate cuts what m sends, what it receives, or both.
func (m *member) isolate() {
	m.tally["partitions"]++
	ways, d := m.rand.IntN(3), m.upTo(16*time.Second)
	for other := range m.members {
		if ways != 0 {
			m.sever(m.number, other, d)
		}
		if ways != 1 {
			m.sever(other, m.number, d)
		}
	}
}

// split cuts links at random, each way on its own.
func (w *world) split() {
	w.tally["partitions"]++
	d := w.upTo(16 * time.Second)
	for from := range w.members {
		for to := range w.members {
			if w.chance(0.35) {
				w.sever(from, to, d)
			}
		}
	}
}

func (w *world) shake() {
	w.lossy = true
	w.after(w.upTo(16*time.Second), func() { w.lossy = false })
}

func (w *world) stall() {
	w.stalledUntil = w.now + w.upTo(4*time.Second)
	w.note("the network stalls until %v", w.stalledUntil)
}

func (m *member) slowDisk() {
	m.slow = true
	m.after(m.upTo(16*time.Second), func() { m.slow = false })
}

func (m *member) jumpClock() {
	m.tally["clock jumps"]++
	m.skew = time.Duration(m.rand.IntN(2*365*24)-365*24) * time.Hour
	m.note("%s's clock is off by %v", m.name, m.skew)
	m.after(m.upTo(16*time.Second), func() { m.skew = 0 })
}

func (m *member) handOver() {
	if l := m.life; l != nil {
		l.do(func() { l.core.HandOver() })
	}
}
