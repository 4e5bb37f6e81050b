package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestWholeReadsKeepAShortCountFromCommitting(t *testing.T) {
	if _, err := os.Stat("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Archive, "a", make([]byte, 20_000_000))
	g.Run("dataset", "add", "d", "a")
	if _, said, code := g.Try("submit", "--dataset", "d", "--whole-reads", "--", "cat", "{input}"); code == 0 || !strings.Contains(said, "needs --stream") {
		t.Errorf("without --stream it exits %d: %s", code, said)
	}
	count := []string{"submit", "--wait", "--dataset", "d", "--stream", "--whole-reads", "--", "sh", "-c"}
	if got := g.Run("logs", g.Run(append(count, "curl -s {input} | wc -c")...)); got != "20000000" {
		t.Errorf("it counted %s", got)
	}
	_, said, code := g.Try(append(count, "curl -s --limit-rate 2M --max-time 1 {input} | wc -c")...)
	if code != 1 || !strings.Contains(said, "left a read of a before its end") {
		t.Errorf("with a timeout it exits %d: %s", code, said)
	}
}

func TestALogThatGoesOnFromALiveSaveIsSaidTo(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--checkpoint", "state", "--save-signal", "USR1", "--save-every", "1s", "--", "sh", "-c",
		`echo started; test -e state && exit; trap 'date >new; mv new state' USR1; while :; do sleep 0.05; done`)
	g.Eventually("it has saved", func() bool { return len(savesIn(g, "cache", "checkpoints", task)) > 0 })
	g.Run("hold", task)
	g.Run("release", task)
	g.Run("wait", task)
	plain := g.Run("submit", "--wait", "--", "echo", "once")
	for id, want := range map[string]bool{task: true, plain: false} {
		for _, command := range [][]string{{"logs", id}, {"logs", "--follow", id}, {"get", id, id}} {
			if out, said, code := g.Try(command...); code != 0 || strings.Contains(said, "Resumed: ") != want || strings.Contains(out, "Resumed") {
				t.Errorf("%q exits %d: %s%s", command, code, out, said)
			}
		}
		var manifest client.Manifest
		if err := json.Unmarshal(must(os.ReadFile(filepath.Join(g.Work, id, client.ManifestName))), &manifest); err != nil {
			t.Fatal(err)
		}
		if got := manifest.Jobs[0].Resumed; slices.Equal(got, []string{"stderr", "stdout/001", "stdout/002"}) != want || !manifest.Complete {
			t.Errorf("the manifest of %s has %q, and is complete: %v", id, got, manifest.Complete)
		}
	}
}
