package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

// HTCondorConfig is the htcondor section of a site's file.
type HTCondorConfig struct {
	CE        string   `yaml:"ce"`         // the `HOST[:PORT]` of an HTCondor-CE (default the local pool)
	TokenFile string   `yaml:"token_file"` // a file with a SciToken for it
	Submit    []string `yaml:"submit"`     // more lines for the submit file
}

// HTCondor runs each pilot as a job of this machine's schedd, which hands it to a compute entrypoint if there is one.
// Workers need share no folder with it.
type HTCondor struct {
	Job
	Config HTCondorConfig
}

const (
	scriptSuffix = ".sh"
	// The worker's copy of the script holds the token, and lies in the folder in which the pilot makes its own.
	// A job gets no PATH, so the pilot takes the shell's default to find nvidia-smi and apptainer.
	condorPreamble = `rm -f "$0"
export PATH`
)

// The values of JobStatus that matter here.
const (
	condorIdle, condorRunning, condorRemoved, condorCompleted, condorHeld, condorSendingOutput, condorSuspended = 1, 2, 3, 4, 5, 6, 7
)

func (h HTCondor) submitFile(name string) string {
	var file strings.Builder
	set := func(key string, value any) {
		if text := fmt.Sprint(value); text != "" && text != "0" {
			fmt.Fprintf(&file, "%s = %s\n", key, strings.ReplaceAll(text, "$", "$(DOLLAR)"))
		}
	}
	set("executable", h.file(name, scriptSuffix))
	set("initialdir", h.Logs)
	set("output", name+".log")
	set("error", name+".log")
	set("should_transfer_files", "yes")
	set("transfer_output_files", `""`)
	set("request_cpus", h.Cores)
	set("request_gpus", h.GPUs)
	set("request_memory", mebibytes(h.Memory))
	if disk := h.roomyDisk(); disk > 0 {
		set("request_disk", fmt.Sprint(mebibytes(disk), "M"))
	}
	set("want_graceful_removal", true)
	set("job_max_vacate_time", seconds(h.Notice))
	set("allowed_execute_duration", seconds(h.Time))
	set("MY.maxWallTime", minutes(h.Time))
	// For when the factory is gone.
	set("periodic_remove", fmt.Sprintf("JobStatus == %d && time() - EnteredCurrentStatus > 86400", condorHeld))
	set("batch_name", strings.TrimSuffix(h.Prefix, "-"))
	if h.Config.CE != "" {
		host, port, err := net.SplitHostPort(h.Config.CE)
		if err != nil {
			host, port = h.Config.CE, "9619"
		}
		set("universe", "grid")
		set("grid_resource", "condor "+host+" "+net.JoinHostPort(host, port))
		set("scitokens_file", h.Config.TokenFile)
		// An entrypoint's routes read these, and overwrite request_memory.
		set("MY.xcount", h.Cores)
		set("MY.maxMemory", mebibytes(h.Memory))
	}
	for _, line := range h.Config.Submit {
		file.WriteString(line + "\n")
	}
	// The name comes last, so that no line can hide a pilot from List.
	set("MY.TessPilot", strconv.Quote(name))
	return file.String() + "queue\n"
}

// Start implements Backend. HTCondor reads the script only when the job starts, so it stays until Sweep.
func (h HTCondor) Start(ctx context.Context, name string) error {
	if err := os.WriteFile(h.file(name, scriptSuffix), []byte(h.script(name, condorPreamble, "exec")), 0o700); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if _, err := run(ctx, h.submitFile(name), nil, "condor_submit", "-terse", "-maxjobs", "1", "-"); err != nil {
		return fmt.Errorf("condor_submit: %w", err)
	}
	return nil
}

// A condorJob is what List reads of a job's ad.
type condorJob struct {
	TessPilot, HoldReason, LastRejMatchReason string
	ClusterID, JobStatus, NumJobStarts        int
	GridResourceUnavailableTime               int64
}

func (h HTCondor) jobs(ctx context.Context, constraint string) (jobs []condorJob, err error) {
	out, err := run(ctx, "", nil, "condor_q", "-allusers", "-constraint", constraint, "-json",
		"-attributes", "TessPilot,HoldReason,LastRejMatchReason,ClusterId,JobStatus,NumJobStarts,GridResourceUnavailableTime")
	if err == nil && strings.TrimSpace(out) != "" {
		err = json.Unmarshal([]byte(out), &jobs)
	}
	if err != nil {
		return nil, fmt.Errorf("condor_q: %w", err)
	}
	return jobs, nil
}

// List implements Backend. A job that was removed counts until it has left its machine, and so the queue.
func (h HTCondor) List(ctx context.Context) (pilots []Pilot, err error) {
	jobs, err := h.jobs(ctx, fmt.Sprintf("substr(TessPilot, 0, %d) =?= %q && JobStatus != %d", len(h.Prefix), h.Prefix, condorCompleted))
	for _, job := range jobs {
		p := Pilot{Name: job.TessPilot, ID: strconv.Itoa(job.ClusterID), State: Pending}
		switch {
		case job.JobStatus == condorRunning || job.JobStatus == condorSendingOutput:
			p.State = Running
		case job.JobStatus == condorSuspended:
			p.State, p.Waits = Running, "HTCondor has suspended it"
		case job.JobStatus == condorHeld:
			p.Stuck = "HTCondor holds it: " + job.HoldReason
		case job.GridResourceUnavailableTime > 0:
			p.Stuck, p.MayStart = "the compute entrypoint does not answer, or refuses the token", true
		case job.JobStatus == condorIdle && job.NumJobStarts > 0:
			p.Stuck = "HTCondor has evicted it"
		case job.JobStatus == condorIdle:
			p.Waits = "HTCondor has it idle: " + cmp.Or(strings.TrimSpace(job.LastRejMatchReason), "no reason given")
		case job.JobStatus == condorRemoved:
			p.Waits = "HTCondor is removing it"
		default:
			p.Waits = fmt.Sprint("HTCondor gives it the JobStatus ", job.JobStatus)
		}
		pilots = append(pilots, p)
	}
	return pilots, err
}

// Stop implements Backend. It goes by the name, since a schedd that has lost its queue reuses ids.
func (h HTCondor) Stop(ctx context.Context, p Pilot) error {
	live := fmt.Sprintf("TessPilot =?= %q && JobStatus != %d && JobStatus != %d", p.Name, condorRemoved, condorCompleted)
	if _, err := run(ctx, "", nil, "condor_rm", "-constraint", live); err != nil { // as it does when there is no such job
		if jobs, listErr := h.jobs(ctx, live); listErr != nil || len(jobs) > 0 {
			return fmt.Errorf("condor_rm: %w", err)
		}
	}
	return nil
}

// Sweep implements Sweeper.
func (h HTCondor) Sweep(_ context.Context, listed []Pilot) error {
	return h.sweepFiles(scriptSuffix, listed)
}

// Lag implements Backend.
func (HTCondor) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (h HTCondor) Describe(name string) string {
	return h.submitFile(name) + "\nwhere the executable is\n\n" + h.redacted().script(name, condorPreamble, "exec")
}
