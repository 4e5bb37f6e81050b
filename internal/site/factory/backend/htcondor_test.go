package backend

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/factory/backend/peertest"
)

// awaitListed waits for a pilot whose fields, as they are printed, hold some text.
func awaitListed(t *testing.T, b Backend, name, text string) (p Pilot) {
	t.Helper()
	waittest.Until(t, name+" to be listed with "+text, func() bool {
		pilots, err := b.List(t.Context())
		check(t, err)
		return slices.ContainsFunc(pilots, func(listed Pilot) bool {
			p = listed
			return p.Name == name && strings.Contains(fmt.Sprintf("%+v", p), text)
		})
	})
	return p
}

func contains(t *testing.T, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
}

func TestRealHTCondor(t *testing.T) {
	pool := peertest.HTCondor(t)
	pool.Expose("condor_submit", "condor_q", "condor_rm")
	job := newJob(t, pool.Dir)
	job.Logs, job.Notice = pool.Dir+"/odd $(name), here", 30*time.Second
	pool.Run("mkdir", job.Logs)
	open := func(cfg HTCondorConfig) func(Job) Backend {
		return func(job Job) Backend { return asPoolUser{HTCondor{job, cfg}} }
	}
	t.Run("in the pool", func(t *testing.T) { conforms(t, job, open(HTCondorConfig{})) })

	t.Run("requests and holds", func(t *testing.T) {
		job := job
		job.GPUs, job.Disk, job.Setup = 2, 1<<30, "printenv PATH"
		h := open(HTCondorConfig{})(job)
		check(t, h.Start(t.Context(), "tess-a-3"))
		contains(t, awaitFile(t, pool.Dir+"/tess-a-3.began"), "--gpus\n2\n", "GPU-a", "GPU-b")
		contains(t, pool.Run("condor_q", "-af", "RequestCpus", "RequestMemory", "RequestDisk", "AllowedExecuteDuration"), "2 1024 1310720 3600")
		pool.Run("condor_hold", "-all", "-reason", "over its quota")
		held := awaitListed(t, h, "tess-a-3", "Stuck:HTCondor holds it: over its quota")
		check(t, HTCondor{Job: job}.Sweep(t.Context(), []Pilot{held}), h.Stop(t.Context(), held))
		if scripts, _ := filepath.Glob(job.Logs + "/tess-a-*.sh"); len(scripts) != 1 || filepath.Base(scripts[0]) != "tess-a-3.sh" {
			t.Errorf("with one pilot listed, these scripts are kept: %q", scripts)
		}
	})

	// The pool's own schedd stands for the entrypoint's. The job reaches it through a real grid manager.
	t.Run("through an entrypoint", func(t *testing.T) {
		job := job
		job.Setup = "echo from the worker >&2"
		contains(t, open(HTCondorConfig{CE: "ce.invalid"})(job).Describe("tess-a-4"), "grid_resource = condor ce.invalid ce.invalid:9619\n")
		schedd := pool.Run("condor_status", "-schedd", "-af", "Name") // only root's is named for its host
		far := open(HTCondorConfig{CE: pool.Address(), Submit: []string{"grid_resource = condor " + schedd + " " + pool.Address()}})(job)
		gone := open(HTCondorConfig{CE: fmt.Sprint("127.0.0.1:", nodetest.FreePorts(t, 1))})(job)
		check(t, far.Start(t.Context(), "tess-a-4"), gone.Start(t.Context(), "tess-a-5"))
		awaitListed(t, far, "tess-a-4", "State:running")
		contains(t, pool.Run("condor_q", "-constraint", `JobUniverse == 5 && TessPilot == "tess-a-4"`, "-af", "RequestCpus", "xcount", "maxMemory", "maxWallTime"), "2 2 1024 60")
		contains(t, awaitFile(t, pool.Dir+"/tess-a-4.began"), token)
		check(t, os.WriteFile(pool.Dir+"/tess-a-4.quit", nil, 0o644))
		contains(t, awaitFile(t, job.Log("tess-a-4")), "from the worker")
		check(t, gone.Stop(t.Context(), awaitListed(t, gone, "tess-a-5", "Stuck:the compute entrypoint does not answer")))
	})

	t.Run("without a schedd", func(t *testing.T) {
		pool.Stop()
		waittest.Until(t, "the list to fail", func() bool {
			_, err := HTCondor{Job: job}.List(t.Context())
			return err != nil
		})
	})
}

// asPoolUser gives a script to the owner of its folder. A root test's commands run as that user, as a whole factory would.
type asPoolUser struct{ HTCondor }

func (h asPoolUser) Start(ctx context.Context, name string) error {
	script := h.file(name, scriptSuffix)
	return cmp.Or(os.WriteFile(script, nil, 0o700), exec.Command("chown", "--reference", h.Logs, script).Run(), h.HTCondor.Start(ctx, name))
}
