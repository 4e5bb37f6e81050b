package jobsbench

import (
	"slices"
	"time"

	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/localgrid"
)

// cpuByRole returns the CPU seconds used so far by each role's processes and all that they started.
func (b *bench) cpuByRole() map[string]float64 {
	used := map[string]float64{}
	for _, p := range b.grid.Processes() {
		used[p.Role] += proc.FamilyCPUSeconds(p.PID)
	}
	return used
}

func (b *bench) pilots() (pilots []localgrid.Process) {
	for _, p := range b.grid.Processes() {
		if p.Role == localgrid.Pilot {
			pilots = append(pilots, p)
		}
	}
	return pilots
}

// idleMemory reports the first pilot's resident memory, the binary's shared pages included.
// That rises and falls with each renewal of its lease, so it is followed for as long as one takes.
func (b *bench) idleMemory() {
	var samples []float64
	for end := time.Now().Add(time.Duration(localgrid.DefaultShape().Lease) / 3); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		resident, _ := proc.Memory(b.pilots()[0].PID)
		samples = append(samples, float64(resident)/1e6)
	}
	slices.Sort(samples)
	b.report("idle_pilot_mb", samples[len(samples)/2])
	b.report("idle_pilot_peak_mb", samples[len(samples)-1])
}
