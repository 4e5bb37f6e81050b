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
