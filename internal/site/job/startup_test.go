package job

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

// Its start takes longer than an interval, and every save stops it for long.
func TestASlowStarterWorksForAnIntervalBetweenRestarts(t *testing.T) {
	b := savingLive(`asked=; trap asked=1 USR1; n=$(cat ckpt/n 2>/dev/null || echo 0); sleep 3
while [ $n -lt 8 ]; do n=$((n+1)); [ -z "$asked" ] || { asked=; echo $n >new; mv new ckpt/n; }; sleep 0.15; done; echo $n >out`)
	b.Program.SaveEveryS = 2
	m := newMachine(t)
	var saves atomic.Int64
	m.onSave = func(context.Context) error {
		saves.Add(1)
		time.Sleep(2 * longStop)
		return nil
	}
	m.run(b).gives(map[string]string{"out": "8\n"})
	if saves.Load() > 3 {
		t.Errorf("it took %d saves for 8 events", saves.Load())
	}
}
