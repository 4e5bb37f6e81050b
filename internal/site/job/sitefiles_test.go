package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/sandbox"
)

// storing runs a job, and has the machine's later offers stand for its result.
func (m *machine) storing(b *api.Binding) {
	a := m.runner.NewAttempt(b, Options{})
	defer a.Close()
	report, p := a.Run(m.t.Context())
	all, err := io.ReadAll(p.Open())
	if err != nil || !report.GetUsage().GetVetted() {
		m.t.Fatal(report, err)
	}
	m.runner.cfg.FetchEarlier = earlier.Fetcher(func(_ context.Context, _ *api.Offer, dir string, names ...string) (*parcel.Manifest, error) {
		if len(names) == 0 {
			return p.Manifest, nil
		}
		made := os.Mkdir(dir, 0o700)
		root, err := os.OpenRoot(dir)
		if err != nil {
			return nil, errors.Join(made, err)
		}
		defer root.Close()
		return p.Manifest, p.Unpack(root, p.Files, func(offset int64) io.Reader { return bytes.NewReader(all[offset:]) })
	})
}

func TestStepsAreReusedOnlyWhileTheSitesFilesAreTheSame(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newTracingMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	change := func(script string) {
		must(t, exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; umask 22; `+script, site).Run())
	}
	b := shell(`cat $1/lib $1/override; ls $1/plugins >out`, site)
	b.Program.Outputs, b.Program.Merge = []string{"out"}, []string{"sh", "-c", "cat " + site + "/merger {parts} >{output}"}
	for script, same := range map[string]bool{
		"touch unrelated; mkdir plugins/__pycache__": true,
		"echo 2.25 >lib": false, "touch override": false, "touch plugins/new": false, "echo >merger": false,
	} {
		change("rm -rf ./*; mkdir plugins; echo 1.0 >lib; touch merger")
		b.Reuse = &api.Reuse{KeepSteps: true}
		m.storing(b)
		change(script)
		for _, whole := range []bool{true, false} {
			b.Reuse.Offers = []*api.Offer{{Vetted: true, Work: &api.Reused{Task: 1, Whole: whole, Steps: []*api.SameSteps{{End: 1}}}}}
			if u := m.run(b).GetUsage(); (len(u.GetReused()) > 0) != same || !u.GetVetted() {
				t.Errorf("after %q, with a whole job on offer %t, it reports %v", script, whole, u)
			}
		}
	}
	if b.Reuse = nil; m.run(b).GetUsage().GetVetted() || !m.run(shell("true")).GetUsage().GetVetted() {
		t.Error("a job that keeps no notes must be vetted just if it has read nothing of the site's")
	}
}

func TestAnUntracedRunThatMissesWhatTheHostHasAddedIsNotKept(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newMachine(t, untraced, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	b := shell(pause+`[ ! -e $1/new ]`, site)
	b.Software = &api.Shown{Path: site + "/tools", Tree: m.tree(map[string]string{"tool": "t"})}
	o := m.runDisturbed(b, Options{}, func(*Attempt) { must(t, os.WriteFile(site+"/new", nil, 0o644)) })
	o.ends(machineAtFault, site+"/new after")
	b.Program.Command[2] = "[ -e $1/new ]"
	m.run(b).gives(nil)
}

func TestALateUntracedAttemptThatMissesWhatTheHostHasAdded(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755), os.Mkdir(site+"/exp", 0o755)))
	m := newMachine(t, untraced, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	run := func(script, added string) outcome {
		b := shell(pause+script, site)
		b.Id.Attempt, b.Software = 4, &api.Shown{Path: site + "/tools", Tree: m.tree(map[string]string{"tool": "t"})}
		return m.runDisturbed(b, Options{}, func(*Attempt) {
			must(t, cmp.Or(os.WriteFile(site+"/"+added, nil, 0o644), os.Symlink("../"+added, site+"/exp/"+added)))
		})
	}
	run(`[ ! -e $1/new ]`, "new").ends(machineAtFault, site+"/new after")
	run(`cat $1/exp/linked; true`, "linked").ends(machineAtFault, site+"/linked after")
}

func TestAJobSaysIfAnyOfItsStepsWasUntraced(t *testing.T) {
	m, b := newTracingMachine(t), shell(`[ $1 = 0 -o "$TESS_TRACE" != 0 ]`, "{slice}")
	b.Program.Slices, b.Program.Env = 2, map[string]string{"TESS_TRACE": "0"}
	m.run(b).ends(failed, "step 2")
	b.Program.Env, b.Id.Attempt, b.Resume = nil, 2, []*api.Resume{{Attempt: 1}}
	resumed := m.run(b).GetUsage()
	if b.Resume = nil; !resumed.GetUntraced() || m.run(b).GetUsage().GetUntraced() {
		t.Errorf("only the job that goes on from an untraced step must say so, and it reports %v", resumed)
	}
}

func TestStepsAreNotReusedOnceASitesLinkLeadsElsewhere(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newTracingMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	change := func(script string) {
		must(t, exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; umask 22; `+script, site).Run())
	}
	change("for v in 1 2; do mkdir $v; echo $v >$v/lib; cp /bin/sh $v; done")
	reuses := func(b *api.Binding) bool {
		b.Reuse.Offers = []*api.Offer{{Vetted: true, Work: &api.Reused{Task: 1, Whole: true}}}
		return len(m.run(b).GetUsage().GetReused()) > 0
	}
	for _, script := range []string{
		"cd $1; cat lib", "ln -s $1 own; cat own/lib", `echo "#!$1/sh" >script; chmod +x script; ./script`,
		`echo "#!$1/sh" >inner; echo "#!$PWD/inner" >script; chmod +x inner script; ./script`,
		`[ -e state ] || { cp $1/lib state; exit 85; }; [ $TESS_ATTEMPT = 2 ]`,
	} {
		change("ln -sfn 1 current")
		b := shell(script, site+"/current")
		if b.Reuse = (&api.Reuse{KeepSteps: true}); strings.Contains(script, "state") {
			b.Program.Checkpoint = "state"
			m.run(b).ends(failed, "code 1")
			b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
		}
		m.storing(b)
		before := reuses(b)
		if change("ln -sfn 2 current"); !before || reuses(b) {
			t.Errorf("%s: it must be reused only before the change, and then it was: %t", script, before)
		}
	}
	b := shell("cat $1/lib; sleep 0.05; "+pause, site+"/current") // a file system's clock may lag by a tick
	b.Reuse = &api.Reuse{KeepSteps: true}
	if m.runDisturbed(b, Options{}, func(*Attempt) { change("ln -sfn 1 current") }).GetUsage().GetVetted() {
		t.Error("a job is vetted under which the link has changed")
	}
}

func TestStepsAreNotReusedOnceASitesFileHasChangedHoweverItWasReached(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newTracingMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	for _, script := range []string{
		"ln -s /etc l; cat l/lib; ln -sfn $1 l; cat l/lib", "ln -s $1 t; mv t l; cat l/lib", "ln -s t l; ln -s $1 t; cat l/lib",
		"cat ../../../../../../../..$1/lib", "mkdir d; ln -s $1 d/t; ln -s t d/l; mv d e; cat e/l/lib", "exec 3</; cat /dev/fd/3$1/lib",
	} {
		must(t, os.WriteFile(site+"/lib", []byte("old"), 0o644))
		b := shell(script, site)
		b.Reuse = &api.Reuse{KeepSteps: true}
		m.storing(b)
		b.Reuse.Offers = []*api.Offer{{Vetted: true, Work: &api.Reused{Task: 1, Whole: true}}}
		before := len(m.run(b).GetUsage().GetReused()) > 0
		if must(t, os.WriteFile(site+"/lib", []byte("newer"), 0o644)); !before || len(m.run(b).GetUsage().GetReused()) > 0 {
			t.Errorf("%s: it must be reused only before the change, and then it was: %t", script, before)
		}
	}
}
