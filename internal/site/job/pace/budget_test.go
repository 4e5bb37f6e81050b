package pace

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The pilot wakes at random, up to many intervals late. The program works whenever it may and is not stalled.
func TestWorkStaysWithinAnIntervalHoweverLateThePilotIs(t *testing.T) {
	const interval = 160
	for seed := range uint64(200) {
		rng, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1, 0)
		p := budget{interval: interval, advanced: now, until: now}
		p.grant(0, false)
		var work, stalled, askedWork, storedWork, stored time.Duration
		for range 300 {
			for range rng.IntN(1 << rng.IntN(10)) {
				now = now.Add(1)
				if rng.IntN(10) == 0 {
					stalled++
				} else if !now.After(p.until) {
					work++
				}
			}
			if work-storedWork > interval {
				t.Fatalf("seed %d: %d of work is not stored", seed, work-storedWork)
			}
			p.advance(now, stalled)
			if rng.IntN(3) == 0 {
				stored, storedWork = p.asked, askedWork
			}
			if p.toAsk() <= 0 {
				p.asked, askedWork = p.at, work
			}
			p.grant(stored, false)
		}
		if storedWork < 10*interval {
			t.Fatalf("seed %d: it got only to %d", seed, storedWork)
		}
	}
}

func TestALateMachineStopsProgramsEarlyUntilItHasBeenPromptForAWhile(t *testing.T) {
	var late Lateness
	start := time.Now()
	for _, step := range []struct{ after, late, granted time.Duration }{
		{0, 0, time.Minute},
		{time.Minute, time.Second, 58 * time.Second},
		{2 * time.Minute, time.Millisecond, 58 * time.Second},
		{3 * time.Minute, time.Hour, 45 * time.Second},
		{time.Hour, -time.Second, time.Minute},
	} {
		now := start.Add(step.after)
		p := budget{interval: time.Minute, margin: late.margin(step.late, time.Minute, now), advanced: now, until: now}
		p.grant(0, false)
		if p.until.Sub(now) != step.granted || p.toAsk() != step.granted-p.lead() {
			t.Errorf("after %s, a wake-up %s late leaves a program %s, and a save is due in %s", step.after, step.late, p.until.Sub(now), p.toAsk())
		}
	}
}
