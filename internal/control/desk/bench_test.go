package desk_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
)

// These run on a local grid with three matchmakers, through the public API.

func (g grid) addFiles(name string, n int) {
	files := make([]*api.File, n)
	for i := range files {
		// Real archives name files by a hash, so that new paths fall all over the index.
		scatter := uint64(i+1) * 0x9e3779b97f4a7c15
		files[i] = &api.File{Path: fmt.Sprintf("store/%02x/%02x/%s.%016x.root", scatter>>56, scatter>>48&255, name, scatter), Size: 2e9 + int64(i), Adler32: new(uint32(scatter))}
	}
	must(g.Admin.AddFiles(g.Context(), name, files))(g)
}

// leaderMB reads a field of the leader's /proc status.
func (g grid) leaderMB(field string) float64 {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", g.Process(g.leader()).PID)))(g)
	return must(strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)[1]), 64))(g) / 1024
}

// BenchmarkAddMillionFiles grows the catalogue by a million files each time round.
func BenchmarkAddMillionFiles(b *testing.B) {
	g := start(b, func(*api.Settings) {})
	for i := 1; b.Loop(); i++ {
		began := time.Now()
		g.addFiles(fmt.Sprint("d", i), 1_000_000)
		fmt.Printf("%dM files: %.1f s, leader %.0f MB\n", i, time.Since(began).Seconds(), g.leaderMB("VmRSS"))
	}
	b.ReportMetric(g.leaderMB("VmHWM"), "peak-MB")
}

// BenchmarkDeepQueue submits tasks of 100,000 four-file jobs until 10M are queued, and then asks about them.
func BenchmarkDeepQueue(b *testing.B) {
	g := start(b, func(*api.Settings) {})
	g.addFiles("d", 400_000)
	timed := func(n int, args ...string) {
		var total, worst time.Duration
		for range n {
			began := time.Now()
			g.Run(args...)
			total, worst = total+time.Since(began), max(worst, time.Since(began))
		}
		fmt.Printf("tess %v: mean %v, worst %v of %d\n", args, (total / time.Duration(n)).Round(100*time.Microsecond), worst.Round(100*time.Microsecond), n)
	}
	for b.Loop() {
		before := g.leaderMB("VmRSS")
		timed(100, "submit", "--dataset", "d", "--files-per-job", "4", "--require", "nowhere", "--", "true")
		timed(50, "status")
		timed(50, "status", "50")
		timed(50, "why", "50")
		fmt.Printf("leader: %.0f MB before, %.0f MB with 10M queued\n", before, g.leaderMB("VmRSS"))
	}
}

// BenchmarkOverload has 2,000 callers submit tasks of 1,000 listed jobs as fast as they can to a queue that takes
// 400,000, while another user's short jobs run.
func BenchmarkOverload(b *testing.B) {
	g := start(b, func(s *api.Settings) { s.MaxQueuedPerUser = 400_000 })
	spec := parked(count(0, "true"))
	for job := range 1000 {
		spec.Jobs = append(spec.Jobs, &api.JobSpec{Args: []string{fmt.Sprintf("%0100d", job)}})
	}
	flood := g.user("flood").WithPatience(0)
	var accepted, refused, other atomic.Int64
	var stop atomic.Bool
	var wg sync.WaitGroup
	for range 2000 {
		wg.Go(func() {
			for !stop.Load() {
				_, err := flood.Submit(b.Context(), client.Submission{Spec: spec})
				if _, timed := client.RetryAfter(err); timed {
					refused.Add(1)
				} else if err != nil {
					other.Add(1)
				} else {
					accepted.Add(1)
				}
			}
		})
	}
	var worst time.Duration
	for b.Loop() {
		began := time.Now()
		g.Run("submit", "--count", "20", "--wait", "--", "true")
		worst = max(worst, time.Since(began))
	}
	stop.Store(true)
	wg.Wait()
	b.ReportMetric(worst.Seconds(), "worst-s")
	b.ReportMetric(float64(accepted.Load()), "accepted")
	b.ReportMetric(float64(refused.Load()), "refused")
	b.ReportMetric(float64(other.Load()), "other-errors")
	b.ReportMetric(g.leaderMB("VmHWM"), "peak-MB")
}
