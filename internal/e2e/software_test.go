package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// prints submits a task, waits for it, and checks what its first job printed.
func prints(t *testing.T, g *gridtest.Grid, want string, args ...string) (task string) {
	t.Helper()
	task = g.Run(append([]string{"submit", "--wait"}, args...)...)
	if got := g.Run("logs", task+".0"); got != want {
		t.Errorf("%q printed %q, want %q", args, got, want)
	}
	return task
}

// adds checks that a user's stored bytes grow by least to most while do runs.
func adds(t *testing.T, g *gridtest.Grid, user string, least, most int64, do func()) {
	t.Helper()
	before := storedBytes(t, g, user)
	do()
	if n := storedBytes(t, g, user) - before; n < least || n > most {
		t.Errorf("%s stores %d bytes more, want %d to %d", user, n, least, most)
	}
}

func TestFilesAreStoredByContent(t *testing.T) {
	t.Parallel()
	const size, little = 3 << 20, 64 << 10
	grid := gridtest.Start(t, gridtest.Small())
	sum := func(seed byte) string { return fmt.Sprintf("%x  -", sha256.Sum256(noise(seed, size))) }

	t.Run("sent files", func(t *testing.T) {
		g := grid.With(t)
		ada := g.As("ada", "higgs")
		g.Write(g.Work, "proj/data/big", noise(1, size))
		g.Write(g.Work, "proj/run.sh", []byte("sha256sum <proj/data/big"))
		send := []string{"--send", "proj", "--", "sh", "proj/run.sh"}
		var tasks []string
		adds(t, g, "ada", size, size+little, func() { tasks = append(tasks, prints(t, ada, sum(1), send...)) })
		g.Write(g.Work, "proj/run.sh", []byte("echo edited; wc -c <proj/data/big"))
		edited := fmt.Sprint("edited\n", size)
		adds(t, g, "ada", 0, little, func() { tasks = append(tasks, prints(t, ada, edited, append([]string{"--key", "k"}, send...)...)) })
		g.Write(g.Work, "proj/run.sh", []byte("echo edited; wc -c <proj/data/big")) // another date is no other task
		adds(t, g, "ada", 0, 0, func() {
			if again := prints(t, ada, edited, append([]string{"--key", "k"}, send...)...); again != tasks[1] {
				t.Errorf("the repeat is task %s, not %s", again, tasks[1])
			}
		})
		adds(t, g, "bob", size, size+little, func() { prints(t, g.As("bob"), edited, send...) })

		g.Write(g.Work, "proj/run.sh", []byte("exit 1"))
		failed := ada.Run(append([]string{"submit"}, send...)...)
		refuses(t, ada, "incomplete", "wait", failed)
		ada.Run("rm", tasks[0], tasks[1]) // the pack now lives by the failed task alone
		g.Write(g.Work, "proj/run.sh", []byte("sha256sum <proj/data/big"))
		ada.Run("retry", failed, "--send", "proj/run.sh")
		ada.Run("wait", failed)
		if ada.Run("logs", failed+".0") != sum(1) {
			t.Errorf("the retry printed %q", ada.Run("logs", failed+".0"))
		}
		ada.Run("rm", failed)
		if storedBytes(t, g, "ada") != 0 {
			t.Errorf("with no task left, ada stores %d bytes", storedBytes(t, g, "ada"))
		}
		adds(t, g, "ada", 0, 0, func() { refuses(t, ada, "typo", "submit", "--dataset", "typo", "--send", "proj", "--", "true") })
	})

	t.Run("a private pack is never shown to others", func(t *testing.T) {
		g := grid.With(t)
		cy := g.As("cy", "top")
		g.Write(g.Work, "secret", noise(2, size))
		args := []string{"--send", "secret", "--", "sh", "-c", "sha256sum <secret"}
		var task string
		adds(t, g, "cy", size, size+little, func() { task = prints(t, cy, sum(2), append([]string{"--private"}, args...)...) })
		adds(t, g, "cy", size, size+little, func() { prints(t, cy, sum(2), args...) })
		adds(t, g, "cy", 0, little, func() { prints(t, cy, sum(2), append([]string{"--private"}, args...)...) })

		var id uint64
		_, _ = fmt.Sscan(task, &id)
		bundle := must(g.Admin.Tasks.Show(t.Context(), &api.ShowRequest{Task: id})).GetBundle()
		eve := g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "eve"}))
		_, err := eve.Tasks.Plan(t.Context(), &api.PlanRequest{Spec: &api.TaskSpec{
			Count: 1, Bundle: &api.Upload{Packs: bundle.GetPacks()}, Program: &api.Program{Command: []string{"true"}},
		}})
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("a task that lists another user's packs: %v", err)
		}
	})

	t.Run("software", func(t *testing.T) {
		g := grid.With(t)
		if exec.CommandContext(t.Context(), "unshare", "-Urm", "true").Run() != nil {
			t.Skip("this machine cannot isolate jobs")
		}
		dee, mate := g.As("dee", "b"), g.As("mate", "b")
		env := filepath.Join(g.Work, "env")
		g.Write(env, "lib/big", noise(3, size))
		g.Write(env, "conda-meta/history", nil)
		g.Write(env, "etc/conda/activate.d/a.sh", []byte("export TABLES=$CONDA_PREFIX/lib"))
		g.Write(env, "bin/python", []byte("#!/bin/sh\nsha256sum <$TABLES/big; touch $TABLES/x 2>/dev/null || echo $TABLES"))
		g.Write(env, "bin/tool", []byte("#!/usr/local/tess-test/env/bin/python\n"))
		for _, name := range []string{"python", "tool"} {
			if err := os.Chmod(env+"/bin/"+name, 0o755); err != nil {
				t.Fatal(err)
			}
		}
		adds(t, g, "dee", size, size+little, func() { dee.Run("software", "add", "env", env) })
		adds(t, g, "dee", 0, little, func() {
			if got := dee.Run("software", "add", "env", env, "--at", "/opt/moved"); got != "env@2" {
				t.Errorf("adding again gave %s", got)
			}
		})
		prints(t, mate, sum(3)+"\n/usr/local/tess-test/env/lib\n/usr/local/bin", "--software", "env@1", "--", "sh", "-c", "tool; ls -d /usr/local/bin")
		task := prints(t, dee, sum(3)+"\n/opt/moved/lib", "--software", "env", "--output", "o", "--", "sh", "-c", "python | tee o")
		merge := dee.Run("merge", task, "--wait", "--output", "o", "--", "sh", "-c", "python | cmp - {parts} >{output}")
		if shown := dee.Run("show", merge); !strings.Contains(shown, "env@2") {
			t.Errorf("the merge does not name its software:\n%s", shown)
		}
		refuses(t, g.As("stranger"), "another user's", "submit", "--software", "env", "--", "true")
		refuses(t, mate, "belongs to dee", "software", "rm", "env@1")
		refuses(t, mate, "belongs to dee", "software", "add", "env", env)
		refuses(t, dee, "cannot be shown at /etc/x", "software", "add", "other", env, "--at", "/etc/x")
		refuses(t, dee, "2 versions", "software", "rm", "env")

		waiting := mate.Run("submit", "--software", "env", "--require", "nowhere", "--", "true")
		refuses(t, dee, "still reads the software env@2", "software", "rm", "env@2")
		mate.Run("cancel", waiting)
		adds(t, g, "dee", -little, 0, func() { dee.Run("software", "rm", "env@2") })
		adds(t, g, "dee", -size-little, -size, func() { dee.Run("software", "rm", "env") })
		refuses(t, dee, "has been removed", "submit", "--software", "env", "--", "true")
		if got := []string{dee.Run("software", "list", "--json"), dee.Run("software", "add", "env", env)}; !slices.Equal(got, []string{"", "env@3"}) {
			t.Errorf("after removal, list and add gave %q", got)
		}
	})
}
