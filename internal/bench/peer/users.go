package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// submissions groups the jobs that arrive together, in time order.
func (n *night) submissions() (due [][]*queued) {
	byTime := map[float64][]*queued{}
	for _, t := range n.scenario.Tasks() {
		for _, i := range t.Jobs {
			j := newQueued(n.scenario.Jobs[i], n.archive, n.broker.meanS)
			j.small, byTime[j.SubmitS] = len(t.Jobs) < smallTask, append(byTime[j.SubmitS], j)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(byTime)) {
		due = append(due, byTime[at])
	}
	return due
}

// submit queues jobs as one cluster. All belong to one user, so fair share costs no claim.
func (n *night) submit(ctx context.Context, jobs []*queued) error {
	n.submitting.Lock()
	defer n.submitting.Unlock()
	var text strings.Builder
	fmt.Fprintf(&text, "executable = %s\ntransfer_executable = false\nshould_transfer_files = yes\nenvironment = %q\nrequest_disk = 1024\nmax_retries = %d\nperiodic_release = true\n",
		n.path("bin", "tessbench"), strings.Join(n.jobEnvironment(), " "), tries-1)
	n.mu.Lock()
	for _, j := range jobs {
		j.route = n.broker.route(j)
		text.WriteString(j.description(n.socket(), n.SaveEvery*n.scenario.CheckpointIntervalS))
	}
	n.mu.Unlock()
	out, err := n.tool(ctx, text.String(), "condor_submit", "-terse")
	if err != nil {
		return err
	}
	first, _, _ := strings.Cut(out, ".")
	cluster, err := strconv.ParseUint(first, 10, 64)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.jobs = append(n.jobs, jobs...)
	for i, j := range jobs {
		j.record.Task, j.record.Number = cluster, uint32(i)
	}
	n.log.Add(history.Entry{Submit: &history.Submit{Key: first, Jobs: len(jobs), Task: cluster}})
	return err
}

// operate submits jobs on time and, under Managed, edits those that wait.
func (n *night) operate(ctx context.Context, due [][]*queued) error {
	if n.Policy == Managed {
		n.running.Go(func() {
			for flow.Sleep(ctx, cycle) == nil {
				n.manage(ctx)
			}
		})
	}
	for len(due) > 0 {
		if err := flow.Sleep(ctx, scenario.Seconds(due[0][0].SubmitS-n.now())); err != nil {
			return err
		}
		var jobs []*queued
		for ; len(due) > 0 && due[0][0].SubmitS <= n.now(); due = due[1:] {
			jobs = append(jobs, due[0]...)
		}
		if err := n.submit(ctx, jobs); err != nil {
			return err
		}
	}
	return nil
}

// manage is one cycle of Managed. It orders copies, empties pilots for wide jobs, and edits waiting jobs with one command for each route.
func (n *night) manage(ctx context.Context) {
	changed := map[route][]*queued{}
	n.mu.Lock()
	n.broker.replicate(n.jobs, n.now())
	n.broker.reroute(n.jobs, func(j *queued, to route) { changed[to] = append(changed[to], j) })
	var crowded []string
	for _, name := range n.broker.crowded(n.jobs, n.now()) {
		crowded = append(crowded, n.addresses[name])
	}
	n.mu.Unlock()
	for _, address := range crowded {
		n.running.Go(func() { _, _ = n.tool(ctx, "", "condor_vacate", "-addr", address) }) // it may have gone, or be paused
	}
	routes := slices.Collect(maps.Keys(changed))
	_ = flow.Parallel(ctx, len(routes), 4, func(ctx context.Context, i int) error {
		to, args := routes[i], []string{}
		for _, j := range changed[to] {
			args = append(args, j.id())
		}
		// It fails if one of them has ended meanwhile, and the rest then wait for the next cycle.
		if _, err := n.tool(ctx, "", "condor_qedit", append(args, "Regions="+strconv.Quote(to.regions), "JobPrio="+strconv.Itoa(to.priority))...); err != nil {
			n.say("%v", err)
			return nil
		}
		for _, j := range changed[to] {
			j.route = to
		}
		return nil
	})
}

// A tail reads a file that is growing, until over is closed.
type tail struct {
	file io.Reader
	over <-chan struct{}
}

func (t tail) Read(b []byte) (int, error) {
	for {
		if n, err := t.file.Read(b); !errors.Is(err, io.EOF) {
			return n, err
		}
		select {
		case <-t.over:
			return 0, errOver
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// follow reads HTCondor's log until all jobs have ended, or over is closed.
func (n *night) follow(ctx context.Context, over <-chan struct{}) error {
	file, err := os.Open(n.path("central", "events"))
	if err != nil {
		return err
	}
	defer file.Close()
	regions := map[string]string{}
	for name, p := range n.pilots {
		regions[name] = p.region.Name
	}
	var known uint64 // the newest cluster
	for events, left := json.NewDecoder(tail{file, over}), len(n.scenario.Jobs); left > 0; {
		var e event
		if err := events.Decode(&e); errors.Is(err, errOver) {
			break
		} else if err != nil {
			return fmt.Errorf("read HTCondor's log: %w", err)
		}
		if e.Cluster > known {
			n.submitting.Lock()
			known = e.Cluster
			n.submitting.Unlock()
		}
		n.mu.Lock()
		if i := slices.IndexFunc(n.jobs, func(j *queued) bool { return j.record.Task == e.Cluster && j.record.Number == e.Proc }); i >= 0 {
			j := n.jobs[i]
			if j.apply(e, n.now(), regions); j.record.Ended() {
				n.jobs, n.ended, left = slices.Delete(n.jobs, i, i+1), append(n.ended, j), left-1
			} else if e.Type == started {
				r := n.broker.region(j.running().Region)
				n.addresses[j.running().Pilot] = e.ExecuteHost
				n.running.Go(func() { n.readAhead(ctx, r, j) })
			}
		}
		n.mu.Unlock()
	}
	return nil
}
