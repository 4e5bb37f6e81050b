package backend

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/units"
)

// mostNodes is the most that a job may ask for.
const mostNodes = 10_000

// NodeRange is how many nodes a job may have. It is written like 8-256, or 64.
type NodeRange struct{ Least, Most int }

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *NodeRange) UnmarshalYAML(node *yaml.Node) error {
	bounds := strings.SplitN(strings.ReplaceAll(node.Value, " ", ""), "-", 2)
	least, leastErr := strconv.Atoi(bounds[0])
	most, mostErr := strconv.Atoi(bounds[len(bounds)-1])
	if errors.Join(leastErr, mostErr) != nil || least < 1 || most < least || most > mostNodes {
		return fmt.Errorf("line %d: nodes must be a number or a range like 8-256, from 1 to %d", node.Line, mostNodes)
	}
	*r = NodeRange{least, most}
	return nil
}

// Backfill runs jobs of many whole nodes, with a pilot on each. A job names a range of nodes, and Slurm gives it as
// many as it can. It should do the same with time, but 22.05 to 25.05 give only the least, so that is raised to the hole's.
type Backfill struct {
	Slurm
	// Patient jobs are sized for no hole, and wait for any.
	Patient bool
}

// A job is named for its batch, this mark, and the most nodes that it may get, which squeue does not show.
// One that was sized for a hole adds the time by which it must start.
const nodesMark, holeMark = batchMark + "upto", batchMark + "by"

// crewSuffix ends the name of the file through which a job's pilots learn that one of them has work.
const crewSuffix = ".crew"

// onEachNode returns the pilots of a listed job. Until it has its nodes, it stands for as many as it may get.
func onEachNode(job Pilot, nodes string, allocated bool) (pilots []Pilot) {
	batch, count, many := strings.Cut(job.Name, nodesMark)
	if !many {
		return []Pilot{job}
	}
	count, by, _ := strings.Cut(count, holeMark)
	if seconds, err := strconv.ParseInt(by, 10, 64); err == nil {
		job.Missed = job.State == Pending && job.Stuck == "" && time.Now().Unix() > seconds
	}
	n, _ := strconv.Atoi(count)
	if got, err := strconv.Atoi(nodes); err == nil && allocated {
		n = got
	}
	job.ID, job.Allocation = job.Name, batch
	for _, job.Name = range Members(batch, min(max(n, 1), mostNodes)) {
		pilots = append(pilots, job)
	}
	return pilots
}

// shape lets a job outlive some of its nodes. With --ntasks-per-node, it would get only the fewest.
func (b Backfill) shape(n int) []string {
	shape := []string{fmt.Sprintf("--nodes=%d-%d", b.Nodes.Least, n), "--exclusive", "--no-kill", "--open-mode=append"}
	if b.Memory == 0 {
		shape = append(shape, "--mem=0") // all
	}
	return shape
}

// jobScript has each node run a pilot's whole script, which srun copies to every task's standard input.
func (b Backfill) jobScript(batch string) string {
	logs := "--output=" + strings.TrimSuffix(slurmPath(b.Log(batch+batchMark)), ".log") + "%t.log"
	node := b.script(batch+batchMark, "member=$SLURM_PROCID\nexport TESS_CREW="+cmdline.Join([]string{b.file(batch, crewSuffix)}), "exec")
	return fmt.Sprintf("#!/bin/sh\nset -e\n%s\n%s --ntasks=\"$SLURM_JOB_NUM_NODES\" --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --input=all --open-mode=append %s /bin/sh <<'TESS_NODE'\n%sTESS_NODE\n",
		slurmPreamble, slurmStep, cmdline.Join([]string{logs}), piped(node))
}

// Start implements Backend.
func (b Backfill) Start(ctx context.Context, batch string) error {
	_, err := b.StartBatch(ctx, batch, b.Nodes.Least)
	return err
}

// StartBatch implements Batcher. What Slurm itself says goes to the first pilot's log.
func (b Backfill) StartBatch(ctx context.Context, batch string, n int) ([]string, error) {
	names, job, now := Members(batch, n), fmt.Sprint(batch, nodesMark, n), time.Now()
	if b.MinTime > 0 && !b.Patient {
		free, err := b.freeTimes(ctx, now)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		if hole := units.Duration(b.holeTime(free, n)); hole > b.MinTime {
			b.MinTime, job = hole, fmt.Sprint(job, holeMark, now.Add(holeLasts).Unix())
		}
	}
	return names, b.submit(ctx, b.jobScript(batch), job, b.Log(names[0]), b.shape(n)...)
}

// Sweep implements Sweeper.
func (b Backfill) Sweep(_ context.Context, listed []Pilot) error {
	return b.sweepFiles(crewSuffix, listed)
}

// Describe implements Backend.
func (b Backfill) Describe(batch string) string {
	b.Job = b.redacted()
	return fed(b.sbatch(fmt.Sprint(batch, nodesMark, b.Nodes.Most), b.Log(Members(batch, 1)[0]), b.shape(b.Nodes.Most)...), b.jobScript(batch))
}
