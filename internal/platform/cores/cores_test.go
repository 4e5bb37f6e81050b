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
		c := calm{looks: 100 * calmLooks, doublings: 1}
		if busy(&c) {
			t.Errorf("%s, it stays narrow", name)
		}
		for look := 1; look <= 2*calmLooks; look++ {
			if narrow := c.look(0.3, 0); narrow != (look >= calmLooks) {
				t.Errorf("%d calm looks after %s: narrow is %v", look, name, narrow)
			}
		}
	}
}

func TestAShortQueueWidensOnlyIfItLasts(t *testing.T) {
	c := calm{looks: calmLooks}
	if !c.look(0.3, 3) {
		t.Error("one look at three waiting goroutines has widened it")
	}
	for range meanOf {
		c.look(0.3, 2)
	}
	if c.look(0.3, 2) {
		t.Error("it stays narrow with two always waiting")
	}
}

func TestWorkThatWaitsOnlyWhenNarrowIsSeldomNarrow(t *testing.T) {
	const looks = 10_000
	var c calm
	narrow, narrowLooks := false, 0
	for range looks {
		var waiting uint64
		if narrow {
			waiting, narrowLooks = 2, narrowLooks+1
		}
		narrow = c.look(0.3, waiting)
	}
	if narrowLooks == 0 || narrowLooks > looks/50 {
		t.Errorf("it was narrow for %d looks of %d", narrowLooks, looks)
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
	for range 4 * meanOf {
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
