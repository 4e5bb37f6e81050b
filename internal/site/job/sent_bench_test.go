package job

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkAStepWithManySentFiles gives the pilot's CPU time for each step of a job that sends as many files as a small environment has.
func BenchmarkAStepWithManySentFiles(b *testing.B) {
	files := map[string]string{"env/": "", "env/lib/": "", "env/lib/python/": "", "env/lib/python/packages/": ""}
	for i := range 11_000 {
		dir := fmt.Sprintf("env/lib/python/packages/p%d/", i/10)
		files[dir], files[fmt.Sprint(dir, "module", i)] = "", "x"
	}
	m := newMachine(b)
	job := shell("true", "{slice}")
	job.Bundle, job.Program.Slices, job.Needs.Resources.DiskBytes = m.tree(files), 1, 1<<30
	m.run(job)
	cpu := func() time.Duration {
		var used unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &used)
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	start := cpu()
	b.ResetTimer()
	job.Program.Slices = uint32(b.N)
	m.run(job).gives(nil)
	b.StopTimer()
	b.ReportMetric(float64((cpu()-start).Milliseconds())/float64(b.N), "cpu-ms/op")
}
