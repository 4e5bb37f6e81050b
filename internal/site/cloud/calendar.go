package cloud

import "time"

// horizon is how near a scheduled event must be to count as notice. Some are announced days ahead, and may yet be
// cancelled or overtaken by a preemption; a pilot on notice takes no work, and stops watching.
const horizon = 2 * time.Minute

// An event is one that a vendor has scheduled, and that ends this machine's processes.
type event struct {
	id        string
	left      time.Duration
	maybeOver bool // it has begun, and is of a kind after which the machine comes back
}

// A calendar tells the events that are to come from those that are over. Vendors go on listing a restart for minutes
// after the machine is back, and do not mark it. One that had begun before the first list is taken to be why the pilot has just started.
// If that is wrong, the pilot dies with only its first minutes of work.
type calendar struct{ over map[string]bool }

// nearest takes each list in turn, and returns the time to the first event that is to come, or else horizon.
func (c *calendar) nearest(events []event) time.Duration {
	if c.over == nil {
		c.over = map[string]bool{}
		for _, e := range events {
			c.over[e.id] = e.maybeOver
		}
	}
	left := horizon
	for _, e := range events {
		if !e.maybeOver || !c.over[e.id] {
			left = min(left, e.left)
		}
	}
	return left
}
