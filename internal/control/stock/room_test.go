package stock

import (
	"testing"

	"example.org/tess/api"
)

// Bug 7409.
func TestLargeTicketsLeaveRoomForOthers(t *testing.T) {
	const most = 1 << 20
	l, listed := Open(nil), &api.Stock{}
	l.room.most = most
	sizes := map[uint64]int{}
	// restock queues a task, and then does as a relay does until nothing more is fetched.
	restock := func(user string, task uint64, jobs uint32, size int) {
		for job := range jobs {
			listed.Add(task, job)
		}
		listed.Tasks[len(listed.Tasks)-1].User, sizes[task] = user, size
		users := map[uint64]string{}
		for _, some := range listed.GetTasks() {
			users[some.GetTask()] = some.GetUser()
		}
		for lists := 0; len(l.Listed(listed).GetTasks()) > 0; lists++ {
			if lists == 5 {
				t.Fatalf("tickets are fetched for ever; the tasks have %v", l.room.byTask)
			}
		fetching:
			for _, some := range l.Listed(listed).GetTasks() {
				for _, job := range some.GetJobs() {
					id := &api.AttemptID{Task: some.GetTask(), Job: job}
					if !l.Add([]*api.Ticket{{Id: id, User: users[id.Task], Binding: make([]byte, sizes[id.Task])}}) {
						break fetching
					}
				}
			}
		}
	}
	restock("ann", 1, 2000, 1000)
	restock("bob", 2, 20, 100)
	restock("ann", 3, 20, 100)
	restock("eve", 4, 2000, 1000)
	held := l.room.byTask
	if held[holder{"bob", 2}] != 2000 || held[holder{"ann", 3}] != 2000 {
		t.Errorf("the small tasks lack tickets: %v", held)
	}
	if min(held[holder{"ann", 1}], held[holder{"eve", 4}]) < most*45/100 || l.room.used > most*101/100 {
		t.Errorf("the tasks have %v of %d", held, most)
	}
}
