package disks

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowDiskIsTakenToSeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c calls
		for _, each := range []time.Duration{200 * time.Microsecond, 8 * time.Millisecond, 200 * time.Microsecond} {
			for range 2 * time.Second / each {
				c.do(1, func() int64 { time.Sleep(each); return 256 << 10 })
			}
			if c.seeks.Load() != (each > time.Millisecond) {
				t.Errorf("at %v a read, seeks is %t", each, c.seeks.Load())
			}
		}
	})
}

func TestOnlyADiskThatIsSlowBesideTheOthersIsSetAside(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		costs [2]time.Duration
		aside bool
	}{
		"a hard disk beside flash": {[2]time.Duration{ms / 2, 12 * ms}, false},
		"all slow alike":           {[2]time.Duration{200 * ms, 300 * ms}, false},
		"one that crawls":          {[2]time.Duration{12 * ms, 300 * ms}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(Config{
				Disks: []Spec{{t.TempDir(), 1 << 30}, {t.TempDir(), 1 << 30}}, Log: slog.New(slog.DiscardHandler),
				Claim: func(string) (func(), error) { return func() {}, nil }, Lease: func() time.Duration { return time.Minute },
			})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var running sync.WaitGroup
			running.Go(func() { _ = s.Run(ctx) })
			for i := range 2 * fullDepth { // each call waits behind the others at its disk
				running.Go(func() {
					for ctx.Err() == nil {
						s.disks.all[i%2].calls.do(1, func() int64 { time.Sleep(fullDepth * c.costs[i%2]); return 0 })
					}
				})
			}
			running.Wait()
			fatal, others := s.Problems()
			if len(fatal) > 0 || strings.Contains(strings.Join(others, ""), s.disks.all[1].Dir+" is far slower") != c.aside || (s.Size() == 1<<30) != c.aside {
				t.Errorf("%s: %q, %q", name, fatal, others)
			}
			if busy := s.Busy(); busy < time.Minute || busy > 62*time.Second {
				t.Errorf("%s: a minute at full depth counts as %v", name, busy)
			}
		})
	}
}
