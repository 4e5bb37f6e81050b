package control

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/localgrid"
)

// nightsKept is how long a night's tasks stay before their users remove them.
const nightsKept = 7

// NightResult describes the matchmakers at the end of one of many nights. Times are zero on nights when they were not taken.
type NightResult struct {
	Night       int     `json:"night"`
	Commits     int64   `json:"commits"` // since the first night began
	CommitsPerS float64 `json:"commits_per_s"`
	Leader      string  `json:"leader"`
	LeaderRSS   int64   `json:"leader_rss_bytes"`
	DiskBytes   int64   `json:"disk_bytes"`          // the leader's: its state, its log, and what has yet to be compacted
	StoredBytes int64   `json:"stored_bytes"`        // the first store's, which holds the archived visits
	RestartS    float64 `json:"restart_s,omitempty"` // until a follower that was killed votes again
	ReplaceS    float64 `json:"replace_s,omitempty"` // the same with its disk emptied
}

// month runs nights back to back, at full speed.
func (r *run) month(ctx context.Context) (err error) {
	f, start := r.fleet, r.fleet.committed.Load()
	newest := []uint64{0} // the last task of each night
	var old []uint64
	for night := 1; night <= r.Nights; night++ {
		began, before := time.Now(), f.committed.Load()
		f.setPace(1e9, fullSpeedWindow)
		if night > nightsKept {
			for task := newest[night-nightsKept-1] + 1; task <= newest[night-nightsKept]; task++ {
				old = append(old, task)
			}
			if old, err = r.users.remove(ctx, old); err != nil {
				return err
			}
		}
		for goal := start + int64(night*r.NightJobs); f.committed.Load() < goal; {
			seen := f.committed.Load()
			if err := errors.Join(r.await(ctx, "jobs commit", func() bool { return f.committed.Load() > seen }), flow.Sleep(ctx, 50*time.Millisecond)); err != nil {
				return err
			}
		}
		result := NightResult{Night: night, Commits: f.committed.Load() - start, CommitsPerS: float64(f.committed.Load()-before) / time.Since(began).Seconds()}
		page, err := r.grid.admin.Tasks.ListTasks(ctx, &api.ListTasksRequest{AllUsers: true, Limit: 1})
		if err != nil {
			return err
		}
		newest = append(newest, page.GetTasks()[0].GetTask())
		if err := r.morning(ctx, &result); err != nil {
			return err
		}
		r.Progress("%+v", result)
		r.result.Nights = append(r.result.Nights, result)
	}
	return r.quiesce(ctx)
}

// morning measures the matchmakers. Once a week and after the last night it restarts a follower, and then replaces it.
func (r *run) morning(ctx context.Context, result *NightResult) error {
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	result.Leader, result.DiskBytes, result.StoredBytes = leader.Name, folderBytes(leader.Dir), folderBytes(r.grid.Process(storeName(0)).Dir)
	result.LeaderRSS, _ = proc.Memory(leader.PID)
	if result.Night%nightsKept != 1 && result.Night != r.Nights {
		return nil
	}
	all := r.grid.Processes()
	follower := all[slices.IndexFunc(all, func(p localgrid.Process) bool { return p.Role == leader.Role && p.Name != leader.Name })]
	comeBack := func(meanwhile func() error) (float64, error) {
		r.grid.Kill(follower.Name)
		err, began := meanwhile(), time.Now()
		err = errors.Join(err, r.grid.Start(follower.Name), r.awaitVoter(ctx, follower))
		return time.Since(began).Seconds(), err
	}
	if err := r.quiesce(ctx); err != nil {
		return err
	}
	if result.RestartS, err = comeBack(func() error { return nil }); err == nil {
		result.ReplaceS, err = comeBack(func() error { return os.RemoveAll(follower.Dir) })
	}
	return err
}

func folderBytes(dir string) (sum int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error { // files come and go meanwhile
		if entry == nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum
}

// remove removes those of the tasks that have ended, and returns the others.
func (u *users) remove(ctx context.Context, tasks []uint64) ([]uint64, error) {
	err := flow.Parallel(ctx, len(tasks), callers, func(ctx context.Context, i int) error {
		status, err := u.admin.Tasks.Status(ctx, &api.StatusRequest{Task: tasks[i]})
		if err == nil && status.GetEndedMs() == 0 {
			return nil
		}
		if err == nil {
			u.removed.Add(int64(status.GetCommitted()))
			_, err = u.admin.Tasks.Control(ctx, &api.ControlRequest{Action: "rm", Task: tasks[i], Key: client.NewKey()})
		}
		tasks[i] = 0
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(tasks, func(task uint64) bool { return task == 0 }), err
}
