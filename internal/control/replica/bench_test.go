package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// BenchmarkPropose commits 200-byte commands on three members with synced logs.
func BenchmarkPropose(b *testing.B) {
	for _, callers := range []int{1, 64, 1024} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			leader := newGroup(b, 3, func(c *Config) { c.ElectionTimeout, c.KeepLog = 0, 0 }).leader()
			cmd := make([]byte, 200)
			var taken atomic.Int64
			var wg sync.WaitGroup
			b.ResetTimer()
			for range callers {
				wg.Go(func() {
					for taken.Add(1) <= int64(b.N) {
						if _, err := leader.Propose(b.Context(), 'j', cmd); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}
