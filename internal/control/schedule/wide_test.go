package schedule

import "testing"

func TestWideJobsArePlacedAFewAtATimeHoweverManyFilesArrive(t *testing.T) {
	const inputs, jobs = 5000, 60
	g := newRig(t, Config{})
	var files []uint64
	for f := range uint64(inputs) {
		files = append(files, f)
	}
	job := inSteps(1, files...)
	for i := range job.Inputs {
		job.Inputs[i].Size = 1000
	}
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, reading())
	busy := g.match()[0]
	task := g.submit(Task{User: "u"}, many(jobs, job)...)
	g.match()
	posted := func() (n int) {
		for _, j := range g.tasks[task].Waiting {
			if j.Spots[0].Lane != nil {
				n++
			}
		}
		return n
	}
	g.hold("a", files[:50]...)
	if g.Match(); posted() > inputsPerMatch/inputs {
		t.Errorf("one turn went through the inputs of %d jobs", posted())
	}
	if g.match(); posted() != jobs {
		t.Errorf("%d jobs are offered their first steps", posted())
	}
	for _, f := range files[:50] {
		g.SetWarmth("a", f, 0)
	}
	if g.End(busy.ID, nil); len(g.match()) > 0 {
		t.Error("a job was bound for inputs that had gone")
	}
	if g.hold("a", files[:50]...); len(g.match()) != 1 {
		t.Error("no job was bound for the inputs that came back")
	}
}

func TestACoreThatATasksJobsCannotUseIsNotKeptFromOthers(t *testing.T) {
	g := newRig(t, Config{})
	pilot := g.join(Machine{Resources: Resources{Cores: 3}, Region: "a"})
	job := reading()
	job.Needs.Cores, job.Saves, job.Estimate = 2, false, 0
	g.submit(Task{User: "bob"}, many(1000, job)...)
	for now := 1.0; now < 1e5; now *= 2 {
		g.Advance(now)
		g.match()
	}
	g.expect([2]uint64{g.submit(Task{User: "alice"}, reading()), pilot})
}

func TestAnInputWhoseStoresHaveGoneIsColdThoughAJobStillReadsIt(t *testing.T) {
	g, job := newRig(t, Config{Links: links()}), reading(1)
	g.hold("a")
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	job.Inputs[0].Stored = "a"
	task := g.submit(Task{User: "u"}, many(3, job)...)
	running := g.match()[0]
	g.CloseTask(task)
	job.Inputs[0].Stored, job.Inputs[0].StoresAway = "", true
	g.submit(Task{User: "u"}, many(2, job)...)
	g.expect()
	g.End(running.ID, nil)
	g.expect()
	g.audit()
}
