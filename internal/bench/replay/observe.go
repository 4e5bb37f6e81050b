package replay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const (
	sampleEvery = 500 * time.Millisecond
	diskEvery   = 2 * time.Second
	wakeEvery   = 20 * time.Millisecond
)

func (m *machine) watchLinks(ctx context.Context) {
	for running := true; ; running = flow.Sleep(ctx, sampleEvery) == nil {
		if m.network != nil {
			m.log.Add(history.Entry{Links: m.network.Counts()})
		}
		m.log.Flush()
		if !running {
			return
		}
	}
}

func (m *machine) watchDisks(ctx context.Context) {
	peaks := map[string]int64{}
	for flow.Sleep(ctx, diskEvery) == nil {
		for name, p := range m.processes {
			if p.Kind == scenario.KindCache {
				var used int64
				eachFile(p.dir(), func(_ string, _, allocated int64) { used += allocated })
				peaks[name] = max(peaks[name], used)
			}
		}
	}
	for name, peak := range peaks {
		m.log.Add(history.Entry{Disk: &history.Disk{Cache: name, Bytes: peak}})
	}
}

// ticks are the machine's CPU times so far.
func ticks() (busy, all float64) {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, wait, irq, soft, steal float64
	_, _ = fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &wait, &irq, &soft, &steal)
	busy = user + nice + system + irq + soft + steal
	return busy, busy + idle + wait
}

func ownCPU() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// watchLoad finds out whether this machine, rather than the scenario, set the pace.
func (m *machine) watchLoad(ctx context.Context) {
	began, cpu := time.Now(), ownCPU()
	firstBusy, firstAll := ticks()
	busy, all := firstBusy, firstAll
	var samples, saturated float64
	late := []float64{0}
	for before := time.Now(); flow.Sleep(ctx, wakeEvery) == nil; before = time.Now() {
		late = append(late, (time.Since(before) - wakeEvery).Seconds())
		if len(late)%int(sampleEvery/wakeEvery) == 0 {
			nowBusy, nowAll := ticks()
			samples++
			if nowBusy-busy > 0.9*(nowAll-all) {
				saturated++
			}
			busy, all = nowBusy, nowAll
		}
	}
	slices.Sort(late)
	load := &history.Machine{
		Name: m.name, Cores: runtime.NumCPU(), OwnCores: (ownCPU() - cpu).Seconds() / time.Since(began).Seconds(),
		Busy: (busy - firstBusy) / max(1, all-firstAll), Saturated: saturated / max(1, samples), WakeP99S: late[len(late)*99/100],
	}
	load.Bottleneck = load.Saturated > 0.1 || load.WakeP99S > 0.05
	m.log.Add(history.Entry{Machine: load})
}

// copyAccessLogs puts what this machine's origins and caches sent to regions after `from` into the history.
func (m *machine) copyAccessLogs(from time.Time) error {
	names := map[string]string{}
	for _, f := range m.scenario.Files {
		names[f.Path()] = f.Name
	}
	type line struct {
		history.Sent
		TimeNs int64  `json:"time_ns"`
		Path   string `json:"path"`
	}
	for _, name := range slices.Sorted(maps.Keys(m.processes)) {
		var lines []line
		if err := scenario.ReadLines(accessLog(m.out, name), line{}, &lines); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, l := range lines {
			if at := unjumped(time.Unix(0, l.TimeNs), from, time.Since(from)); at.After(from) {
				l.File = names[l.Path]
				if m.processes[name].Kind == scenario.KindCache {
					l.Lender = name
				}
				m.log.Later(at, func() history.Entry { return history.Entry{Sent: &l.Sent} })
			}
		}
	}
	return nil
}

// unjumped corrects a log's time that is far outside the night, as when its clock had been moved by whole hours.
// That is exact for a night of up to half an hour.
func unjumped(at, from time.Time, night time.Duration) time.Time {
	off := at.Sub(from.Add(night / 2))
	if off.Abs() < night/2+time.Hour/2 {
		return at
	}
	return at.Add(-off.Round(time.Hour))
}
