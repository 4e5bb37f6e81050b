package e2e

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/creack/pty"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestAFailedStepCanBeRunAloneWithAPersonAttached(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range []string{"a", "b", "bad", "c"} {
		g.Write(g.Archive, "d/"+name, []byte("<"+name+">"))
	}
	g.Run("dataset", "add", "d", "d/")
	g.Write(g.Work, "ana", []byte(`tee out <"$1"; ! grep -q "$BAD" out`))
	job := func(bad, merge string) string {
		task := g.Run("submit", "--dataset", "d", "--files-per-job", "4", "--send", "ana", "--env", "BAD="+bad, "--output", "out", "--merge", merge, "--", "sh", "ana", "{input}")
		g.Try("wait", task)
		return task + ".0"
	}
	const joins = "sort -o {output} {parts}"
	inStep, inMerge, sound := job("bad", joins), job("none", "false {parts}"), job("none", joins)
	for _, c := range []struct {
		job, options, typed string
		want                string
		code                int
	}{
		{inStep, "--failed-step", "", "<bad>", 1},
		{inStep, "--failed-step --shell", `ls; "$@"; echo " $?"; BAD=none "$@"`, "ana\n<bad> 1\n<bad>", 0},
		{inStep, "--debugger xargs", "ignored", "<bad>", 1},
		{inMerge, "--failed-step --shell", `shift; echo; cat "$@"`, "<a><b><bad><c>\n<a><b><bad><c>", 1},
		{sound, "--shell", `"$@"`, "<a>", 0},
		{sound, "--failed-step", "", "", 1},
	} {
		dir, said := t.TempDir(), new(strings.Builder)
		cmd := g.Command(t.Context(), slices.Concat([]string{"run-local", c.job, "--dir", dir}, strings.Fields(c.options))...)
		cmd.Stdin, cmd.Stderr = strings.NewReader(c.typed), said
		printed, _ := cmd.Output()
		if _, err := os.Stat(filepath.Join(dir, "out")); string(printed) != c.want || cmd.ProcessState.ExitCode() != c.code || c.code == 0 && err != nil {
			t.Errorf("%+v printed %q and exited %d: %v: %s", c, printed, cmd.ProcessState.ExitCode(), err, said)
		}
	}

	cmd := g.Command(t.Context(), "run-local", inStep, "--failed-step", "--shell")
	terminal := must(pty.StartWithSize(cmd, &pty.Winsize{Rows: 31, Cols: 97}))
	defer terminal.Close()
	lines := bufio.NewScanner(terminal)
	for _, turn := range [][2]string{{"", "to leave"}, {"sh -c 'stty size; exec sleep 3000'\n", "31 97"}, {"\x03", "^C"}, {"echo code $?; exit 0\n", "code 130"}} {
		must(io.WriteString(terminal, turn[0]))
		for seen := ""; !strings.Contains(seen, turn[1]); seen += lines.Text() {
			if !lines.Scan() {
				t.Fatalf("after %q the terminal shows %q, want %q", turn[0], seen, turn[1])
			}
		}
	}
	if rest, _ := io.ReadAll(terminal); cmd.Wait() != nil {
		t.Errorf("an interrupt ended the session: %s", rest)
	}
}
