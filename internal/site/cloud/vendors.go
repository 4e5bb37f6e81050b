package cloud

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const quick = 5 * time.Second

// aws asks EC2's IMDSv2 for a spot interruption.
type aws struct{ token string }

func (v *aws) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	if v.token == "" {
		a, err := w.ask(ctx, quick, http.MethodPut, "/latest/api/token", "X-aws-ec2-metadata-token-ttl-seconds", "21600")
		if err != nil {
			return 0, false, err
		}
		v.token = strings.TrimSpace(string(a.body))
	}
	a, err := w.ask(ctx, quick, http.MethodGet, "/latest/meta-data/spot/instance-action", "X-aws-ec2-metadata-token", v.token)
	switch {
	case a.status == http.StatusNotFound:
		return 0, false, nil
	case a.status == http.StatusUnauthorized: // the token has expired
		v.token = ""
		return 0, false, nil
	case err != nil:
		return 0, false, err
	}
	var action struct {
		Action string
		Time   time.Time
	}
	if err := json.Unmarshal(a.body, &action); err != nil {
		return 0, false, fmt.Errorf("read the instance action: %w", err)
	}
	if action.Action == "hibernate" { // which begins at once
		return leastNotice, true, nil
	}
	return a.until(action.Time), true, nil
}

// gcp waits on Compute Engine's "preempted" value. The shutdown begins as it turns true.
type gcp struct{ etag string }

const gcpNotice = 30 * time.Second

func (v *gcp) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	path := "/computeMetadata/v1/instance/preempted"
	if v.etag != "" { // with it, a change between two calls is not missed
		path += "?wait_for_change=true&timeout_sec=60&last_etag=" + url.QueryEscape(v.etag)
	}
	a, err := w.ask(ctx, time.Minute+quick, http.MethodGet, path, "Metadata-Flavor", "Google")
	if err != nil {
		return 0, false, err
	}
	v.etag = a.header.Get("ETag")
	return gcpNotice - w.pause, strings.TrimSpace(string(a.body)) == "TRUE", nil
}

// azure polls Scheduled Events, which also lists those of neighbouring machines.
type azure struct {
	name string
	on   bool // the service has answered
}

// azureHorizon is how near an event must be to count as notice. Some are announced days ahead, and may yet be
// cancelled or overtaken by a preemption; a pilot on notice takes no work, and stops watching.
const azureHorizon = 2 * time.Minute

func (v *azure) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	if v.name == "" {
		a, err := w.ask(ctx, quick, http.MethodGet, "/metadata/instance/compute/name?api-version=2021-02-01&format=text", "Metadata", "true")
		if err != nil {
			return 0, false, err
		}
		v.name = strings.TrimSpace(string(a.body))
	}
	timeout := quick
	if !v.on { // the first call turns the service on
		timeout += 2 * time.Minute
	}
	a, err := w.ask(ctx, timeout, http.MethodGet, "/metadata/scheduledevents?api-version=2020-07-01", "Metadata", "true")
	if err != nil {
		return 0, false, err
	}
	v.on = true
	var scheduled struct {
		Events []struct {
			EventType, NotBefore string
			Resources            []string
		}
	}
	if err := json.Unmarshal(a.body, &scheduled); err != nil {
		return 0, false, fmt.Errorf("read the scheduled events: %w", err)
	}
	left := azureHorizon
	for _, event := range scheduled.Events {
		ours := slices.ContainsFunc(event.Resources, func(name string) bool { return strings.EqualFold(name, v.name) })
		// A Freeze keeps the machine's memory; these do not.
		if ours && slices.Contains([]string{"Preempt", "Terminate", "Reboot", "Redeploy"}, event.EventType) {
			start, _ := http.ParseTime(event.NotBefore) // blank once the event has started
			left = min(left, a.until(start))
		}
	}
	return left, left < azureHorizon, nil
}
