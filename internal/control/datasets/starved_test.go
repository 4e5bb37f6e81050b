package datasets_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAJobWhoseInputDoesNotComeGivesUpItsSlot(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.MaxWaitS = 60 })
	b := g.addMirror()
	g.Write(b.dir, "f", []byte("events"))
	dataset := g.add("f")
	b.down.Store(true)
	task := g.Run("submit", "--stream", "--dataset", dataset, "--", "curl", "-s", "{input}")
	g.Eventually("the job to give up its slot and stay in the queue", func() bool {
		why := g.Run("why", task+".0")
		return strings.Contains(why, "it gave up its slot") && strings.Contains(why, "it waits for data")
	})
	b.down.Store(false)
	g.prints(task, "events")
}
