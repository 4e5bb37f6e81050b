package datasets

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func TestAFloodOfWithdrawalsSlowsOnlyItsUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		svc := new(Service)
		takes := func(user string, withdrawals int) time.Duration {
			start := time.Now()
			for range withdrawals {
				if err := svc.awaitWithdrawing(auth.WithCaller(t.Context(), &api.Claims{Name: user})); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start)
		}
		if flood, other := takes("eve", 160), takes("ada", 60); flood != 100*time.Second || other != 0 {
			t.Errorf("the flood took %v, and another user's burst %v", flood, other)
		}
	})
}
