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

// imds asks EC2's metadata service. It gets a token first, and again after each refusal. If none comes it asks without,
// as AWS's own clients do: the answer with the token may travel only one hop, and so never reach a container.
type imds struct {
	token   string
	settled bool  // there is no reason to ask for a token
	lack    error // why there is none
}

// get returns an answer with no body if the service has nothing at that path.
func (v *imds) get(ctx context.Context, w *Watcher, path string) (answer, error) {
	if !v.settled {
		a, err := w.ask(ctx, quick, http.MethodPut, "/latest/api/token", "X-aws-ec2-metadata-token-ttl-seconds", "21600")
		if v.token, v.settled, v.lack = "", true, err; err == nil {
			v.token = strings.TrimSpace(string(a.body))
		}
	}
	a, err := w.ask(ctx, quick, http.MethodGet, "/latest/meta-data/"+path, "X-aws-ec2-metadata-token", v.token)
	switch a.status {
	case http.StatusNotFound:
		return answer{}, nil
	case http.StatusUnauthorized:
		if v.settled = false; v.lack != nil {
			return answer{}, fmt.Errorf("the service demands a token, and none came (%w); in a container, raise the instance's HttpPutResponseHopLimit to 2", v.lack)
		}
		return answer{}, nil // the token has expired
	}
	return a, err
}

// awsSpot asks for a spot interruption.
type awsSpot struct{ imds }

func (v *awsSpot) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	a, err := v.get(ctx, w, "spot/instance-action")
	if err != nil || len(a.body) == 0 {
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

// awsMaintenance asks for the stops and reboots that EC2 has scheduled, which befall any instance.
type awsMaintenance struct {
	imds
	calendar
}

func (v *awsMaintenance) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	a, err := v.get(ctx, w, "events/maintenance/scheduled")
	if err != nil || len(a.body) == 0 {
		return 0, false, err
	}
	var scheduled []struct{ EventID, Code, State, NotBefore string }
	if err := json.Unmarshal(a.body, &scheduled); err != nil {
		return 0, false, fmt.Errorf("read the scheduled events: %w", err)
	}
	var events []event
	for _, e := range scheduled {
		if e.State == "completed" || e.State == "canceled" || !slices.Contains([]string{"instance-stop", "instance-retirement", "instance-reboot", "system-reboot"}, e.Code) {
			continue
		}
		start, err := time.Parse("2 Jan 2006 15:04:05 GMT", e.NotBefore)
		if err != nil {
			return 0, false, fmt.Errorf("read the scheduled events: %w", err)
		}
		events = append(events, event{id: e.EventID, left: a.until(start), maybeOver: start.Before(a.now())})
	}
	left := v.nearest(events)
	return left, left < horizon, nil
}

// gcp waits for one of Compute Engine's values to turn to the word for an ending.
type gcp struct {
	key, ending string
	notice      time.Duration // the least that Google gives from then
	etag        string
}

func (v *gcp) look(ctx context.Context, w *Watcher) (time.Duration, bool, error) {
	path := "/computeMetadata/v1/instance/" + v.key
	if v.etag != "" { // with it, a change between two calls is not missed
		path += "?wait_for_change=true&timeout_sec=60&last_etag=" + url.QueryEscape(v.etag)
	}
	a, err := w.ask(ctx, time.Minute+quick, http.MethodGet, path, "Metadata-Flavor", "Google")
	if err != nil {
		return 0, false, err
	}
	v.etag = a.header.Get("ETag")
	return v.notice - w.pause, strings.TrimSpace(string(a.body)) == v.ending, nil
}

// azure polls Scheduled Events, which also lists those of neighbouring machines.
type azure struct {
	calendar
	name string
	on   bool // the service has answered
}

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
			EventID, EventType, NotBefore string
			Resources                     []string
		}
	}
	if err := json.Unmarshal(a.body, &scheduled); err != nil {
		return 0, false, fmt.Errorf("read the scheduled events: %w", err)
	}
	var events []event
	for _, e := range scheduled.Events {
		ours := slices.ContainsFunc(e.Resources, func(name string) bool { return strings.EqualFold(name, v.name) })
		// A Freeze keeps the machine's memory; these do not.
		restarts := e.EventType == "Reboot" || e.EventType == "Redeploy"
		if ours && (restarts || e.EventType == "Preempt" || e.EventType == "Terminate") {
			start, _ := http.ParseTime(e.NotBefore) // blank once the event has started
			events = append(events, event{id: e.EventID, left: a.until(start), maybeOver: restarts && start.IsZero()})
		}
	}
	left := v.nearest(events)
	return left, left < horizon, nil
}
