// Package ration shares out the last of the stores' room, so that no user can fill it for the others.
//
// A user may store up to Multiple times what is still free. So one user alone stops at 95% of the stores, after their alarm at 90%. The largest
// are held first as room runs out, and whoever stores little goes on. It needs no setting, and no ranking of the users.
package ration

import (
	"fmt"
	"math"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// Multiple is how many times the free room one user may store.
const Multiple = api.RoomMultiple

// smallUpload is always let in, so that a user who is held can still send a script.
const smallUpload = 1 << 20

// Room is how many bytes of new objects the stores can take.
type Room int64

// A Gauge corrects the stores' reports for their age, in which a fast task could fill all that is left.
type Gauge struct{ totals []total }

type total struct {
	at    float64
	bytes int64
}

// Room takes off a reported room what all users together have stored in the last lag seconds.
func (g *Gauge) Room(now, lag float64, reported, stored int64) Room {
	g.totals = append(g.totals, total{now, stored})
	for len(g.totals) > 1 && g.totals[1].at <= now-lag {
		g.totals = g.totals[1:]
	}
	return Room(max(0, reported-max(0, stored-g.totals[0].bytes)))
}

// A User is what decides one user's ration.
type User struct {
	Name    string
	Stored  int64
	PerJob  int64  // the size of their recent outputs; 0 if that is not known
	Largest int64  // of the mean outputs of their tasks that have jobs to run; 0 if those have no output yet
	Unended uint64 // jobs
}

// left is how much more a user may store. Each byte adds to theirs and takes from the room.
func (r Room) left(stored int64) int64 {
	return int64((Multiple*float64(r) - float64(stored)) / (Multiple + 1))
}

// Holds reports whether the stores might refuse a user's next output. Only then does User.Largest matter.
func (r Room) Holds(u User) bool { return r.left(u.Stored) < max(u.PerJob, 1) && u.Stored > 0 }

// Share returns, for each user whose jobs may not all fit, how many more may commit, those that are running included.
// Such users draw on one room, so each gets only a part of what is left to them until the next look.
func (r Room) Share(users []User) map[string]int {
	jobs := map[string]int{}
	var growing []User
	for _, u := range users {
		if left := r.left(u.Stored); r.Holds(u) {
			jobs[u.Name] = 0
			if left >= max(u.Largest, smallUpload) { // another task's outputs may be smaller, and only a job of it can tell
				jobs[u.Name] = 1
			}
		} else if u.PerJob > 0 && u.Unended == 0 { // they may submit before the next look
			jobs[u.Name] = int(min(left/u.PerJob, math.MaxInt32))
		} else if u.PerJob > 0 && uint64(left/u.PerJob) < u.Unended {
			growing = append(growing, u)
		}
	}
	for _, u := range growing {
		jobs[u.Name] = int(max(1, r.left(u.Stored)/u.PerJob/int64(len(growing))))
	}
	return jobs
}

// Takes reports whether a user may upload so many bytes.
func (r Room) Takes(stored, bytes int64) bool { return bytes <= smallUpload || bytes <= r.left(stored) }

// Explain says, in a user's words, what holds them back.
func (r Room) Explain(stored int64) string {
	return fmt.Sprintf("the stores have room for %s more, and the last of it is kept for users who store less than your %s: free some with `tess rm`, or ask an admin to add a store",
		units.Size(r).Human(), units.Size(stored).Human())
}
