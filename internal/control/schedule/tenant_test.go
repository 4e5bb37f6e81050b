package schedule

import "testing"

func TestSlotsStayWithTheirUsersOnlyWhileThatIsAboutFair(t *testing.T) {
	const slots, users, rounds = 8, 12, 3000
	g := newRig(t, Config{})
	for range slots {
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	}
	for u := range users {
		g.submit(Task{User: string(rune('a' + u))}, many(rounds, Job{})...)
	}
	ran, stayed := map[uint64]int{}, 0
	g.match()
	for i := range rounds {
		g.Advance(float64(i) / slots)
		ended := g.finish(1)
		if ran[ended.ID.Task]++; g.match()[0].ID.Task == ended.ID.Task {
			stayed++
		}
	}
	if stayed < rounds/2 {
		t.Errorf("%d of %d slots stayed with their user", stayed, rounds)
	}
	for task, jobs := range ran {
		if len(ran) != users || jobs < rounds/users*9/10 {
			t.Errorf("task %d ran %d jobs, among %v", task, jobs, ran)
		}
	}
}
