package e2e

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/client"
)

func TestNothingUsesATasksOutputsUntilItsVerdictAllowsIt(t *testing.T) {
	t.Parallel()
	grid := startDepot(t, 0)
	ann, bob := grid.as(t, "ann", "higgs"), grid.as(t, "bob", "higgs")
	undelivered := func(t *testing.T, folder string) {
		t.Helper()
		if files := folderDigest(grid.disk + "/user/ann/" + folder); len(files) > 0 {
			t.Errorf("%s has %v", folder, files)
		}
	}

	t.Run("a refusal, and a waiver", func(t *testing.T) {
		t.Parallel()
		const why = "may be wrong, since a cut was lost"
		ann, bob := depot{ann.With(t), t, ann.disk}, depot{bob.With(t), t, bob.disk}
		task := ann.submit("echo 1 >o", "--count", "2", "--needs-verdict", "--deliver", "disk:refused")
		users := []string{
			ann.submit("cat {inputs} >all", "--input-task", task),
			ann.submit("cat {w} >all", "--with", "w=task:"+task),
			ann.Run("merge", task, "--output", "o", "--skip-failed", "1", "--", "sh", "-c", `cat "$@" >"$0"`, "{output}", "{parts}"),
		}
		ann.comesToSay(`"state":"due"`, "judge", task)
		ann.says(1, "yet to be checked", "get", task, t.TempDir())
		bob.says(1, "another user's", "judge", task, "--verdict", "passed")
		ann.Run("judge", task, "--verdict", "refused", "--reason", "a cut was lost")
		for _, id := range append(users, task) {
			ann.says(1, why, "wait", id)
		}
		ann.says(1, why, "get", task, t.TempDir())
		ann.says(1, why, "dataset", "add", "skims", "--from-task", task)
		ann.says(1, why, "export", task, "disk:exported")
		if text := string(must(os.ReadFile(ann.fetch(task, "--partial") + "/" + client.ManifestName))); !strings.Contains(text, `"complete":false`) || !strings.Contains(text, why) {
			t.Errorf("a look at it has the manifest %s", text)
		}
		undelivered(t, "refused")
		undelivered(t, "exported")

		bob.says(1, "another user's", "waive", task)
		ann.Run("waive", task)
		for _, id := range append(users, task) {
			ann.says(0, "is unchecked: its owner has waived the check, which had found that a cut was lost", "wait", id)
		}
		ann.likeGet(task, "user/ann/refused")
		ann.Run("rm", task)
		ann.says(0, "a cut was lost", "get", users[0], t.TempDir())
	})

	t.Run("a retry needs a new one", func(t *testing.T) {
		t.Parallel()
		ann, send := depot{ann.With(t), t, ann.disk}, t.TempDir()+"/mended"
		task := ann.submit("test {job} = 0 -o -e mended || exit 9; echo 1 >o", "--count", "2", "--final-exit", "9", "--output", "o", "--needs-verdict", "--deliver", "disk:retried")
		ann.says(1, "1 failed", "wait", task)
		merge := ann.Run("merge", task, "--output", "o", "--skip-failed", "1", "--", "sh", "-c", `cat "$@" >"$0"`, "{output}", "{parts}")
		ann.says(0, "yet to be checked", "status", "--json", merge)
		undelivered(t, "retried")
		ann.Run("judge", task, "--verdict", "passed")
		ann.Run("wait", merge)

		must(0, os.WriteFile(send, nil, 0o600))
		ann.Run("retry", task, "--send", send)
		ann.comesToSay(`"state":"due"`, "judge", task)
		ann.says(1, "retried", "judge", task, "--verdict", "passed")
		ann.says(1, "yet to be checked", "get", task, t.TempDir())
		ann.Run("judge", task, "--verdict", "passed", "--retries", "1")
		ann.Run("wait", task)
		ann.likeGet(task, "user/ann/retried")
	})
}
