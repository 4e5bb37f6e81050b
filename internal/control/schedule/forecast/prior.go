package forecast

import "math"

// A prior is what tasks have shown of their medians and spreads. Every task that has begun counts, with what is believed of it so
// far, and revises that as it learns more. Going by finished jobs alone would teach, for a night's first hours, that all jobs are short.
type prior struct {
	lines  [clues]line
	shares [spreads]float64
	taught int // tasks
}

// memory is about how many tasks a prior goes by.
const memory = 2000

// The clues to a task's median. It goes by the one that has predicted best, of those that it has.
const (
	byEstimate = iota
	byBytes
	byNothing
	clues
)

// clue returns the bin of one, if j has it.
func (j Job) clue(which int) (bin float64, has bool) {
	switch which {
	case byEstimate:
		return binOf(plausible(j.Estimate)), j.Estimate > 0
	case byBytes:
		return binOf(float64(j.Bytes + 1)), j.Bytes > 0
	}
	return 0, j.Bytes == 0
}

// A line holds the sums by which the bin of a task's median is fitted to that of a clue.
type line struct{ n, x, y, xx, xy, yy float64 }

func (l *line) add(o line, times float64) {
	*l = line{l.n + times*o.n, l.x + times*o.x, l.y + times*o.y, l.xx + times*o.xx, l.xy + times*o.xy, l.yy + times*o.yy}
}

// assumed is how many tasks the assumptions count as: that estimates are right within a factor of two, and that bytes say nothing.
const assumed = 2

// expect returns the bin of the median of a task whose jobs are like j, and its variance.
func (m *Model) expect(j Job) (median, variance float64) {
	variance = math.Inf(1)
	for which, l := range m.lines {
		x, has := j.clue(which)
		trust, guess, deviation := 0.0, binOf(m.Typical()), 1.5/binWidth
		if !has {
			continue
		} else if which == byEstimate {
			trust, guess, deviation = 1, x, deviation/2
		}
		const firm = assumed / (binWidth * binWidth)
		n := max(l.n, 1e-9)
		xx, xy, yy := l.xx-l.x*l.x/n, l.xy-l.x*l.y/n, l.yy-l.y*l.y/n
		slope := (xy + firm*trust) / (xx + firm)
		if v := (yy - 2*slope*xy + slope*slope*xx + assumed*deviation*deviation) / (l.n + assumed); v < variance && (which == byEstimate || j.Estimate == 0 || l.n > 8*assumed) {
			median, variance = (l.y+slope*(l.n*x-l.x)+assumed*guess)/(l.n+assumed), v
		}
	}
	return median, max(variance, 1)
}

// logShares returns the logarithms of the shapes' odds.
func (p *prior) logShares() (logs [spreads]float64) {
	for k := range logs {
		logs[k] = math.Log(max(p.shares[k], 0) + 4*assumed*shapes()[k].usual)
	}
	return logs
}

// A lesson is what is believed of one task: sums over the pairs of a median and a shape, by their weights.
type lesson struct {
	weight, median, square float64
	shares                 [spreads]float64
	taught                 int // the prior's count, when it took this
}

func (l *lesson) add(weight, median float64, shape int) {
	l.weight, l.median, l.square = l.weight+weight, l.median+weight*median, l.square+weight*median*median
	l.shares[shape] += weight
}

// teach replaces t's lesson.
func (p *prior) teach(t *Task, l lesson) {
	const fade = 1 - 1.0/memory
	if t.lesson.taught > 0 {
		p.count(t.first, t.lesson, -math.Pow(fade, float64(p.taught-t.lesson.taught)))
	} else {
		p.taught++
		for i := range p.lines {
			p.lines[i].add(p.lines[i], fade-1)
		}
		for k := range p.shares {
			p.shares[k] *= fade
		}
	}
	if l.taught = p.taught; t.Finished < Peers {
		clear(l.shares[:])
	}
	t.lesson = l
	p.count(t.first, l, 1)
}

func (p *prior) count(j Job, l lesson, times float64) {
	y, yy := l.median/l.weight, l.square/l.weight
	for which := range p.lines {
		if x, has := j.clue(which); has {
			p.lines[which].add(line{1, x, y, x * x, x * y, yy}, times)
		}
	}
	for k, share := range l.shares {
		p.shares[k] += times * share / l.weight
	}
}
