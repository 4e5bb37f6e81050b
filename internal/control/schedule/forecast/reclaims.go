package forecast

import "math"

// Reclaims measures how long one site's machines last. Times are in seconds, on any clock that does not go back.
type Reclaims struct {
	Machines int // that are up
	// The machines that were taken back and the machine-seconds that were seen both fade, as of at.
	lost, seen, at float64
}

// Update counts the time since the last call. What was seen memory seconds ago has faded to about a third.
func (r *Reclaims) Update(now, memory float64) {
	fade := math.Exp((r.at - now) / memory)
	r.lost, r.seen, r.at = r.lost*fade, r.seen*fade+float64(r.Machines)*memory*(1-fade), now
}

// Lose counts a machine that was taken back.
func (r *Reclaims) Lose() { r.lost++ }

// Life is the mean time until a machine is taken back. The assumed life counts as one that was seen.
func (r *Reclaims) Life(assumed float64) float64 { return (r.seen + assumed) / (r.lost + 1) }
