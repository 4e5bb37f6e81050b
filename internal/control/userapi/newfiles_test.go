package userapi_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
)

func TestNewFilesAreNeverLost(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	write := func(g grid, text string, names ...string) {
		for _, name := range names {
			g.Write(g.Work, name, []byte(text))
		}
	}

	t.Run("through a retry's id", func(t *testing.T) {
		g := all.with(t)
		write(g, "0", "a", "b", "lib/c")
		task := g.Run("submit", "--send", "a", "--send", "b", "--send", "lib", "--", "sh", "-c", "cat a b lib/c; grep -q 1 lib/c")
		named := task
		for _, name := range []string{"a", "b", "lib/c"} {
			g.refuses("1 failed", "wait", task)
			write(g, "1", name)
			if id := g.says(name+" replaces "+name, "retry", named, "--send", name); named == task {
				named = id
			}
		}
		g.prints(task, "111")
	})

	t.Run("when retries overlap", func(t *testing.T) {
		g := all.with(t)
		write(g, "0", "a")
		task := g.Run("submit", "--send", "a", "--require", "nowhere", "--", "true")
		g.Run("hold", task)
		before := must(g.Admin.Tasks.Show(t.Context(), &api.ShowRequest{Task: g.id(task)}))(t).GetBundle().GetStored().GetObject()
		g.Run("retry", task, "--send", "a")
		_, err := g.Admin.Control(t.Context(), &api.ControlRequest{Action: "retry", Task: g.id(task), Needs: &api.Needs{TimeS: 9}, LaidOver: &before}, nil)
		if err == nil || !strings.Contains(err.Error(), "other files") {
			t.Errorf("a retry from older files: %v", err)
		}
	})

	for _, size := range []int{1, 1 << 20} { // in a tar file, and in packs
		t.Run(fmt.Sprint("to merges that wait, with bytes ", size), func(t *testing.T) {
			g := all.with(t)
			write(g, "false", "p")
			write(g, "old", "lib/word", "own")
			g.Write(g.Work, "table", bytes.Repeat([]byte(rand.Text()), size/26+1))
			task := g.Run("submit", "--send", "p", "--send", "lib", "--send", "own", "--send", "table", "--output", "n", "--", "sh", "p")
			merge := func(g grid, task string, flags ...string) string {
				return g.Run(append(append([]string{"merge", task, "--output", "n"}, flags...), "--", "sh", "-c", "cat {parts} lib/word own | tee {output}")...)
			}
			plain := merge(g, task)
			write(g, "mine", "own")
			own := merge(g, task, "--send", "own")
			further := merge(g, plain)
			g.refuses("1 failed", "wait", task)
			write(g, "touch n", "p")
			write(g, "new", "lib/word", "own")
			g.says("Merge "+own+" keeps its own own", "retry", task, "--send", "p", "--send", "lib/word", "--send", "own")
			g.prints(plain, "newnew")
			g.prints(own, "newmine")
			g.prints(further, "newnewnewnew")
			if s := must(g.Admin.Status(t.Context(), g.id(plain)))(t); len(s.GetRetries()) > 0 {
				t.Errorf("a merge with no files of its own was retried, as %v", s.GetRetries())
			}
		})
	}

	t.Run("when a waiting merge is sent another file", func(t *testing.T) {
		g := all.with(t)
		write(g, "false", "p")
		write(g, "old", "word", "style")
		gate := g.Run("submit", "--require", "arch=none", "--", "true")
		task := g.Run("submit", "--send", "p", "--send", "word", "--output", "n", "--after", gate, "--", "sh", "p")
		merged := g.Run("merge", task, "--output", "n", "--", "sh", "-c", "cat {parts} word | tee {output}")
		write(g, "touch n", "p")
		write(g, "new", "word")
		g.Run("retry", task, "--send", "p", "--send", "word")
		g.Run("retry", merged, "--send", "style")
		g.Run("cancel", gate)
		g.Run("retry", gate, "--cancelled", "--arch", "any")
		g.prints(merged, "new")
	})

	t.Run("a merge that they have not reached fails", func(t *testing.T) {
		g := all.with(t)
		ada, bob := grid{g.As("ada", "higgs"), t}, grid{g.As("bob", "higgs"), t}
		write(ada, "false", "p")
		task := ada.Run("submit", "--send", "p", "--output", "n", "--", "sh", "p")
		write(bob, "", "own")
		borrows, merged := bob.merge(task), bob.Run("merge", task, "--output", "n", "--send", "own", "--", "sh", "-c", "cat {parts} | tee {output}")
		bob.Run("cancel", borrows)
		bob.Run("retry", borrows, "--cancelled")
		ada.refuses("1 failed", "wait", task)
		write(ada, "printf 1 > n", "p")
		ada.Run("retry", task, "--send", "p")
		bob.prints(borrows, "1")
		bob.refuses("which this merge lacks", "wait", merged)
		write(bob, "", "p")
		bob.Run("retry", merged, "--send", "p")
		bob.prints(merged, "1")
	})

	t.Run("to a task that waits for a failed one", func(t *testing.T) {
		g := all.with(t)
		write(g, "false", "p")
		first := g.Run("submit", "--send", "p", "--", "sh", "p")
		second := g.Run("submit", "--after", first, "--send", "p", "--", "sh", "p")
		g.refuses("has failed", "wait", second)
		write(g, "printf new", "fixed")
		g.Run("retry", second, first, "--send-as", "p=fixed")
		g.prints(second, "new")
	})
}

func TestAnyArchitectureIsEveryMachine(t *testing.T) {
	t.Parallel()
	g, other := start(t, func(*api.Settings) {}), "ppc64le"
	if runtime.GOARCH == other {
		other = "amd64"
	}
	g.Write(g.Work, "t.yaml", []byte("jobs: [{arch: any}, {}]"))
	task := g.Run("submit", "--file", "t.yaml", "--arch", other, "--", "true")
	g.Eventually("the job for any machine has run", func() bool { return g.status(task).GetCommitted() == 1 })
	if job := must(g.Admin.Job(t.Context(), g.id(task), 1))(t); job.GetState() != client.Queued {
		t.Errorf("the job for %s is %s", other, job.GetState())
	}
	g.Run("hold", task)
	g.Run("retry", task, "--arch", "any")
	g.Run("release", task)
	g.Run("wait", task, "--timeout", "60s")
}
