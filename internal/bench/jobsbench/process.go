package jobsbench

import (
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

// pilotMemory reports the first pilot's resident memory, the binary's shared pages included.
func (b *bench) pilotMemory(name string) {
	resident, _ := proc.Memory(b.pilots()[0].PID)
	b.report(name, float64(resident)/1e6)
}
