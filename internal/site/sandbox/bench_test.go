package sandbox

import (
	"fmt"
	"io"
	"os"
	"testing"
)

// BenchmarkTracing runs programs in one sandbox. cpu-µs is theirs and the supervisor's together.
func BenchmarkTracing(b *testing.B) {
	for _, load := range []struct {
		name string
		args []string
	}{
		{"trivial", []string{"/bin/true"}},
		{"10000-writes", []string{"sh", "-c", "dd if=/dev/zero of=/tmp/out bs=1 count=5000 2>&-"}},
		{"10000-lines", []string{"awk", "BEGIN { for (i = 0; i < 10000; i++) { print i; fflush() } }"}},
		{"10000-reads", []string{"sh", "-c", "head -c 32M /dev/zero >/tmp/in; for i in $(seq 10); do dd if=/tmp/in of=/dev/null bs=32K 2>&-; done"}},
		{"pipeline", []string{"sh", "-c", "seq 1000000 | awk '{ print $1 }' | grep 7 >out"}},
	} {
		for _, untraced := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/traced=%v", load.name, !untraced), func(b *testing.B) {
				h := newHost(b, Config{})
				c, err := h.Acquire(Tenant{User: "ada"})
				must(b, err)
				defer h.Release(c)
				cmd := script("", io.Discard)
				cmd.Args, cmd.Untraced = load.args, untraced
				var cpu int64
				for b.Loop() {
					result, err := c.Run(b.Context(), cmd)
					must(b, err)
					cpu += int64(result.CPU)
				}
				for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", c.supervisor.Pid)) {
					stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/schedstat", c.supervisor.Pid, thread))
					var own int64
					_, _ = fmt.Sscan(string(stat), &own)
					cpu += own
				}
				b.ReportMetric(float64(cpu)/1e3/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
