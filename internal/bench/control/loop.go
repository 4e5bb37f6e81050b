package control

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.org/tess/api"
)

// LoopResult says how the leader's one loop fared during a measurement, by its own metrics.
type LoopResult struct {
	Busy        float64 `json:"busy"` // the share of the time that it was in a turn
	Turns       float64 `json:"turns"`
	LongTurns   float64 `json:"long_turns"` // of over 25 ms
	Collections float64 `json:"collections"`
}

// watchingLoop makes a phase fill in result too.
func (r *run) watchingLoop(result *LoopResult, phase func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error { return r.watchLoop(ctx, result, phase) }
}

func (r *run) watchLoop(ctx context.Context, result *LoopResult, phase func(context.Context) error) error {
	leader := r.grid.Process(r.led).Address
	before, err := r.grid.metrics(ctx, leader)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := phase(ctx); err != nil {
		return err
	}
	after, err := r.grid.metrics(ctx, leader)
	rise := func(name string) float64 { return after[name] - before[name] }
	result.Busy, result.Turns = rise("tess_dispatch_turn_seconds_sum")/time.Since(began).Seconds(), rise("tess_dispatch_turn_seconds_count")
	result.LongTurns, result.Collections = result.Turns-rise(`tess_dispatch_turn_seconds_bucket{le="0.0256"}`), rise("go_gc_duration_seconds_count")
	return err
}

func (g *grid) metrics(ctx context.Context, matchmaker string) (map[string]float64, error) {
	transport := g.admin.Dialer().Control(api.Role_ROLE_MATCHMAKER, time.Minute)
	defer transport.CloseIdleConnections()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+matchmaker+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) == 2 {
			values[words[0]], _ = strconv.ParseFloat(words[1], 64)
		}
	}
	return values, err
}
