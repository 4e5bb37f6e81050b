package userapi_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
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

func (g grid) leaderMB(field string) float64 { return g.megabytes(g.leader(), field) }

// megabytes reads a field of a node's /proc status.
func (g grid) megabytes(name, field string) float64 {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", g.Process(name).PID)))(g)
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

// term is the highest that any matchmaker has.
func (g grid) term() (term uint64) {
	for line := range strings.Lines(g.Run("admin", "quorum", "--json")) {
		var member struct{ Term uint64 }
		if err := json.Unmarshal([]byte(line), &member); err != nil {
			g.Fatal(err)
		}
		term = max(term, member.Term)
	}
	return term
}

// BenchmarkOverload has 2,000 callers submit tasks of 1,000 listed jobs as fast as they can to a queue that takes
// 400,000, while another user's short jobs run. Each flooding user has one connection and an equal part of the limit.
func BenchmarkOverload(b *testing.B) {
	for _, users := range []int{1, 200} {
		b.Run(fmt.Sprint("users=", users), func(b *testing.B) { overload(b, users) })
	}
}

func overload(b *testing.B, users int) {
	g := start(b, func(s *api.Settings) { s.MaxQueuedPerUser = uint64(400_000 / users) })
	spec := parked(count(0, "true"))
	for job := range 1000 {
		spec.Jobs = append(spec.Jobs, &api.JobSpec{Args: []string{fmt.Sprintf("%0100d", job)}})
	}
	floods := make([]*client.Client, users)
	for i := range floods {
		cfg := g.Config
		cfg.Token = g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: fmt.Sprint("flood", i)})
		floods[i] = must(client.New(cfg))(b).WithPatience(0)
		defer floods[i].Close()
	}
	term := g.term()
	var accepted, refused, other atomic.Int64
	var stop atomic.Bool
	var wg sync.WaitGroup
	for i := range 2000 {
		wg.Go(func() {
			for !stop.Load() && b.Context().Err() == nil {
				_, err := floods[i%users].Submit(b.Context(), client.Submission{Spec: spec})
				if _, timed := client.RetryAfter(err); timed {
					refused.Add(1)
				} else if err != nil {
					if other.Add(1) <= 3 {
						b.Log(err)
					}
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
	b.ReportMetric(float64(g.term()-term), "elections")
	var peak float64
	for _, p := range g.Processes() {
		if p.Role == "matchmaker" {
			peak = max(peak, g.megabytes(p.Name, "VmHWM"))
		}
	}
	b.ReportMetric(peak, "peak-MB")
}
