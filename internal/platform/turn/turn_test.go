package turn

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHoldersTakeTurnsWhileVirtualTimePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Lock
		var holders sync.WaitGroup
		began := time.Now()
		for range 3 {
			holders.Go(func() {
				l.Lock()
				defer l.Unlock()
				time.Sleep(time.Hour)
			})
		}
		if holders.Wait(); time.Since(began) != 3*time.Hour {
			t.Errorf("three turns of an hour took %v", time.Since(began))
		}
	})
}
