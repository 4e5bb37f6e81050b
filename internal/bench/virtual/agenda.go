package virtual

import "container/heap"

type event struct {
	at     float64
	serial int
	do     func()
}

// An agenda has the events to come. Only those of the present step are kept in order, since a heap of millions would miss the processor's caches at every level.
type agenda struct {
	step   float64
	near   events
	upTo   int64             // the last step whose events are in that
	later  map[int64][]event // by step
	serial int
}

func (a *agenda) stepOf(t float64) int64 { return int64(min(t/a.step, 1<<62)) }

func (a *agenda) add(t float64, do func()) {
	a.serial++
	if e, step := (event{t, a.serial, do}), a.stepOf(t); step > a.upTo {
		a.later[step] = append(a.later[step], e)
	} else {
		a.near = append(a.near, e)
		heap.Fix(&a.near, len(a.near)-1)
	}
}

// run does all that is due, in the order of time and then of arrival.
func (a *agenda) run(now float64) {
	for a.upTo < a.stepOf(now) {
		a.upTo++
		a.near = append(a.near, a.later[a.upTo]...)
		delete(a.later, a.upTo)
		heap.Init(&a.near)
	}
	for len(a.near) > 0 && a.near[0].at <= now {
		do := a.near[0].do
		heap.Pop(&a.near)
		do()
	}
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	(*e)[len(*e)-1], *e = event{}, (*e)[:len(*e)-1]
	return nil
}
