package backend

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
)

func TestALaunchWhoseReplyWasLostIsInDoubtThoughItsRepeatsAreThrottled(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		if calls.Add(1) > 1 {
			fmt.Fprint(w, "<Response><Errors><Error><Code>RequestLimitExceeded</Code></Error></Errors></Response>")
		}
	}))
	defer server.Close()
	cfg := EC2Config{Region: "test-1", Endpoint: server.URL, Credentials: t.TempDir() + "/keys", Image: "ami-1", InstanceType: "m7a.large"}
	check(t, os.WriteFile(cfg.Credentials, []byte("key secret"), 0o600))
	e, err := NewEC2(t.Context(), newJob(t, t.TempDir()), cfg, 1)
	check(t, err)
	if _, err := e.StartBatch(t.Context(), "tess-a-1", 5); err == nil || errors.Is(err, ErrThrottled) || calls.Load() < 2 {
		t.Errorf("%d calls gave %v", calls.Load(), err)
	}
}

func TestALaunchIsRefusedOnlyIfEveryTryOfItWas(t *testing.T) {
	t.Parallel()
	type answer struct {
		status int
		code   string
	}
	short, denied, broken := answer{500, "InsufficientInstanceCapacity"}, answer{403, "UnauthorizedOperation"}, answer{500, "InternalError"}
	for tries, refused := range map[[2]answer]bool{{short, short}: true, {denied, denied}: true, {broken, short}: false, {short, broken}: false} {
		t.Run(tries[0].code+" "+tries[1].code, func(t *testing.T) {
			t.Parallel()
			var calls atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				a := tries[min(calls.Add(1)-1, 1)]
				w.WriteHeader(a.status)
				fmt.Fprintf(w, "<Response><Errors><Error><Code>%s</Code></Error></Errors></Response>", a.code)
			}))
			defer server.Close()
			cfg := EC2Config{Region: "test-1", Endpoint: server.URL, Credentials: t.TempDir() + "/keys", Image: "ami-1", InstanceType: "m7a.large"}
			check(t, os.WriteFile(cfg.Credentials, []byte("key secret"), 0o600))
			e, err := NewEC2(t.Context(), Job{}, cfg, 1)
			check(t, err)
			if err := e.Start(t.Context(), "tess-a-1"); err == nil || errors.Is(err, ErrRefused) != refused {
				t.Errorf("got %v", err)
			}
		})
	}
}
