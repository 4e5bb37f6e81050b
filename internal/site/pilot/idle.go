package pilot

import (
	"fmt"
	"time"

	"example.org/tess/api"
)

// orphanLeases is the longest that a pilot that may leave by itself keeps jobs that get nowhere, with no word from the leader: an hour, by default.
const orphanLeases = 60

// reviewStay gives notice if the pilot has been idle for too long. It returns
// an error if the grid has been silent for longer than the pilot's work is worth.
func (l *loop) reviewStay() error {
	now, lease := time.Now(), l.uplink.lease()
	l.crew.Holds(len(l.slots) > 0)
	if len(l.slots) == 0 {
		if limit := l.cfg.IdleExit; limit > 0 && now.Sub(l.busy) >= limit && l.crew.Quit() {
			l.leaveIdle("no work")
		}
		return nil
	}
	oldest, results := now, false
	for _, s := range l.slots {
		if results = results || s.hasResult(); s.computing(lease) {
			l.computed = now
		}
		if s.began.Before(oldest) {
			oldest = s.began
		}
	}
	// For jobs that are stuck or have failed, waiting as long as their work took wastes at most as much again as the
	// better choice would have, whenever the grid returns. A grid that is gone holds no site for long.
	silent, worth := now.Sub(l.heard), max(min(l.computed.Sub(oldest), orphanLeases*lease), l.cfg.IdleExit, lease)
	if results {
		worth = max(worth, api.CutLeases*lease)
	}
	tried := l.failures > 2 // a pilot that was frozen has heard nothing either
	if l.cfg.IdleExit > 0 && tried && (min(silent, now.Sub(l.computed)) > worth || silent > max(l.cfg.IdleExit, 2*api.CutLeases*lease)) {
		return fmt.Errorf("no word from the grid for %s: giving up %d jobs", silent.Round(time.Second), len(l.slots))
	}
	return nil
}

// leaveIdle allows a pilot that holds nothing the time to say goodbye.
func (l *loop) leaveIdle(why string) {
	l.LeaveBy(time.Now().Add(max(l.uplink.lease()/6, time.Second)), why)
}

// computing reports whether the slot's job is neither finished, waiting to start, nor stuck for a lease on a streamed read.
func (s *slot) computing(lease time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.report == nil && s.phase == api.Held_PHASE_RUNNING && s.attempt.Starved() < lease
}

// hasResult reports whether the slot's job has finished, and only its commit is left.
func (s *slot) hasResult() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return didItsWork(s.report) || s.report == nil && s.phase == api.Held_PHASE_UPLOADING
}
