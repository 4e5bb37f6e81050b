package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

func TestWhatAJobIsSeenToReadIsStagedForTheOthers(t *testing.T) {
	g := start(t, nil)
	g.register("a", "b")
	cache, p, stranger := g.cache(), g.pilot("p"), g.pilot("stranger")
	must(dial.Retry(t.Context(), time.Second, cache.Tell, &api.TellRequest{
		Incarnation: 7, Seq: 1, Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 30}, Files: []uint64{1}, Parts: []uint64{1<<64 - 1},
	}))
	program := &api.Program{Command: []string{"true"}, Stream: true, Columns: []string{"pt"}}
	var pages queue.Pager
	for file := range uint64(2) {
		must(0, pages.Add(&queue.Plan{Files: []uint64{file + 1}, Sizes: []int64{fileSize}}))
	}
	spec := &api.TaskSpec{Program: program, Needs: &api.Needs{Resources: &api.Resources{Cores: 1, MemoryBytes: 1}}}
	g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ann", Spec: spec, Span: 2, Total: 2}, Pages: pages.Take(), Seal: &queue.Seal{}, MaxQueued: 100, MaxQueuedPerUser: 100,
	}}})
	b := p.take()
	if b.GetStagedColumns().ID() != program.Selection().ID() {
		t.Fatalf("the first job is told that %v is staged", b.GetStagedColumns())
	}
	stranger.sync(&api.SyncRequest{Leaving: true, Lessons: []*api.Lesson{{Id: b.GetId(), Columns: api.NewSelection("Events", []string{"*"})}}})
	lesson := holding(b)
	lesson.Lessons = []*api.Lesson{{Id: b.GetId(), Columns: api.NewSelection("Runs", []string{"sum"})}}
	want := api.NewSelection("Events", []string{"pt", "/Runs/sum"})
	req, told := &api.OrdersRequest{Incarnation: 7, HoldS: 0.05}, uint64(1)
	g.eventually("the columns are ordered", func() bool {
		p.sync(lesson)
		orders := must(cache.Orders(t.Context(), req))
		req.Generation, req.Seq = orders.GetGeneration(), orders.GetSeq()
		for _, stage := range orders.GetStage() { // the file may be on order already, as it was named
			told++
			sparse := &api.Sparse{File: 2, Selections: stage.GetSelections(), Bytes: 1000}
			must(cache.Tell(t.Context(), &api.TellRequest{Incarnation: 7, Seq: told, Files: []uint64{2}, Parts: []uint64{0}, Sparse: []*api.Sparse{sparse}}))
		}
		return slices.ContainsFunc(orders.GetStage(), func(s *api.Stage) bool { return slices.Contains(s.GetSelections(), want.ID()) })
	})
}
