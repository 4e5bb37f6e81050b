package witness

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.org/tess/internal/bench/scenario"
)

// Each crash of a job happens once at most, on whichever machine first comes to it. A program that comes to one
// asks its witness, which claims it in the replay's one Register. If that cannot be reached, the program goes on.

// A Register has the crashes that have been claimed.
type Register struct{ claimed sync.Map }

func (r *Register) claim(name string) bool {
	_, taken := r.claimed.LoadOrStore(name, true)
	return !taken
}

// ServeHTTP takes other machines' claims.
func (r *Register) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if !r.claim(req.URL.RawQuery) {
		w.WriteHeader(http.StatusConflict)
	}
}

// claimPatience is how long a program waits on a machine that is cut off from the register.
const claimPatience = time.Second

// ClaimAt has crashes claimed in the Register that is served at a URL. It must come before any job.
func (w *Witness) ClaimAt(ctx context.Context, url string) {
	client := &http.Client{Timeout: claimPatience, Transport: &http.Transport{DisableKeepAlives: true}}
	w.claim = func(name string) bool {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"?"+name, nil)
		if err != nil {
			return false
		}
		resp, err := client.Do(req)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK
	}
}

// A crash is one of a job's, and how far into a run's compute it comes.
type crash struct {
	name string
	at   time.Duration
}

// crashesIn lists those of a job in a stretch of its compute.
func crashesIn(j *scenario.Job, from, length float64) (crashes []crash) {
	for i, share := range j.Crashes {
		if at := share*j.ComputeS - from; at >= 0 && at < length {
			crashes = append(crashes, crash{fmt.Sprintf("%x.%d", j.Name, i), max(1, scenario.Seconds(at))})
		}
	}
	return crashes
}

// firstOf is a Brief's CrashAt.
func firstOf(crashes []crash) time.Duration {
	if len(crashes) == 0 {
		return 0
	}
	return crashes[0].at
}
