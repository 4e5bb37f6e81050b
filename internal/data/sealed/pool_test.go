package sealed

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABurstOfShortReadsSharesFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool()
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				c, _, _ := p.get(t.Context(), time.Second, func() (*conn, error) { time.Sleep(10 * time.Millisecond); return new(conn), nil })
				time.Sleep(3 * time.Millisecond)
				p.put(c)
			})
		}
		readers.Wait()
		if n := len(p.idle); n < 1 || n > 4 {
			t.Errorf("16 reads left %d connections", n)
		}
	})
}

func TestRequestsFindASilentCacheOutTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPool(), time.Now()
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				_, _, _ = p.get(t.Context(), time.Second, func() (*conn, error) { time.Sleep(3 * time.Second); return nil, errors.ErrUnsupported })
			})
		}
		readers.Wait()
		if took := time.Since(began); took != 4*time.Second {
			t.Errorf("it took %v, not one wait and one dial", took)
		}
	})
}
