package dispatch_test

import (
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
		Incarnation: 7, Seq: 1, Reset_: true, Stats: &api.CacheStats{RoomBytes: 1 << 30}, Files: []uint64{1, 2}, Parts: []uint64{1<<64 - 1, 1<<64 - 1},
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
	lesson := p.success(b, "a", "b")
	lesson.Lessons = []*api.Lesson{{Id: b.GetId(), Columns: api.NewSelection("Runs", []string{"sum"})}}
	var next []*api.Binding
	p.until("the other job is bound", lesson, func(r *api.SyncResponse) bool {
		next = r.GetBindings()
		return len(next) > 0
	})
	if got := next[0].GetStagedColumns(); got.ID() != api.NewSelection("Events", []string{"pt", "/Runs/sum"}).ID() {
		t.Errorf("the other job is told that %v is staged", got)
	}
}
