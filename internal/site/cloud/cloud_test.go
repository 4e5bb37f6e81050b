package cloud

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// watch runs a watcher against a mock, which is told how many requests came before each one. Questions about maintenance hang.
func watch(t *testing.T, vendor string, want time.Duration, mock func(w http.ResponseWriter, r *http.Request, n int64)) {
	watchBut(t, "maintenance", vendor, want, mock)
}

// watchBut keeps from the mock, and never answers, the requests whose paths have some word.
func watchBut(t *testing.T, word, vendor string, want time.Duration, mock func(w http.ResponseWriter, r *http.Request, n int64)) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, word) {
			<-r.Context().Done()
			return
		}
		mock(w, r, requests.Add(1)-1)
	}))
	defer server.Close()
	w, err := New(vendor, server.URL)
	if err != nil {
		t.Fatal(err)
	}
	w.pause = time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	by, err := w.Wait(ctx)
	if left := time.Until(by); err != nil || left > want || left < want-10*time.Second {
		t.Errorf("%v left after %d requests, want %v: %v", left, requests.Load(), want, err)
	}
}

func TestAWSRenewsItsTokenAndIgnoresThisMachinesClock(t *testing.T) {
	theirs := time.Now().Add(-time.Hour).UTC()
	watch(t, "aws", 2*time.Minute, func(w http.ResponseWriter, r *http.Request, n int64) {
		token := fmt.Sprint("token", min(n/4, 1))
		w.Header().Set("Date", theirs.Format(http.TimeFormat))
		switch {
		case r.Method == http.MethodPut && r.URL.Path == "/latest/api/token" && r.Header.Get("X-aws-ec2-metadata-token-ttl-seconds") != "":
			fmt.Fprint(w, token)
		case r.Header.Get("X-aws-ec2-metadata-token") != token:
			w.WriteHeader(http.StatusUnauthorized)
		case n < 9 || r.URL.Path != "/latest/meta-data/spot/instance-action":
			http.NotFound(w, r)
		default:
			fmt.Fprintf(w, `{"action": "terminate", "time": %q}`, theirs.Add(2*time.Minute).Format(time.RFC3339))
		}
	})
}

func TestAWSHibernationLeavesNoTime(t *testing.T) {
	watch(t, "aws", leastNotice, func(w http.ResponseWriter, r *http.Request, _ int64) {
		if r.Method == http.MethodPut {
			fmt.Fprint(w, "token")
			return
		}
		fmt.Fprintf(w, `{"action": "hibernate", "time": %q}`, time.Now().Add(2*time.Minute).Format(time.RFC3339))
	})
}

func TestGCPWaitsForTheChangeThroughAnOutage(t *testing.T) {
	watch(t, "gcp", 30*time.Second, func(w http.ResponseWriter, r *http.Request, n int64) {
		switch query := r.URL.Query(); {
		case r.Header.Get("Metadata-Flavor") != "Google" || r.URL.Path != "/computeMetadata/v1/instance/preempted":
			w.WriteHeader(http.StatusForbidden)
		case n == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case n > 2 && query.Get("wait_for_change") == "true" && query.Get("last_etag") == "e1":
			fmt.Fprint(w, "TRUE")
		default:
			w.Header().Set("ETag", "e1")
			fmt.Fprint(w, "FALSE")
		}
	})
}

func TestAzureHeedsOnlyThisMachinesNearestEnd(t *testing.T) {
	for _, kind := range []string{"Preempt", "Terminate", "Reboot", "Redeploy"} {
		t.Run(kind, func(t *testing.T) { testAzure(t, kind) })
	}
}

func testAzure(t *testing.T, kind string) {
	event := func(kind, machine string, in time.Duration) string {
		return fmt.Sprintf(`{"EventType": %q, "Resources": [%q], "NotBefore": %q}`, kind, machine, time.Now().Add(in).UTC().Format(http.TimeFormat))
	}
	watch(t, "azure", 30*time.Second, func(w http.ResponseWriter, r *http.Request, n int64) {
		others := event("Preempt", "pool_2", time.Minute) + "," + event("Freeze", "pool_1", time.Minute) + "," + event("Terminate", "pool_1", 15*time.Minute)
		switch {
		case r.Header.Get("Metadata") != "true" || !r.URL.Query().Has("api-version"):
			w.WriteHeader(http.StatusBadRequest)
		case r.URL.Path == "/metadata/instance/compute/name":
			fmt.Fprint(w, "pool_1")
		case n < 4:
			fmt.Fprintf(w, `{"DocumentIncarnation": 1, "Events": [%s]}`, others)
		default:
			fmt.Fprintf(w, `{"DocumentIncarnation": 2, "Events": [%s,%s,%s]}`, others, event("Reboot", "pool_1", time.Minute), event(kind, "pool_1", 30*time.Second))
		}
	})
}

