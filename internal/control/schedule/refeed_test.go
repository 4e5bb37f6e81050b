package schedule

import "testing"

func TestJobsForPilotsThatHaveLeftHideNoSmallerOnes(t *testing.T) {
	g := newRig(t, Config{Window: 16})
	needing := func(memory int64) Job { return Job{Needs: Needs{Resources: Resources{Memory: memory}}} }
	large := g.join(Machine{Resources: Resources{Cores: 1, Memory: gib + 2000}, Region: "a"})
	for i := range int64(300) {
		g.submit(Task{User: "u"}, needing(2*gib+i))
	}
	g.submit(Task{User: "u"}, many(2000, needing(gib+1001))...)
	g.match()
	g.RemovePilot(large)
	g.join(Machine{Resources: Resources{Cores: 1, Memory: gib + 1000}, Region: "a"})
	g.submit(Task{User: "u"}, many(2000, needing(gib+1002))...)
	g.submit(Task{User: "u"}, many(2000, needing(gib+1000))...)
	g.Advance(9 * lease)
	bound := g.match()
	g.Advance(10 * lease)
	bound = append(bound, g.match()...)
	if len(bound) != 1 || bound[0].Memory != gib+1000 {
		t.Fatalf("the new pilot got %v", bound)
	}
}
