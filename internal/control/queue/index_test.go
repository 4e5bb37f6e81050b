package queue

import (
	"errors"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func (m *member) submitAfter(user string, jobs uint32, awaits ...uint64) uint64 {
	info := newInfo(user, jobs)
	info.Awaits = awaits
	return m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
}

func (m *member) cancel(task uint64, jobs ...uint32) {
	m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_CANCEL, Task: task, Jobs: jobs, By: "ada"}}}).Err)
}

func TestJobsThatAwaitOthersLeaveRoomToStart(t *testing.T) {
	m := newMember(t)
	first := m.submitAfter("ada", 1)
	started, cancelled := m.submitAfter("ada", 2, first), m.submitAfter("ada", 4, first)
	trimmed := m.submitAfter("ada", 8, first, started)
	m.submitAfter("bob", 16, first)
	m.check(m.do(&Command{Kind: &Command_Start{&Start{Task: started, Seal: &Seal{}}}}).Err)
	m.cancel(cancelled)
	m.cancel(trimmed, 3)
	for range 2 {
		all, perUser, err := m.q.RoomToStart("ada", 1, &api.Settings{MaxQueued: 5, MaxQueuedPerUser: 4})
		if all != 5+7+16 || perUser != 4+7 || err != nil {
			t.Errorf("the limits are %d and %d: %v", all, perUser, err)
		}
		m.restart()
	}
}

func TestOneUserCannotTakeAllTheOpenTasks(t *testing.T) {
	m := newMember(t)
	m.q.user("ada").tasks = MaxOpenTasksPerUser - 1
	last := m.submitAfter("ada", 1)
	refused := func(user string) bool {
		_, _, err := m.q.Room(user, 1, nil)
		return errors.Is(err, record.ErrFull)
	}
	if !refused("ada") || refused("bob") {
		t.Errorf("ada is refused: %v, and bob: %v", refused("ada"), refused("bob"))
	}
	if m.cancel(last); refused("ada") {
		t.Error("a task that has ended still counts")
	}
}

func TestAHoldIsSeenAtOnceNearItAndAfterASweepDownALongChain(t *testing.T) {
	m := newMember(t)
	head := m.submitAfter("ada", 1)
	tail := head
	for range 3 * chainReach {
		tail = m.submitAfter("ada", 1, tail)
	}
	var news News
	m.q.Listen(func(n News) { news = n })
	m.cancel(head)
	woken := slices.DeleteFunc(news.Settled, func(task uint64) bool { return task == 0 })
	if len(woken) != 1+chainReach || !slices.Contains(woken, head+1) || !slices.Equal(news.Starts, []uint64{head + 1}) {
		t.Errorf("%d tasks were woken, and %v may start", len(woken), news.Starts)
	}
	state := func(task uint64) string {
		p, err := ReadProgress(m.db, task)
		m.check(err)
		status, err := Status(m.db, task, p)
		m.check(err)
		return status.GetState()
	}
	if near, far := state(head+chainReach), state(tail); near != Held || far != Queued {
		t.Errorf("at once, a near task is %s and the last %s", near, far)
	}
	due, err := DueHolds(m.db, m.q.Awaiting(), 0)
	m.check(err)
	for some := range slices.Chunk(due, chainReach) {
		m.do(&Command{Kind: &Command_Sweep{&Sweep{ElapsedMs: 1, TimesHolds: true, NamesHolds: true, DueHolds: some}}})
	}
	if got := state(tail); got != Held {
		t.Errorf("after a sweep the last is %s", got)
	}
}