func TestBadSettingsAreRefused(t *testing.T) {
	for vendor, address := range map[string]string{"ibm": "http://127.0.0.1:1", "aws": "127.0.0.1:1"} {
		if _, err := New(vendor, address); err == nil {
			t.Errorf("%s at %s was accepted", vendor, address)
		}
	}
}

func TestAnAzureEventThatHasStartedIsNotice(t *testing.T) {
	watch(t, "azure", leastNotice, func(w http.ResponseWriter, r *http.Request, _ int64) {
		if r.URL.Path == "/metadata/instance/compute/name" {
			fmt.Fprint(w, "pool_1")
			return
		}
		fmt.Fprint(w, `{"Events": [{"EventType": "Preempt", "Resources": ["pool_1"], "NotBefore": ""}]}`)
	})
}

func TestAHungPollOfAzureDoesNotOutlastTheNotice(t *testing.T) {
	t.Parallel()
	watch(t, "azure", leastNotice, func(w http.ResponseWriter, r *http.Request, n int64) {
		switch n {
		case 0:
			fmt.Fprint(w, "pool_1")
		case 1:
			fmt.Fprint(w, `{"Events": []}`)
		case 2:
			<-r.Context().Done()
		default:
			fmt.Fprint(w, `{"Events": [{"EventType": "Preempt", "Resources": ["pool_1"], "NotBefore": ""}]}`)
		}
	})
}

func TestAWSIsAskedWithoutATokenIfNoneComes(t *testing.T) {
	t.Parallel()
	for name, put := range map[string]http.HandlerFunc{
		"lost":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"refused": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) },
	} {
		t.Run(name, func(t *testing.T) {
			watch(t, "aws", 2*time.Minute, func(w http.ResponseWriter, r *http.Request, n int64) {
				switch {
				case r.Method == http.MethodPut:
					put(w, r)
				case r.Header.Values("X-aws-ec2-metadata-token") != nil:
					w.WriteHeader(http.StatusUnauthorized)
				case n < 20: // more than there is time for, if each waited for a token
					http.NotFound(w, r)
				default:
					fmt.Fprintf(w, `{"action": "stop", "time": %q}`, time.Now().Add(2*time.Minute).Format(time.RFC3339))
				}
			})
		})
	}
}

func TestAWSThatDemandsAMissingTokenNamesTheHopLimit(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer server.Close()
	w, _ := New("aws", server.URL)
	if _, _, err := w.sources[0].look(t.Context(), w); !strings.Contains(fmt.Sprint(err), "HopLimit") {
		t.Errorf("got %v", err)
	}
}

func TestAWSMaintenanceIsNoticeOnceItIsNear(t *testing.T) {
	event := func(id, code, state string, in time.Duration) string {
		return fmt.Sprintf(`{"EventId": %q, "Code": %q, "State": %q, "NotBefore": %q}`, id, code, state, time.Now().Add(in).UTC().Format("2 Jan 2006 15:04:05 GMT"))
	}
	watchBut(t, "spot", "aws", 100*time.Second, func(w http.ResponseWriter, _ *http.Request, n int64) {
		in := time.Hour
		if n > 5 {
			in = 100 * time.Second
		}
		fmt.Fprintf(w, "[%s,%s,%s,%s]", event("over", "system-reboot", "active", -time.Minute), event("off", "instance-stop", "canceled", time.Minute),
			event("mild", "system-maintenance", "active", time.Minute), event("real", "instance-retirement", "active", in))
	})
}

func TestGCPMaintenanceIsNoticeUnlessTheMachineMigrates(t *testing.T) {
	var told atomic.Bool
	watchBut(t, "preempted", "gcp", time.Minute, func(w http.ResponseWriter, _ *http.Request, n int64) {
		told.Store(n >= 2)
		fmt.Fprint(w, []string{"NONE", "MIGRATE_ON_HOST_MAINTENANCE", "TERMINATE_ON_HOST_MAINTENANCE"}[min(n, 2)])
	})
	if !told.Load() {
		t.Error("the pilot left before it was told to")
	}
}

func TestAnAzureRestartIsNoticeUnlessItBeganBeforeThePilot(t *testing.T) {
	for _, kind := range []string{"Reboot", "Redeploy"} {
		var told atomic.Bool
		watch(t, "azure", leastNotice, func(w http.ResponseWriter, _ *http.Request, n int64) {
			started := `{"EventId": %q, "EventType": "` + kind + `", "EventStatus": "Started", "Resources": ["pool_1"], "NotBefore": ""}`
			switch told.Store(n > 5); {
			case n == 0:
				fmt.Fprint(w, "pool_1")
			case n <= 5:
				fmt.Fprintf(w, `{"Events": [`+started+`]}`, "old")
			default:
				fmt.Fprintf(w, `{"Events": [`+started+","+started+`]}`, "old", "new")
			}
		})
		if !told.Load() {
			t.Errorf("the pilot left for a %s that was over", kind)
		}
	}
}
