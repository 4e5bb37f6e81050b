// Package watch records the links and the machine while a night runs.
package watch

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

const (
	sampleEvery = 500 * time.Millisecond
	wakeEvery   = 20 * time.Millisecond
	leastPause  = 250 * time.Millisecond
)

// Links records the counts of the network, if there is one, and flushes the history, until ctx ends.
func Links(ctx context.Context, log *history.Writer, network *shaper.Network) {
	for running := true; ; running = flow.Sleep(ctx, sampleEvery) == nil {
		if network != nil {
			log.Add(history.Entry{Links: network.Counts()})
		}
		log.Flush()
		if !running {
			return
		}
	}
}

// ticks are the times so far of the cores that this process may use. Idle cores that it may not would hide saturation.
func ticks() (busy, all float64) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	stat, _ := os.ReadFile("/proc/stat")
	return sumTicks(string(stat), allowed.IsSet)
}

func sumTicks(stat string, allowed func(core int) bool) (busy, all float64) {
	for line := range strings.Lines(stat) {
		var name string
		var user, nice, system, idle, wait, irq, soft, steal float64
		_, _ = fmt.Sscan(line, &name, &user, &nice, &system, &idle, &wait, &irq, &soft, &steal)
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && allowed(core) {
			used := user + nice + system + irq + soft + steal
			busy, all = busy+used, all+used+idle+wait
		}
	}
	return busy, all
}

func ownCPU() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// Load finds out whether this machine, rather than the scenario, set the pace.
func Load(ctx context.Context, log *history.Writer, name string) {
	began, cpu := time.Now(), ownCPU()
	firstBusy, firstAll := ticks()
	busy, all := firstBusy, firstAll
	var samples, saturated float64
	var pauses []scenario.Span
	late := []float64{0}
	for before := time.Now(); flow.Sleep(ctx, wakeEvery) == nil; before = time.Now() {
		now := time.Now()
		late = append(late, (now.Sub(before) - wakeEvery).Seconds())
		if now.Sub(before) > leastPause {
			pauses = append(pauses, scenario.Span{From: log.Seconds(before), To: log.Seconds(now)})
		}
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
		Name: name, Cores: runtime.NumCPU(), OwnCores: (ownCPU() - cpu).Seconds() / time.Since(began).Seconds(),
		Busy: (busy - firstBusy) / max(1, all-firstAll), Saturated: saturated / max(1, samples), WakeP99S: late[len(late)*99/100],
		Pauses: pauses,
	}
	load.Bottleneck = load.Saturated > 0.1 || load.WakeP99S > 0.05
	log.Add(history.Entry{Machine: load})
}
