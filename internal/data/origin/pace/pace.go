// Package pace decides how many files an origin reads through at once. It has no clock, so the model of the night uses it too.
//
// An archive gives each file some rate, until it is full. More passes then only slow each other, and the first file is ready later.
// So the turns are half as many again as would give today's total at the best rate for each. They grow while a new pass slows no
// other, settle just past a full archive, and shrink when others use it. The best rate is learned afresh whenever few passes are left.
package pace

import "time"

// Period is the time between two looks.
const Period = time.Second

// The least turns, and the most. Each holds a tree in memory, and a connection.
const (
	Least = 8
	Most  = 1024
)

// A Gauge's zero value is ready for use.
type Gauge struct {
	best  float64 // bytes a second, for one pass
	turns int
}

// Observe takes the bytes that passes have read in some seconds, and how many were reading on average.
func (g *Gauge) Observe(bytes, seconds, passes float64) {
	if bytes <= 0 || seconds <= 0 || passes <= 0 {
		g.turns = 0
		return
	}
	total := bytes / seconds
	if each := total / passes; each > g.best || passes < Least+0.5 {
		g.best = each
	}
	g.turns = int(min(1.5*total/g.best+0.5, Most))
}

// Turns is how many passes may be under way.
func (g *Gauge) Turns() int { return max(g.turns, Least) }
