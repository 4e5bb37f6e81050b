package state

import "slices"

// A Span is some consecutive jobs of a task.
type Span struct {
	Task     *Task
	From, To uint32
}

// A Lot is the waiting jobs of one task in one feed.
type Lot struct {
	part
	lotKey
	inside  []*Job
	spans   []Span // of those outside the window, in the order of their arrival
	outside int
	each    float64 // the core-seconds that one is expected to take; 0 is unknown
	least   demand  // of those that are parked
	inTask  int
	started bool // one of its jobs has
	lively  bool // it is among its feed's
}

type lotKey struct {
	task *Task
	feed *feed
}

// taskLots is a task's lots, and what they go by.
type taskLots struct {
	lots     []*Lot
	whole    float32 // the length of one of its jobs
	urgent   bool
	rereadAt float64 // when its parked jobs may be read again
}

// unread is the work of jobs outside the window: core-seconds, and jobs of whose tasks none has been seen.
type unread struct{ seconds, jobs float64 }

func (u *unread) add(sign float64, o unread) {
	u.seconds, u.jobs = u.seconds+sign*o.seconds, u.jobs+sign*o.jobs
}

func (u unread) total(typical float64) float64 { return max(u.seconds, 0) + u.jobs*typical }

func (l *Lot) work() unread {
	if l.each == 0 {
		return unread{jobs: float64(l.outside)}
	}
	return unread{seconds: float64(l.outside) * l.each}
}

// lot returns t's in f, and makes it if it is new.
func (s *Grid) lot(t *Task, f *feed) *Lot {
	key := lotKey{t, f}
	l := s.lots[key]
	if l == nil {
		l = &Lot{part: s.newPart(&f.part), lotKey: key, inTask: len(t.lots)}
		l.lot, l.small, s.lots[key], t.lots = l, t.Small(), l, append(t.lots, l)
		l.width = f.Class.Slot.Cores
		s.follow(l)
	}
	return l
}

// urgentBoost is how many times as much of its feed's part a task may have, if it is in turn or its jobs must soon start.
const urgentBoost = 16

// Rewindow takes word that t's jobs in the window have changed. They stand for those outside.
func (s *Grid) Rewindow(t *Task) {
	if len(t.Waiting) == 0 {
		return
	}
	j := t.Waiting[0]
	if urgent := !t.Small() && (s.InTurn(t) || s.Pressure(j) > s.Weights.Critical/2); urgent != t.urgent || j.Whole != t.whole {
		t.urgent, t.whole = urgent, j.Whole
		for _, l := range t.lots {
			s.follow(l)
			s.reorder(&l.part)
			s.requeue(l.feed)
		}
	}
}

// follow brings what l has from its task up to date.
func (s *Grid) follow(l *Lot) {
	l.feed.work.add(-1, l.work())
	l.each, l.boost = float64(l.task.whole)*float64(l.feed.Class.Slot.Cores), 1
	if l.feed.work.add(1, l.work()); l.task.urgent {
		l.boost = urgentBoost
	}
}

// takeIn counts j toward l and all above it.
func (s *Grid) takeIn(l *Lot, j *Job) {
	j.lot, j.inLot, l.inside = l, int32(len(l.inside)), append(l.inside, j)
	for p := &l.part; p != nil; p = p.parent {
		p.load, p.jobs = p.load+j.Weight(), p.jobs+1
	}
	s.settleLot(l)
}

// letGo undoes takeIn.
func (s *Grid) letGo(j *Job) {
	l, n := j.lot, len(j.lot.inside)-1
	l.inside[j.inLot], l.inside[n].inLot = l.inside[n], j.inLot
	l.inside, j.lot = slices.Delete(l.inside, n, n+1), nil
	for p := &l.part; p != nil; p = p.parent {
		p.load, p.jobs = p.load-j.Weight(), p.jobs-1
	}
	s.settleLot(l)
}

// cheapest returns one of l's newer jobs in the window, if possible one for which nothing has been fetched or reserved.
func (l *Lot) cheapest() *Job {
	const few = 16
	newer := l.inside[max(len(l.inside)-few, 0):]
	if at := slices.IndexFunc(newer, func(j *Job) bool { return j.Home == nil && j.Due == nil && j.Reserved == nil }); at >= 0 {
		return newer[at]
	}
	return newer[len(newer)-1]
}

// Postpone leaves jobs outside the window until f's turn comes.
func (s *Grid) Postpone(f *feed, sp Span) {
	l := s.lot(sp.Task, f)
	if len(l.inside)+len(l.spans) == 0 {
		l.enliven()
	}
	switch last := len(l.spans) - 1; {
	case last >= 0 && l.spans[last].To == sp.From:
		l.spans[last].To = sp.To
	case last >= 0 && l.spans[last].From == sp.To:
		l.spans[last].From = sp.From
	default:
		l.spans = append(l.spans, sp)
	}
	s.resize(l, int(sp.To-sp.From))
}

// Unread puts the end of a claim's span back, to be read next.
func (s *Grid) Unread(f *feed, sp Span) {
	l := s.lot(sp.Task, f)
	if len(l.spans) > 0 && l.spans[0].From == sp.To {
		l.spans[0].From = sp.From
	} else {
		l.spans = slices.Insert(l.spans, 0, sp)
	}
	s.resize(l, int(sp.To-sp.From))
}

// Scan takes word that a read of t found nothing for f: those jobs had ended, fitted no pilot or were of other feeds. Such a lot gains
// nothing by being read, and would stay first in line until its end. So it leaves the line, and takes turns with its like.
func (s *Grid) Scan(t *Task, f *feed) {
	if l := s.lots[lotKey{t, f}]; l != nil && len(l.spans) > 0 {
		l.shut, s.scans = true, append(s.scans, l)
		s.settleLot(l)
	}
}

// take removes up to n jobs from the front of l, which must have some.
func (s *Grid) take(l *Lot, n uint32) Span {
	first := &l.spans[0]
	taken := Span{l.task, first.From, first.From + min(n, first.To-first.From)}
	if first.From = taken.To; first.From == first.To {
		l.spans = l.spans[1:]
	}
	s.resize(l, -int(taken.To-taken.From))
	return taken
}

// DropSpans forgets the jobs of t that are outside the window. None is in it.
func (s *Grid) DropSpans(t *Task) {
	for _, l := range slices.Backward(t.lots) {
		l.spans = nil
		s.resize(l, -l.outside)
	}
}

// LacksMachines reports whether some of t's jobs outside the window are of a class that no machine has.
func (t *Task) LacksMachines() bool {
	return slices.ContainsFunc(t.lots, func(l *Lot) bool { return l.outside > 0 && len(l.feed.Class.Shapes) == 0 })
}

// resize counts so many more jobs in l's spans.
func (s *Grid) resize(l *Lot, more int) {
	f := l.feed
	f.work.add(-1, l.work())
	l.outside, f.outside = l.outside+more, f.outside+more
	f.work.add(1, l.work())
	if f.parked {
		l.task.Parked += more
	} else {
		l.task.Outside += more
	}
	s.settleLot(l)
	s.requeue(f)
}

// settleLot takes word that l has changed, and forgets it if it has no jobs left.
func (s *Grid) settleLot(l *Lot) {
	if s.reorder(&l.part); len(l.inside)+len(l.spans) > 0 || s.lots[l.lotKey] != l {
		return
	}
	t, n := l.task, len(l.task.lots)-1
	t.lots[l.inTask], t.lots[n].inTask = t.lots[n], l.inTask
	t.lots = slices.Delete(t.lots, n, n+1)
	delete(s.lots, l.lotKey)
}
