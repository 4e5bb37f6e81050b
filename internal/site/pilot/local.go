package pilot

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/job"
)

// Rehearsal is a job to run on this machine, outside the grid.
type Rehearsal struct {
	Dialer *dial.Dialer
	Job    *api.RehearseResponse
	// Dir gets the outputs, stdout and stderr.
	Dir string
	// Mounts are shown to the job, as a site's would be.
	Mounts         []string
	Stdout, Stderr io.Writer
	// Probe, if set, has only a part of the job run.
	Probe *job.Probe
}

// RunLocal runs a job from its start just as a pilot would, reading through the
// region's caches. It saves and commits nothing. The report says how the job ended.
func RunLocal(ctx context.Context, r Rehearsal) (*api.Report, error) {
	if err := os.MkdirAll(r.Dir, 0o777); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp(r.Dir, ".tess-run-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(scratch)
	cfg := Config{Dir: scratch, Name: "local", Mounts: r.Mounts, AnyUser: true, oneJob: true}
	cfg.GPUs = fmt.Sprint(r.Job.GetBinding().GetNeeds().GetResources().GetGpus())
	for _, tag := range r.Job.GetBinding().GetNeeds().GetTags() {
		// The job's author names the repository, never a folder of this machine.
		if repo, ok := strings.CutPrefix(tag, api.CVMFSTag); ok && !strings.Contains(repo, "=") {
			cfg.CVMFS = append(cfg.CVMFS, repo)
		}
	}
	p, err := New(cfg)
	if err != nil {
		return nil, err
	}
	defer p.Close()
	caches := cacheclient.New(r.Dialer, r.Job.GetRegion(), r.Job.GetDirectory)
	caches.GiveUp = 30 * time.Second
	defer caches.Close()
	runner, err := p.newRunner(caches, nil, r.Job.GetDirectory)
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	attempt := runner.NewAttempt(r.Job.GetBinding(), job.Options{Stdout: r.Stdout, Stderr: r.Stderr, Probe: r.Probe})
	defer attempt.Close()
	report, result := attempt.Run(ctx)
	if result == nil {
		return report, ctx.Err()
	}
	return report, extract(result, r.Dir)
}

func extract(result *parcel.Parcel, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	whole := result.Open()
	defer whole.Close()
	rest := &io.LimitedReader{R: whole, N: result.Size}
	return result.Unpack(root, result.Files, func(offset int64) io.Reader {
		_, _ = io.CopyN(io.Discard, rest, offset-(result.Size-rest.N)) // a short skip fails the file's hash
		return rest
	})
}
