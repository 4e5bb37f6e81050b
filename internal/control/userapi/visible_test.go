package userapi_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

func TestWhatComesFromATaskIsShownOnlyToItsReaders(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	ada, bob := g.As("ada", "higgs"), g.As("bob", "outreach", "higgs")
	colleague, stranger := g.user("dan", "higgs"), g.user("carol", "outreach")
	g.Write(g.Archive, "d/good", []byte("1"))
	g.Write(g.Archive, "d/MARKER", nil)
	g.Run("dataset", "add", "d", "d")
	source := ada.Run("submit", "--dataset", "d", "--files-per-job", "1", "--skip-failed", "1", "--env", "KEY=MARKER", "--output", "o", "--",
		"sh", "-c", "test -s {input} && echo MARKER > o")
	ada.Try("wait", source)

	t.Run("a merge, and its retry", func(t *testing.T) {
		merge := bob.Run("merge", source, "--output", "o", "--", "sh", "-c", "cat {parts} > {output}; false")
		bob.Try("wait", merge)
		retry := must(g.user("bob", "outreach", "higgs").Control(t.Context(), &api.ControlRequest{Action: "retry", Task: g.id(merge)}, nil))(t).GetRetryTask()
		for _, task := range []uint64{g.id(merge), retry} {
			must(colleague.Tasks.Show(t.Context(), &api.ShowRequest{Task: task}))(t)
			if _, err := stranger.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: task}); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("a stranger to its source lists task %d: %v", task, err)
			}
		}
		bob.Try("wait", merge)
	})

	t.Run("a chain, also once its source is removed", func(t *testing.T) {
		next := bob.Run("submit", "--input-task", source, "--gather", "--output", "n", "--", "sh", "-c", "cat {inputs} | wc -l > n")
		bob.Try("wait", next)
		for _, when := range []string{"before", "after"} {
			theirs := must(colleague.Lineage(t.Context(), g.id(next)))(t)
			if !strings.Contains(fmt.Sprint(theirs.GetCode()), "MARKER") || !strings.Contains(theirs.Summary(), "MARKER") {
				t.Errorf("%s the removal a colleague gets %v", when, theirs)
			}
			if got := must(stranger.Lineage(t.Context(), g.id(next)))(t); strings.Contains(got.String(), "MARKER") || got.Omissions() != 1 {
				t.Errorf("%s the removal a stranger gets %v", when, got)
			}
			if _, said, _ := g.As("carol", "outreach").Try("submit", "--input-task", next, "--", "true", "{input}"); strings.Contains(said, "MARKER") || !strings.Contains(said, "incomplete") {
				t.Errorf("%s the removal a stranger is told %q", when, said)
			}
			if when == "before" {
				ada.Run("rm", source)
			}
		}
	})
}
