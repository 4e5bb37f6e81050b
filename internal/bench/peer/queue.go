package peer

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/scenario"
)

// tries is as many as tess gives a job.
const tries = scenario.MostCrashes + 1

const smallTask = 5

// A queued job is one of the scenario's, with HTCondor's account of it.
type queued struct {
	*scenario.Job
	reads  []read
	bytes  float64 // of the blocks that they touch
	small  bool    // its task has fewer than smallTask jobs
	route  route
	record history.Job // its task is HTCondor's cluster, and its number the process
	idleS  float64     // since when it has waited
}

// newQueued gives a job that has no estimate that of the mean job.
func newQueued(j scenario.Job, archive *scenario.Archive, meanS float64) *queued {
	j.EstimateS = cmp.Or(j.EstimateS, meanS)
	q := &queued{Job: &j, record: history.Job{Name: j.Name}, idleS: j.SubmitS}
	for _, name := range j.Inputs {
		f := archive.File(name)
		want := newRead(archive, f, slices.Concat(archive.Opening(&j, f), archive.Placed(f, archive.Reads(&j, f)))...)
		q.reads, q.bytes = append(q.reads, want), q.bytes+want.bytes()
	}
	return q
}

func (j *queued) id() string { return fmt.Sprintf("%d.%d", j.record.Task, j.record.Number) }

// running returns the attempt that has not ended, or nil.
func (j *queued) running() *history.Attempt {
	if n := len(j.record.Attempts); n > 0 && j.record.Attempts[n-1].Outcome == "" {
		return &j.record.Attempts[n-1]
	}
	return nil
}

// description is the job's part of a submit file. saveS is the time between its saves.
//
// A claim passes from job to job without the negotiator, but only to one that needs all of its cores, and any memory beyond their share.
func (j *queued) description(socket string, saveS float64) string {
	saves, rank := "checkpoint_exit_code = 85\nwhen_to_transfer_output = ON_EXIT_OR_EVICT\ntransfer_output_files = "+job.StateFile, "0"
	if !j.Checkpoints {
		saves, rank, saveS = "when_to_transfer_output = ON_EXIT\ntransfer_output_files = \"\"", "!TARGET.Reclaimable", 0
	}
	var inputs []string
	for _, want := range j.reads {
		inputs = append(inputs, want.file.Origin+"/"+want.file.Path())
	}
	return fmt.Sprintf(`arguments = %s %g %s %s %s
request_cpus = %d
request_memory = %d
+Regions = %q
priority = %d
requirements = stringListMember(TARGET.Region, MY.Regions) && TARGET.Cards >= %d && (TARGET.DynamicSlot =!= true || `+
		`TARGET.Cpus == RequestCpus && TARGET.Memory <= max({RequestMemory, RequestCpus * TARGET.MemoryPerCore}))
rank = %s
%s
queue
`, Command, saveS, socket, j.Name, strings.Join(inputs, " "), j.Cores, max(j.MemoryMB, 1), j.route.regions, j.route.priority, j.GPUs, rank, saves)
}

const started = "ExecuteEvent"

// An event is one of those in HTCondor's log of jobs, in its JSON form.
type event struct {
	Type               string `json:"MyType"`
	Cluster            uint64
	Proc               uint32
	ExecuteHost        string
	ExecuteProps       struct{ CondorScratchDir string }
	TerminatedNormally bool
	ReturnValue        int
	HoldReason         string
}

// place reads a job's folder, which is PILOT/LIFE/execute/dir_PID. No two attempts have the same.
func place(sandbox string) (pilot, attempt string) {
	life := filepath.Dir(filepath.Dir(sandbox))
	pilot = filepath.Base(filepath.Dir(life))
	return pilot, pilot + "_" + filepath.Base(life) + "_" + filepath.Base(sandbox)
}

// apply brings the job's record up to date. regions gives each pilot's.
func (j *queued) apply(e event, nowS float64, regions map[string]string) {
	end := func(outcome string) {
		if a := j.running(); a != nil {
			a.EndedS, a.Outcome, a.Reason, j.idleS = nowS, outcome, e.Type+e.HoldReason, nowS
		}
	}
	switch e.Type {
	case started:
		end("lost")
		pilot, attempt := place(e.ExecuteProps.CondorScratchDir)
		id := job.AttemptName(fmt.Sprint(j.record.Task), fmt.Sprint(j.record.Number), attempt, "")
		j.record.Attempts = append(j.record.Attempts, history.Attempt{ID: id, Pilot: pilot, Region: regions[pilot], BoundS: nowS})
	case "JobTerminatedEvent":
		if e.TerminatedNormally && e.ReturnValue == 0 {
			end(history.Succeeded)
			j.record.State = history.Committed
		} else {
			end(history.Failed)
			j.record.State, j.record.Reason = history.Failed, fmt.Sprint("exit code ", e.ReturnValue)
		}
	case "JobEvictedEvent":
		if e.TerminatedNormally { // and it has tries left
			end(history.Failed)
		}
		end("reclaimed")
	case "JobReconnectFailedEvent", "ShadowExceptionEvent", "JobHeldEvent":
		end("lost")
	}
}
