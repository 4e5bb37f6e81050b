package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestOneBusyLookWidensAndOnlyACalmTimeNarrows(t *testing.T) {
	for name, busy := range map[string]func(*calm) bool{
		"using a core": func(c *calm) bool { return c.look(0.9, 0) },
		"starved":      func(c *calm) bool { return c.look(0.1, 100) },
	} {
		c := calm(calmLooks)
		if busy(&c) {
			t.Errorf("%s, it stays narrow", name)
		}
		for look := 1; look <= 2*calmLooks; look++ {
			if narrow := c.look(0.3, 2); narrow != (look >= calmLooks) {
				t.Errorf("%d calm looks after %s: narrow is %v", look, name, narrow)
			}
		}
	}
}

func TestAProcessHasAllItsProcessorsWhileBusyAndAtTheEnd(t *testing.T) {
	t.Setenv("GOMAXPROCS", "3")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	await := func(processors int) {
		t.Helper()
		for began := time.Now(); runtime.GOMAXPROCS(0) != processors; time.Sleep(5 * time.Millisecond) {
			if Most() != 3 || time.Since(began) > time.Minute {
				t.Fatalf("it has %d processors of at most %d, want %d of 3", runtime.GOMAXPROCS(0), Most(), processors)
			}
		}
	}
	ctx, end := context.WithCancel(t.Context())
	defer end()
	var sparing sync.WaitGroup
	sparing.Go(func() { Spare(ctx) })
	await(1)
	Spare(ctx) // a second call returns

	burst, calmDown := context.WithCancel(ctx)
	defer calmDown()
	for range 2 * crowd {
		go func() {
			for burst.Err() == nil {
				runtime.Gosched()
			}
		}()
	}
	await(3)
	calmDown()
	await(1)

	end()
	if sparing.Wait(); runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("it is left with %d processors", runtime.GOMAXPROCS(0))
	}
}
