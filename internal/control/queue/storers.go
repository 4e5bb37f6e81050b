package queue

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/ration"
)

// Storer says what a user stores, and what their jobs are likely to add.
func (q *Queue) Storer(user string) ration.User {
	q.mu.Lock()
	defer q.mu.Unlock()
	if who := q.spenders[spenderID{ByUser, user}]; who != nil {
		return who.storer()
	}
	return ration.User{Name: user}
}

// StoredBytes is what all users store.
func (q *Queue) StoredBytes() (total int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, who := range q.spenders {
		if who.by == ByUser {
			total += who.account.GetStoredBytes()
		}
	}
	return total
}

// Storers returns the users who store anything, or have jobs that have not ended, in no order.
// Finding their largest outputs takes a look at every open task, so that is done only if the room holds somebody back.
func (q *Queue) Storers(room ration.Room) (users []ration.User) {
	q.mu.Lock()
	defer q.mu.Unlock()
	largest := sync.OnceValue(q.largestOutputs)
	for _, who := range q.spenders {
		if who.unended > 0 || who.by == ByUser && who.account.GetStoredBytes() > 0 {
			u := who.storer()
			if room.Holds(u) {
				u.Largest = largest()[who]
			}
			users = append(users, u)
		}
	}
	return users
}

func (who *spender) storer() ration.User {
	return ration.User{Name: who.account.GetName(), Stored: who.account.GetStoredBytes(), PerJob: who.output, Unended: who.unended}
}

// noteOutput keeps a running mean, which starts from the first.
func (who *spender) noteOutput(bytes int64) {
	const weight = 8
	if who.output == 0 {
		who.output = bytes
	}
	who.output += (bytes - who.output) / weight
}

func (p *Progress) meanOutput() int64 { return p.GetStoredBytes() / int64(max(p.GetCommitted(), 1)) }

// largestOutputs returns each user's ration.User.Largest.
func (q *Queue) largestOutputs() map[*spender]int64 {
	largest := map[*spender]int64{}
	for _, t := range q.open {
		if p := t.progress; p.GetWaiting()+p.GetRunning() > 0 && p.GetCommitted() > 0 {
			largest[t.owner] = max(largest[t.owner], p.meanOutput())
		}
	}
	return largest
}

// recallOutputs takes the size of each user's outputs from their newest tasks and their open ones, or a restart would lift their ration.
func (q *Queue) recallOutputs(r pebble.Reader) error {
	const enough = 64 // outputs; older ones weigh nothing
	largest := q.largestOutputs()
	for _, who := range q.spenders {
		if who.by != ByUser || who.account.GetStoredBytes() == 0 {
			continue
		}
		var sizes []int64
		tries := 100
		err := List(r, who.account.GetName(), 0, func(_ uint64, p *Progress) (bool, error) {
			if tries--; p.meanOutput() > 0 {
				sizes = append(sizes, slices.Repeat([]int64{p.meanOutput()}, int(min(p.GetCommitted(), enough)))...)
			}
			return len(sizes) < enough && tries > 0, nil
		})
		if err != nil {
			return err
		}
		for _, size := range slices.Backward(sizes) {
			who.noteOutput(size)
		}
		who.output = max(who.output, largest[who])
	}
	return nil
}
