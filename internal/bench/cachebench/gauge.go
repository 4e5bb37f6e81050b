package cachebench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
)

// A gauge notes the most that a server has used, and how long it has kept a new caller waiting.
type gauge struct {
	name string
	role api.Role

	memory         int64
	files, threads int
	cpu            map[int]float64 // by process, since it may be started again
	unanswered     time.Duration
}

func (m *gauge) watch(ctx context.Context, g *grid) {
	probed := make(chan struct{})
	go func() { m.probe(ctx, g); close(probed) }()
	m.cpu = map[int]float64{}
	count := func(pid int, folder string) int {
		entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/%s", pid, folder)) // none, while it is down
		return len(entries)
	}
	for last := false; !last; {
		last = flow.Sleep(ctx, 500*time.Millisecond) != nil
		pid := g.Process(m.name).PID
		_, peak := proc.Memory(pid)
		m.memory, m.cpu[pid] = max(m.memory, peak), max(m.cpu[pid], proc.CPUSeconds(pid))
		m.files, m.threads = max(m.files, count(pid, "fd")), max(m.threads, count(pid, "task"))
	}
	<-probed
}

// probe connects anew each time, as a peer or a monitor does that has lost its connection.
func (m *gauge) probe(ctx context.Context, g *grid) {
	transport := g.admin.Dialer().Bulk(m.role)
	transport.DisableKeepAlives = true
	client := &http.Client{Transport: transport}
	for answered := time.Now(); ctx.Err() == nil; {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+g.Process(m.name).Address+"/healthz", nil) // the address has served
		resp, err := client.Do(req)
		m.unanswered = max(m.unanswered, time.Since(answered))
		if _ = flow.Sleep(ctx, 100*time.Millisecond); err == nil {
			_ = resp.Body.Close() // it was only read
			answered = time.Now()
		}
	}
}

func (m *gauge) report(report func(Figure)) {
	var cpu float64
	for _, seconds := range m.cpu {
		cpu += seconds
	}
	for _, f := range []Figure{
		{"memory", "GB", []float64{float64(m.memory) / 1e9}}, {"open files", "", []float64{float64(m.files)}}, {"threads", "", []float64{float64(m.threads)}},
		{"processor time", "s", []float64{cpu}}, {"longest without answering a probe", "s", []float64{m.unanswered.Seconds()}},
	} {
		f.Name = m.name + ": " + f.Name
		report(f)
	}
}
