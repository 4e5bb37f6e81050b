package schedule

import (
	"fmt"
	"slices"
	"testing"
)

func TestAPreviewBeginsWithEachDatasetAndThenFarApart(t *testing.T) {
	g := newRig(t, Config{})
	jobs := make([]Job, 16)
	for i := range jobs {
		jobs[i] = reading(uint64(i + 1))
		jobs[i].Dataset = fmt.Sprint(i == 15)
		g.hold("a", uint64(i+1))
	}
	g.submit(Task{User: "ada", Preview: true}, jobs...)
	g.join(Machine{Region: "a", Resources: Resources{Cores: 1}})
	var order []uint32
	for range 4 {
		g.match()
		g.audit()
		order = append(order, g.finish(1000).ID.Job)
	}
	if order[0] != 0 || order[1] != 15 || order[2]/4*(order[3]/4) != 2 { // the two middle quarters
		t.Errorf("the jobs began in the order %v", order)
	}
}

func TestALongJobOfAPreviewGivesWayToItsOtherFilesAFewTimes(t *testing.T) {
	const steps = 1270 * 8
	g := newRig(t, Config{})
	rest := func(id AttemptID, end uint32) Job {
		j := reading(1)
		j.ID, j.Steps, j.End, j.Next, j.Share, j.Inputs[0].End = id, steps, end, id.Piece, float64(end-id.Piece)/steps, steps
		return j
	}
	g.hold("a", 1)
	g.submit(Task{User: "ada", Preview: true}, rest(AttemptID{}, steps))
	g.join(Machine{Region: "a", Resources: Resources{Cores: 1}})
	var eighths []uint32
	for asked := true; asked; {
		b := g.match()[0]
		eighths, asked = append(eighths, b.ID.Piece*8/steps), g.GiveWay(b.ID) > 0
		g.Trimmed(b.ID, b.ID.Piece+10)
		g.finish(1)
		b.ID.Piece += 10
		g.Offer(rest(b.ID, b.End))
	}
	if got := fmt.Sprint(eighths[:2], slices.Sorted(slices.Values(eighths))); got != "[0 4] [0 1 2 3 4 5 6 7]" {
		t.Errorf("pieces began in the eighths %v", eighths)
	}
}

func TestANewDatasetTakesTheSlotThatAnUrgentJobOfItsTaskHasWon(t *testing.T) {
	g := newRig(t, Config{})
	jobs := many(3, reading(1))
	jobs[0].Dataset, jobs[1].Dataset, jobs[2].Dataset = "a", "a", "b"
	g.hold("a", 1)
	task := g.submit(Task{User: "ada", Preview: true}, jobs...)
	g.join(Machine{Region: "a", Resources: Resources{Cores: 1}})
	g.match()
	for _, j := range g.tasks[task].Waiting { // as when its user's allowance has run out halfway
		j.Express = j.ID.Job == 1
		g.matcher.Place(j)
	}
	g.finish(1000)
	if next := g.match()[0].ID.Job; next != 2 {
		t.Errorf("job %d is next", next)
	}
	last := g.running[0].ID
	before := g.GiveWay(last)
	g.runs[last].Job.End = 100 // so that it can be cut
	if g.Barren(last); before != 0 || g.GiveWay(last) != 25 {
		t.Error("a piece with no entries has begun its dataset")
	}
}
