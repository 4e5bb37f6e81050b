package dispatch_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAnOldTaskWhoseMeaningIsUnknownIsHeldUntilItsOwnerChooses(t *testing.T) {
	g := start(t, nil)
	script := func(text string) uint64 {
		return g.submitProgram(&api.Program{Command: []string{"sh", "-c", text}}, "ada", 1)
	}
	unknown, same := script("echo ${job}"), script("echo {job}")
	p := g.pilot("p")
	p.tags = api.BuildTags()
	if b := p.take(); b.GetId().GetTask() != same {
		t.Fatalf("task %d was bound", b.GetId().GetTask())
	} else {
		p.succeed(b, "store-a", "store-b")
	}
	release := func(settles bool) {
		g.eventually("the task is held", func() bool { return strings.Contains(g.job(unknown).Reason, "release 0.4") })
		g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_RELEASE, Task: unknown, SettlesRules: settles}}})
	}
	g.eventually("the task is held", func() bool { return g.job(unknown).State == queue.Held })
	g.control(queue.Control_ACTION_RELEASE, unknown, 0)
	release(false)
	release(true)
	if b := p.take(); b.GetId().GetTask() != unknown || !slices.Contains(b.GetNeeds().GetTags(), api.PacksTag) {
		t.Errorf("after its release the pilot got %v", b)
	}
}
