package userapi_test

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
	g.Eventually("the job to give up its slot", func() bool { return strings.Contains(g.Run("why", task+".0"), api.StarvedReason) })
	b.down.Store(false)
	g.prints(task, "events")
}
