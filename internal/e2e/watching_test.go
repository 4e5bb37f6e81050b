package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

// scrapeMatchmakers adds up each series over those that answer.
func scrapeMatchmakers(t *testing.T, g *gridtest.Grid) map[string]float64 {
	web, sums := &http.Client{Transport: g.Admin.Dialer().Bulk(api.Role_ROLE_MATCHMAKER)}, map[string]float64{}
	defer web.CloseIdleConnections()
	for _, name := range named(g, "matchmaker") {
		resp, err := web.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+g.Process(name).Address+"/metrics", nil)))
		if err != nil {
			continue
		}
		text, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		for line := range strings.Lines(string(text)) {
			if series, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(series, "tess_") {
				sums[series] += must(strconv.ParseFloat(value, 64))
			}
		}
	}
	return sums
}

func TestOperatorsSeeTheQueueSitesAndLastBackupWhoeverLeads(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	awaitHealthy(g)
	expect := func(want map[string]float64) {
		t.Helper()
		for series, value := range want {
			g.Eventually(series, func() bool { got, ok := scrapeMatchmakers(t, g)[series]; return ok && got == value })
		}
	}
	const backup = "tess_backup_timestamp_seconds"
	g.Run("submit", "--wait", "--", "sh", "-c", "ulimit -t 1; sh -c 'while :; do :; done'; sleep 1")
	var site struct {
		CPU    float64 `json:"cpu_s"`
		Useful float64 `json:"useful_s"`
	}
	if must(0, json.Unmarshal([]byte(g.Run("usage", "--json")), &site)); site.CPU < 0.5 || site.CPU > site.Useful-0.5 {
		t.Errorf("a second of computing and one of sleep count as %+v", site)
	}
	busy := g.Run("submit", "--", "sh", "-c", "while :; do :; done")
	g.Eventually("two seconds of computing", func() bool {
		for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(busy, 10, 64)), "") {
			if attempts := must(job, err).GetAttempts(); len(attempts) > 0 {
				return attempts[0].GetUsage().GetCpuS() > 2
			}
		}
		return false
	})
	g.Run("cancel", busy)
	g.Eventually("a cancelled job's CPU time to count", func() bool {
		return json.Unmarshal([]byte(g.Run("usage", "--json")), &site) == nil && site.CPU > 2.5
	})
	g.Run("submit", "--", "sleep", "600")
	g.Run("submit", "--count", "7", "--require", "nowhere", "--", "true")
	g.Run("hold", g.Run("submit", "--count", "3", "--require", "nowhere", "--", "true"))
	g.Try("admin", "backup", t.TempDir()) // it is downloaded, and cannot be saved
	want := map[string]float64{
		`tess_queue_jobs{state="running"}`: 1, `tess_queue_jobs{state="waiting"}`: 7, `tess_queue_jobs{state="held"}`: 3, "tess_queue_tasks": 3,
		`tess_site_busy_cores{region="r0",site="r0-s0"}`: 1, `tess_site_pilots{region="r0",site="r0-s0"}`: float64(len(named(g, "pilot"))), backup: 0,
	}
	expect(want)

	before := time.Now()
	g.Run("admin", "backup", filepath.Join(t.TempDir(), "backup"))
	g.Eventually("the backup's time", func() bool {
		want[backup] = scrapeMatchmakers(t, g)[backup]
		return want[backup] >= float64(before.Unix())
	})
	leader, _ := leaderOf(g)
	g.Kill(leader)
	expect(want)
}
