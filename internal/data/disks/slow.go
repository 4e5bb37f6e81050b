package disks

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// standing compares each disk with the cache's others, and with the other caches' disks.
type standing struct {
	paces         *liveness.Judge // disks by their folders, and caches by their names
	alone, wanted atomic.Bool
}

// Flash is compared with the disks, and not those with it.
const flashRank, diskRank = 0, 1

// Compare takes what another cache's disks have lately done.
func (s *standing) Compare(cache string, p outlier.Pace) { s.paces.Note("cache "+cache, diskRank, p) }

// SetAlone says whether no other cache could stand in. The last disk is then used however slow it is.
func (s *standing) SetAlone(alone bool) { s.alone.Store(alone) }

// Sample gives a disk a little work, for another cache to compare its own with.
func (s *standing) Sample() { s.wanted.Store(true) }

// Pace returns all that the disks have done, and whether one lacks a peer to be compared with.
func (s *Set) Pace() (p outlier.Pace, doubted bool) {
	for _, d := range s.disks.all {
		p, doubted = p.Plus(s.paces.Total(d.Dir)), doubted || s.paces.Verdict(d.Dir) == outlier.Doubted
	}
	return p, doubted
}

// AllSlow reports whether the cache is left with only slow disks.
func (s *Set) AllSlow() bool {
	return !slices.ContainsFunc(s.inUse(), func(d *disk) bool { return !d.slow.Load() })
}

// compare follows the verdicts until ctx ends.
func (s *Set) compare(ctx context.Context) {
	for look := 0; ; look++ {
		select {
		case <-time.After(liveness.MoveRule(s.cfg.Lease()).Window / outlier.Looks / 2): // so that each of the judge's looks has news
		case <-ctx.Done():
			return
		}
		_, wanted := s.Pace()
		wanted = s.wanted.Swap(false) || wanted
		needed := s.alone.Load() && s.AllSlow()
		for _, d := range s.all() {
			rank := diskRank
			if slices.Contains(s.flash.all, d) {
				rank = flashRank
			}
			if s.paces.Note(d.Dir, rank, d.calls.takePace()); needed && rank == diskRank {
				s.paces.Acquit(d.Dir)
			}
			verdict := s.paces.Verdict(d.Dir)
			if slow := verdict == outlier.Slow; d.slow.Swap(slow) != slow {
				s.regroup()
			}
			if verdict == outlier.Slow && look%(2*outlier.Looks) == 0 {
				d.sample()
			} else if wanted && verdict == outlier.Sound && rank == diskRank && d.problem() == "" {
				d.sample()
				wanted = false
			}
		}
	}
}

func (d *disk) sample() {
	if !d.probing.Swap(true) {
		go func() {
			defer d.probing.Store(false)
			d.calls.do(1, func() int64 { _ = d.probe(); return probeSize }) // a failure is for real writes to find
		}()
	}
}
