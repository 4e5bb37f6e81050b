package e2e

import (
	"os"
	"testing"
)

func TestARetryNeedsTheRightsOfANewTask(t *testing.T) {
	t.Parallel()
	g, file := startDepot(t, 2), t.TempDir()+"/salt"
	must(0, os.WriteFile(file, []byte("42"), 0o666))
	alice, member, former := g.as(t, "alice", "higgs"), g.as(t, "erin", "higgs"), g.as(t, "erin", "exo")
	alice.Run("dataset", "upload", "blinded", file)
	source := alice.submit("echo >o", "--wait")
	refused := map[string]string{
		member.submit("false", "--deliver", "disk:/group/higgs/skims"):                                 "may not write",
		member.submit("cat {input}; false", "--dataset", "blinded"):                                    "not shared",
		member.submit("cat {input}; false", "--input-task", source):                                    "another user's",
		member.Run("merge", source, "--output", "o", "--", "sh", "-c", "cat {parts} >{output}; false"): "another user's",
	}
	for task, words := range refused {
		member.says(1, "failed", "wait", task)
		former.says(1, words, "retry", task)
		member.Run("retry", task)
	}
	own := member.submit("false", "--deliver", "disk:own")
	member.says(1, "failed", "wait", own)
	former.Run("retry", own)
}
