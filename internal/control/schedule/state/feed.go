package state

import (
	"math/bits"

	"example.org/tess/internal/control/schedule/spec"
)

// A feed is one user's jobs of one class and priority. Those outside the window cost only their spans.
type feed struct {
	part
	feedKey
	work     unread // of its lots
	counted  unread // in Grid.outside
	runnable bool   // it is counted in Grid.runnable
	windowed int    // all its jobs there, also those that its part leaves out
	outside  int
	lively   []*Lot // the newest last
	placed   int    // of those in the window, the ones that have a home
	running  int
}

type feedKey struct {
	Class    *Class
	priority int
	parked   bool // it has the jobs that lack a pilot for their disk, time or user
}

// Each class costs time at every match. Past exactFeeds of one user's, classes go by the first
// coarseBits of their memory. A job still takes, and is checked for, all that it asks.
const (
	exactFeeds = 256
	coarseBits = 5
)

// Feed returns the feed for those of t's jobs that have some needs, and makes it if it is new.
func (s *Grid) Feed(t *Task, n spec.Needs) *feed {
	u := t.Owner
	if len(u.feeds) >= exactFeeds && u.feeds[feedKey{s.classes[keyOf(n)], t.Priority, false}] == nil {
		n.Memory = s.coarse(n.Memory)
	}
	return s.feed(u, feedKey{s.class(n), t.Priority, false})
}

func (s *Grid) feed(u *User, key feedKey) *feed {
	f := u.feeds[key]
	if f == nil {
		f = &feed{part: s.newPart(&u.window), feedKey: key}
		f.margin = SmallTask * LightJob
		u.feeds[key], key.Class.feeds = f, append(key.Class.feeds, f)
		s.requeue(f)
	}
	return f
}

// coarse rounds memory down, but never to what a pilot with too little for it has: jobs that fit nothing would fill the window.
func (s *Grid) coarse(memory int64) int64 {
	spare := max(bits.Len64(uint64(memory))-coarseBits, 0)
	rounded := memory >> spare << spare
	for _, r := range s.Regions {
		for _, sh := range r.shapes {
			if sh.Slot.Memory < memory {
				rounded = max(rounded, sh.Slot.Memory+1)
			}
		}
	}
	return rounded
}

// Refeed moves a job in the window out of a feed that it has shared, if a pilot has come since that fits the feed and not the job.
// It would take the feed's reserve from those that do fit.
func (s *Grid) Refeed(j *Job) {
	c := j.Feed.Class
	if j.Need.Memory <= c.Slot.Memory || !c.AnyShape(nil, func(sh *Shape) bool { return sh.Slot.Memory < j.Need.Memory }) {
		return
	}
	home := j.Home
	j.SetHome(nil)
	defer j.SetHome(home)
	s.CountInFeed(j, -1)
	j.Feed = s.Feed(j.Task, spec.Needs{Resources: j.Need.Resources, Tags: c.Tags})
	s.CountInFeed(j, 1)
}

// CountInFeed counts a job that enters the window, or with a sign of -1 leaves it.
func (s *Grid) CountInFeed(j *Job, sign int) {
	j.Feed.windowed += sign
	if sign > 0 && j.MayGoBack() {
		s.takeIn(s.lot(j.Task, j.Feed), j)
	} else if j.lot != nil {
		s.letGo(j)
	}
	s.requeue(j.Feed)
}

// requeue has f read only while its jobs fit some pilot.
func (s *Grid) requeue(f *feed) {
	fits := len(f.Class.Shapes) > 0
	s.outside.add(-1, f.counted)
	f.counted, f.shut = unread{}, f.parked || !fits
	if !f.shut && f.outside > 0 {
		f.counted = f.work
	}
	s.outside.add(1, f.counted)
	if runnable := fits && f.windowed+f.outside > 0; runnable && !f.runnable {
		s.runnable, f.runnable = s.runnable+1, true
	} else if !runnable && f.runnable {
		s.runnable, f.runnable = s.runnable-1, false
	}
	if s.reorder(&f.part); !s.HasUnread() {
		s.outside = unread{}
	}
}

// Runnable reports whether any waiting job is of a class that fits a pilot.
func (s *Grid) Runnable() bool { return s.runnable > 0 }
