package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/web"
)

func TestASlowLinkIsNamedAfterwardsAndByTheNextLeader(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease, shape.Archive = trialShape().Lease, t.TempDir()
	g := gridtest.Start(t, shape)
	g.Write(g.Work, "grid.yaml", []byte("regions: [{name: r0, link: 1MB/s, sites: [r0-s0]}]\nsettings: {lease: "+trialLease.String()+"}"))
	g.Run("admin", "apply", "grid.yaml")
	for i := range 4 {
		g.Write(shape.Archive, "d/"+strconv.Itoa(i), bytes.Repeat([]byte{byte(i)}, 1_500_000))
	}
	g.Run("dataset", "add", "d", "d/")
	task := g.Run("submit", "--dataset", "d", "--", "cksum", "{input}")
	g.Run("wait", task)

	check := func(what string, takenS float64, causes []*api.Spent) {
		t.Helper()
		sum := 0.0
		for _, c := range causes {
			sum += c.GetSeconds()
		}
		if math.Abs(sum-takenS) > 1e-3 || takenS < 4 || causes[0].GetCause() != "link" || causes[0].Where() != "r0" {
			t.Fatalf("%s took %v s, for %v", what, takenS, causes)
		}
	}
	status := must(g.Admin.Status(t.Context(), must(strconv.ParseUint(task, 10, 64))))
	ask := func() {
		why := must(g.Admin.Tasks.Why(t.Context(), &api.WhyRequest{Task: status.GetTask()}))
		check("the task", why.GetHours()[0].GetTakenS(), why.GetHours()[0].GetCauses())
		night := must(g.Admin.Accounts.Report(t.Context(), &api.HoursRequest{ToMs: status.GetEndedMs()}))
		check("the night", night.GetTakenS(), night.GetCauses())
		if night.GetBounds()[0].GetResource() != "links" || night.GetOverBound() < 1 {
			t.Errorf("the night took %v times the first of %v", night.GetOverBound(), night.GetBounds())
		}
	}
	ask()
	g.Run("wait", g.Run("submit", "--", "sleep", "2")) // a lease, by when the record has been logged
	leader, _ := leaderOf(g)
	g.Kill(leader)
	ask()

	const verdict = "The limit was the link into region r0."
	if text := g.Run("grid", "--report", "--from", "1h"); !strings.Contains(text, verdict) || !strings.Contains(text, "█") {
		t.Errorf("the report says:\n%s", text)
	}
	if text := g.Run("why", task); !strings.Contains(text, "link (r0)") {
		t.Errorf("why says:\n%s", text)
	}
	var earlier struct {
		TakenS *float64 `json:"taken_s"`
	}
	if must(0, json.Unmarshal([]byte(g.Run("grid", "--report", "--json", "--from", "2h", "--to", "1h")), &earlier)); earlier.TakenS != nil && *earlier.TakenS != 0 {
		t.Errorf("before the grid was made it had %v s of work", *earlier.TakenS)
	}
	if text := g.Run("usage", "--by", "user", "--from", "2h", "--to", "1h", "--json"); text != "" {
		t.Errorf("before the grid was made, usage was %s", text)
	}
	if text := g.Run("usage", "--by", "site,user", "--from", "1h", "--json"); !strings.Contains(text, `"r0-s0,admin"`) {
		t.Errorf("usage is %s", text)
	}
	proxy, secret := web.Proxy(g.Admin)
	server := httptest.NewServer(proxy)
	defer server.Close()
	resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+secret+"report?from=1h", nil)))
	must(0, err)
	defer resp.Body.Close()
	if page := string(must(io.ReadAll(resp.Body))); !strings.Contains(page, verdict) || !strings.Contains(page, `<path class="cause-link"`) {
		t.Errorf("the page has:\n%s", page)
	}
}

func TestADrainedSiteLendsNothingToTheReportAndIsNamedToWhoeverWaits(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Lease = 2, trialShape().Lease
	g := gridtest.Start(t, shape)
	g.Run("admin", "site", "drain", "r1-s0")
	g.Run("submit", "--wait", "--count", "8", "--", "sleep", "1")
	night := must(g.Admin.Accounts.Report(t.Context(), &api.HoursRequest{}))
	if cores := night.GetLentCoreS() / night.GetTakenS(); cores > 1.2*float64(shape.Slots) {
		t.Errorf("%v cores were lent, and the limit was %s", cores, night.GetLimit().GetText())
	}
	if text := g.Run("usage", "--json"); !strings.Contains(text, `"site":"r0-s0"`) {
		t.Errorf("a row of whole days does not name its site as one of hours does: %s", text)
	}
	task := g.Run("submit", "--site", "r1-s0", "--", "true")
	g.Eventually("why names the drain", func() bool { return strings.Contains(g.Run("why", task), "at r1-s0, every host is drained") })
}
