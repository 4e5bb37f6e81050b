package jobsbench

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/tess/client"
)

// saveEvery is shorter than the default, which only scales the work lost with no notice.
const saveEvery = 10 * time.Second

// worker prints the time at each tick of its work, and keeps 100 MB of state,
// as a real job does. What it printed after its last save is lost with that
// work, so its committed log shows both the loss and the restart. It ends at
// its first tick on a second machine.
const worker = `trap 'date +%s.%N >> state; exit 85' TERM
[ -e state ] || head -c 100000000 /dev/urandom > state
echo $TESS_ATTEMPT $(date +%s.%N)
while [ $TESS_ATTEMPT = 1 ]; do sleep 0.05 & wait; echo 1 $(date +%s.%N); done`

// reclaims takes a job's machine with notice and without, with default leases and a free slot elsewhere.
func (b *bench) reclaims() error {
	admin, err := client.New(b.grid.Config)
	if err != nil {
		return err
	}
	defer admin.Close()
	for range b.Repeats {
		if err := b.reclaim(admin, "notice", syscall.SIGTERM); err != nil {
			return err
		}
		if err := b.reclaim(admin, "kill", syscall.SIGKILL); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) reclaim(admin *client.Client, name string, signal syscall.Signal) error {
	task, err := b.tess("submit", "--count", "1", "--checkpoint", "state", "--save-every", saveEvery.String(), "--", "sh", "-c", worker)
	if err != nil {
		return err
	}
	id, err := strconv.ParseUint(task, 10, 64)
	if err != nil {
		return err
	}
	time.Sleep(saveEvery*3/2 + rand.N(saveEvery))
	job, err := admin.Job(b.ctx, id, 0)
	if err != nil || len(job.GetAttempts()) != 1 {
		return fmt.Errorf("the job is not in its first attempt: %v: %w", job.GetAttempts(), err)
	}
	pilot, taken := job.GetAttempts()[0].GetPilot(), seconds(time.Now())
	b.grid.Signal(pilot, signal)
	if _, err := b.tess("wait", task); err != nil {
		return err
	}
	log, err := b.tess("logs", "--stdout", task)
	if err != nil {
		return err
	}
	lines := strings.Split(log, "\n")
	var saved, resumed float64
	if _, err := fmt.Sscanf(strings.Join(lines[max(len(lines)-2, 0):], "\n"), "1 %g\n2 %g", &saved, &resumed); err != nil {
		return fmt.Errorf("the job did not resume from a save: %w", err)
	}
	b.report(name+"_lost_work_s", max(taken-saved, 0))
	b.report(name+"_to_restart_s", resumed-taken)
	b.grid.Wait(pilot)
	return b.grid.Start(pilot)
}
