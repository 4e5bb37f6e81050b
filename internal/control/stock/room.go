package stock

import (
	"cmp"
	"slices"

	"example.org/tess/api"
)

// A room counts the bytes of tickets. Once it is full it is shared evenly among users, and each user's part among that user's tasks.
type room struct {
	most, used int
	byUser     map[string]int
	byTask     map[holder]int
}

type holder struct {
	user string
	task uint64
}

func holderOf(t *api.Ticket) holder { return holder{t.GetUser(), t.GetId().GetTask()} }

// margin is by how much shares may differ. It is past one call's tickets, so that two holders never take turns to displace each other.
func (r *room) margin() int { return r.most / 128 }

// count adds a ticket, which may be nil, or with -1 takes it away.
func (r *room) count(t *api.Ticket, sign int) {
	h, bytes := holderOf(t), sign*len(t.GetBinding())
	r.used += bytes
	if r.byUser[h.user] += bytes; r.byUser[h.user] == 0 {
		delete(r.byUser, h.user)
	}
	if r.byTask[h] += bytes; r.byTask[h] == 0 {
		delete(r.byTask, h)
	}
}

// largest returns the largest task of the user who has most, if the room is full.
func (r *room) largest() (most holder) {
	if r.used < r.most {
		return most
	}
	for h, bytes := range r.byTask {
		if cmp.Or(cmp.Compare(r.byUser[h.user], r.byUser[most.user]), cmp.Compare(bytes, r.byTask[most]), cmp.Compare(h.task, most.task)) > 0 {
			most = h
		}
	}
	return most
}

// wants reports whether more of a task's tickets are to be fetched.
func (r *room) wants(h, largest holder) bool {
	if h.user == largest.user && r.used >= r.most {
		return r.byTask[h]+r.margin() < r.byTask[largest]
	}
	return r.used < r.most || r.byUser[h.user]+r.margin() < r.byUser[largest.user]
}

// makeRoom drops the largest holder's tickets, those that the leader would bind first. It leaves the room just full, or they would be fetched again.
func (l *Ledger) makeRoom() {
	for l.room.used > l.room.most+l.room.margin() {
		largest := l.room.largest()
		var jobs []jobID
		for job := range l.tickets {
			if job.task == largest.task {
				jobs = append(jobs, job)
			}
		}
		slices.SortFunc(jobs, jobID.compare)
		for _, job := range jobs {
			if l.room.used-len(l.tickets[job].GetBinding()) < l.room.most {
				return
			}
			l.Drop(l.tickets[job].GetId())
		}
	}
}
