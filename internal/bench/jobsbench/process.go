package jobsbench

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/localgrid"
)

// tick is the unit of CPU time in /proc, the same on every Linux.
const tick = 10 * time.Millisecond

// cpuByRole returns the CPU time used so far by each role's processes and all that they started.
func (b *bench) cpuByRole() map[string]time.Duration {
	used := map[string]time.Duration{}
	for _, p := range b.grid.Processes() {
		used[p.Role] += familyCPU(strconv.Itoa(p.PID))
	}
	return used
}

// familyCPU skips a process that ends while it looks: that one's time goes to its parent.
func familyCPU(pid string) (used time.Duration) {
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 14 {
		for _, field := range fields[11:15] { // user and system time, its own and its ended children's
			ticks, _ := strconv.Atoi(field)
			used += time.Duration(ticks) * tick
		}
	}
	lists, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			used += familyCPU(child)
		}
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
func (b *bench) pilotMemory(name string) error {
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", b.pilots()[0].PID))
	if err != nil {
		return err
	}
	var size, resident int
	if _, err := fmt.Sscan(string(statm), &size, &resident); err != nil {
		return err
	}
	b.report(name, float64(resident*os.Getpagesize())/1e6)
	return nil
}
