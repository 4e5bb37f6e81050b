package dispatch

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/schedule/ahead"
)

// foresight tells the scheduler what the log says of the data that jobs will want: what ended tasks have read, and which
// datasets are new or have been asked for. It reads outside the loop, and hands over a slice at a time.
type foresight struct {
	*generation
	sched  *ahead.Planner // only for the loop to call
	nudged chan struct{}
	told   map[event]bool // of those that are recent enough to count
}

// An event is the end of a task, the adding of a dataset, or a request to warm one.
type event struct {
	task    uint64
	dataset string
	asked   bool
	atMs    int64
}

const (
	looksPerHalfLife = 100
	// recalledHalfLives is how far back a new leader reads.
	recalledHalfLives = 4
	filesPerSlice     = 4096
)

// Foresee implements datasets.Live.
func (s *Service) Foresee() {
	if r := s.current.Load(); r != nil {
		select {
		case r.foresight.nudged <- struct{}{}:
		default:
		}
	}
}

// run looks at the log from time to time. It leaves a new leader a lease for its jobs first.
func (f *foresight) run() {
	for wait := f.Node.Directory().Lease(); ; wait = max(f.halfLife()/looksPerHalfLife, time.Second) {
		select {
		case <-f.ctx.Done():
			return
		case <-f.nudged:
		case <-time.After(wait):
		}
		if err := f.look(); err != nil {
			f.post(func() { f.check(err) })
		}
	}
}

// inLoop has the loop call fn, and waits for that.
func (f *foresight) inLoop(fn func()) error {
	done := make(chan struct{})
	f.post(func() {
		defer close(done)
		fn()
	})
	select {
	case <-done:
		return nil
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
}

// awaitCaches waits until the scheduler is ready to be told.
func (f *foresight) awaitCaches() error {
	for ; ; time.Sleep(time.Second) {
		var ready bool
		if err := f.inLoop(func() { ready = f.sched.Ready() }); err != nil || ready {
			return err
		}
	}
}

func (f *foresight) halfLife() time.Duration {
	return api.Duration(f.Node.Directory().GetLayout().GetSettings().GetHalfLifeS())
}

func (f *foresight) age(e event) float64 { return f.Log.Now().Sub(time.UnixMilli(e.atMs)).Seconds() }

func (f *foresight) look() error {
	if err := f.awaitCaches(); err != nil {
		return err
	}
	var events []event
	since := f.Log.Now().UnixMilli() - recalledHalfLives*f.halfLife().Milliseconds()
	if err := f.Log.View(func(db pebble.Reader) (err error) {
		events, err = recentEvents(db, since)
		return err
	}); err != nil {
		return err
	}
	told := make(map[event]bool, len(events))
	for _, e := range events {
		if told[e] = true; !f.told[e] {
			if err := f.tell(e); err != nil && !queue.OutOfReach(err) {
				return err
			}
		}
	}
	f.told = told
	return nil
}

// recentEvents leaves out datasets made of outputs unless they are asked for, since outputs stay in their regions until they are.
func recentEvents(db pebble.Reader, sinceMs int64) (events []event, err error) {
	err = catalog.List(db, func(h *catalog.Header) {
		if at := h.GetWarmAskedMs(); at > max(sinceMs, 0) {
			events = append(events, event{dataset: h.Ref(), asked: true, atMs: at})
		}
		if at := h.GetDataset().GetAddedMs(); at > sinceMs && h.GetSeal().GetSourceTask() == 0 {
			events = append(events, event{dataset: h.Ref(), atMs: at})
		}
	})
	err = errors.Join(err, queue.List(db, "", 0, func(id uint64, p *queue.Progress) (bool, error) {
		if p.GetEndedMs() > 0 && p.GetCommitted() > 0 && p.GetRetryOf() == 0 {
			events = append(events, event{task: id, atMs: p.GetEndedMs()})
		}
		return p.GetSubmittedMs() > sinceMs, nil
	}))
	return events, err
}

// tell gives the scheduler all the files of an event.
func (f *foresight) tell(e event) error {
	for s := (slice{more: true}); s.more; {
		if err := f.Log.View(func(db pebble.Reader) error { return s.read(db, e) }); err != nil {
			return err
		}
		if len(s.files) == 0 {
			continue
		}
		age := f.age(e)
		if err := f.inLoop(func() {
			switch {
			case e.dataset == "":
				f.sched.Used(e.task, s.files, age)
			case e.asked:
				f.sched.Asked(s.files, s.bytes, age)
			default:
				f.sched.Added(s.files, s.bytes, age)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// A slice is some of the files of an event.
type slice struct {
	files []schedule.Input
	bytes int64  // of the whole dataset
	next  uint64 // file of the dataset, or job of the task
	more  bool
}

// read replaces s with the next slice.
func (s *slice) read(db pebble.Reader, e event) error {
	s.files, s.more = s.files[:0], false
	if e.dataset != "" {
		h, err := catalog.Find(db, e.dataset)
		if err != nil {
			return err
		}
		s.bytes = h.GetDataset().GetBytes()
		return h.Members(db, s.next, func(m catalog.Member) (bool, error) {
			s.files, s.next = append(s.files, schedule.Input{File: m.File, Size: m.Size}), s.next+1
			s.more = len(s.files) == filesPerSlice
			return !s.more, nil
		})
	}
	v, err := queue.Read(db, e.task)
	if err != nil || len(v.Info.GetSources()) > 0 || v.Info.GetSpec().GetCount() > 0 {
		return err
	}
	for end := min(s.next+filesPerSlice, uint64(v.Info.GetSpan())); s.next < end && len(s.files) < filesPerSlice; s.next++ {
		plan, err := v.Plan(uint32(s.next))
		if err != nil {
			return err
		}
		s.files = append(s.files, inputs(plan.GetFiles(), plan.GetSizes())...)
		s.files = append(s.files, inputs(plan.GetFriends(), plan.GetFriendSizes())...)
	}
	s.more = s.next < uint64(v.Info.GetSpan())
	return nil
}
