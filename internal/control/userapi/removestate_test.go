package userapi_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

// Bug 8105.
func TestRemovalByStateSparesATaskThatHasLeftIt(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.Run("submit", "--wait", "--", "true")
	late := &api.ControlRequest{Action: "rm", Task: g.status(task).GetTask(), States: []string{"failed", "cancelled"}}
	if _, err := g.Admin.Control(t.Context(), late, nil); err == nil || !strings.Contains(err.Error(), "is done by now") {
		t.Errorf("its removal as a failed task: %v", err)
	}
	g.Run("rm", "--yes", "--state", "failed,done", task)
	g.refuses("no task", "status", task)
}
