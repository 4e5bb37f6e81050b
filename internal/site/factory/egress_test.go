package factory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/syntax/units"
)

// The network card and the metadata service are stand-ins.
func TestTrafficIsChargedOnceAndStopsTheSiteAtItsBudget(t *testing.T) {
	t.Parallel()
	cards, metadata := t.TempDir(), httptest.NewServer(http.NotFoundHandler())
	defer metadata.Close()
	s := newSite(t, t.TempDir(), fmt.Sprintf(`backend: local
max_pilots: 1
budget: {limit: 100, pilot_hour: 1, egress_per_gb: 0.1}
pilot: {cores: 1, time: 10h, idle: 1m, notice: 500ms, setup: export TESS_SYS_NET=%s, args: [--cloud, aws, --cloud-address, %q, --lend-metadata]}`, cards, metadata.URL), plain)
	s.Write(cards, "eth0/device", nil)
	s.Write(cards, "eth0/statistics/tx_bytes", []byte("5000000000000\n"))
	send := func(gigabytes int) {
		s.check(durable.WriteFile(cards+"/eth0/statistics/tx_bytes", fmt.Appendf(nil, "%d000000000\n", 5000+gigabytes), 0o644))
	}
	task := s.Run("submit", "--", "sleep", "600")
	state := func(want string) func() bool {
		return func() bool { return strings.Contains(s.Run("jobs", task, "--state", want), task+".0") }
	}
	kill := s.start()
	s.Eventually("the job to run", state("running"))
	for _, gigabytes := range []int{300, 950} {
		send(gigabytes)
		s.Eventually("the traffic to be charged", func() bool { return s.ledger().Spent == float64(gigabytes/10) })
		kill()
		kill = s.start()
	}
	send(1000)
	s.awaitProblem("its budget is used up: 100.0")
	s.Eventually("the job to wait again", state("queued"))
}

func TestTrafficWhileAFactoryIsDownStaysWithinItsBudget(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(1), Budget: Budget{Limit: new(100.0), PilotHour: 1, EgressPerGB: 0.1}, Pilot: PilotConfig{Time: units.Duration(10 * time.Hour)}})
	w.ask("p", w.now, w.now)
	w.hear(w.now.Add(9*time.Hour), &api.OfferResponse{Connected: []string{"p"}, SentBytes: map[string]int64{"p": 2000e9}}, nil)
	bugtest.Shows(t, w.Spent == 200, "3526: a pilot has no allowance for traffic, so it spends twice the budget unheard", w.Spent)
}
