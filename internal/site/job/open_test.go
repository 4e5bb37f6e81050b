package job

import (
	"cmp"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/sandbox"
)

func TestAnInputThatIsBadOnlyWhileItIsRead(t *testing.T) {
	r, texts := newRotting(t), []string{"wrong for once", "right as ever!"}
	b := shell(pause+`read=$(cat $1); rm go; `+pause+`[ "$read" = "wrong for once" ]`, "{input}")
	b.Inputs = []*api.Input{r.input("a", texts[1])}
	o := r.runDisturbed(b, Options{}, func(a *Attempt) {
		name := a.box.Inputs() + "/0/a"
		was, err := os.Stat(name)
		must(t, err)
		must(t, cmp.Or(os.WriteFile(name, []byte(texts[0]), 0), os.Chtimes(name, was.ModTime(), was.ModTime())))
		texts = texts[1:]
	})
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "3219: the run is kept", o.Report)
}

func TestAnUntracedRunWhoseChildIsKilled(t *testing.T) {
	o := newMachine(t, untraced).runDisturbed(shell(`(echo cue >&2; exec sleep 600); true`), Options{}, func(a *Attempt) {
		signalEach(processesOf(t, a)[2:], syscall.SIGKILL)
	})
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "201: the run is kept", o.Report)
}

func TestALateUntracedAttemptThatMissesWhatTheHostHasAdded(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newMachine(t, untraced, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	b := shell(pause+`[ ! -e $1/new ]`, site)
	b.Id.Attempt, b.Software = 4, &api.Shown{Path: site + "/tools", Tree: m.tree(map[string]string{"tool": "t"})}
	o := m.runDisturbed(b, Options{}, func(*Attempt) { must(t, os.WriteFile(site+"/new", nil, 0o644)) })
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "2205: the run is kept", o.Report)
}
