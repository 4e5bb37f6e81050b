package dispatch

import (
	"math/rand/v2"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

// An answer is a response whose bindings have yet to be read, which happens outside the loop.
type answer struct {
	to       *pilot
	response *api.SyncResponse
	bind     []schedule.AttemptID
	keep     []schedule.AttemptID // those whose streamed blocks the pilot should keep
	giveWay  map[schedule.AttemptID]float64
	life     float64                               // of its pilot's machine, as in api.Binding
	staged   map[schedule.AttemptID]*api.Selection // for those that are asked for a lesson
	session  *api.Claims                           // of its pilot
}

func (a *answer) askToGiveWay(at *attempt, sched fleetScheduler) {
	if !at.task.Preview {
		return
	}
	if a.giveWay == nil {
		a.giveWay = map[schedule.AttemptID]float64{}
	}
	a.giveWay[at.id] = sched.GiveWay(at.id)
}

const (
	maxAnswers = 500
	// maxLines bounds what a relay can have the leader remember.
	maxLines = 64
)

// An outbox holds the answers that wait for one relay's pulls. A pilot's newer answer says all that its older one did, and takes
// its place. So however slow the link is, each pilot has one at most, and gets its turn.
type outbox struct {
	newest map[*pilot]*answer
	order  []*pilot         // some may no longer have one
	pulls  []*pull          // that wait, oldest first
	last   map[uint32]*pull // by line
}

// A pull is one call for answers.
type pull struct {
	line    uint32
	answers chan []*answer // gets one value
	sent    []*answer
	serial  uint64 // is set before answers are sent
}

func (o *outbox) add(a *answer) {
	if o.newest == nil {
		o.newest = map[*pilot]*answer{}
	}
	if o.newest[a.to] == nil {
		o.order = append(o.order, a.to)
	}
	o.newest[a.to] = a
}

// begin takes a pull, and returns the answers of the last on its line if the relay has not got those.
// A relay of release 0.8 has no lines, and pushes all its requests again instead.
func (o *outbox) begin(call *pull, got uint64) (lost []*answer) {
	if o.pulls = append(o.pulls, call); call.line == 0 || call.line > maxLines {
		return nil
	}
	if last := o.last[call.line]; last != nil {
		if o.release(last); last.serial != got {
			lost = last.sent
		}
	} else if o.last == nil {
		o.last = map[uint32]*pull{}
	}
	o.last[call.line] = call
	return lost
}

// release ends a pull with no answers, if it still waits.
func (o *outbox) release(call *pull) {
	if i := slices.Index(o.pulls, call); i >= 0 {
		o.pulls = slices.Delete(o.pulls, i, i+1)
		call.answers <- nil
	}
}

// putBack takes back a pull's answers from the nth on, for which it had no room.
func (o *outbox) putBack(call *pull, n int) {
	var front []*pilot
	for _, a := range call.sent[n:] {
		if o.newest[a.to] == nil {
			front, o.newest[a.to] = append(front, a.to), a
		}
	}
	o.order, call.sent = append(front, o.order...), call.sent[:n]
}

// deliver gives answers to the pulls that wait. A pilot that has turned to another relay than rel is answered there.
func (o *outbox) deliver(rel *relay) {
	for len(o.order) > 0 && len(o.pulls) > 0 {
		call, n := o.pulls[0], min(len(o.order), maxAnswers)
		for _, p := range o.order[:n] {
			if a := o.newest[p]; a != nil && p.relay == rel {
				call.sent = append(call.sent, a)
			}
			delete(o.newest, p)
		}
		if o.pulls, o.order = o.pulls[1:], o.order[n:]; len(o.order) == 0 {
			o.order = nil
		}
		call.serial = rand.Uint64() | 1
		call.answers <- call.sent
	}
}
