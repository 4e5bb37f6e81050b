package store

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

// A queue is callers who have waited so long.
type queue struct {
	net.Listener
	waits []time.Duration
}

type caller struct {
	net.Conn
	waited time.Duration
}

func (caller) Close() error { return nil }

func (q *queue) Accept() (net.Conn, error) {
	if len(q.waits) == 0 {
		return nil, net.ErrClosed
	}
	defer func() { q.waits = q.waits[1:] }()
	return caller{waited: q.waits[0]}, nil
}

func TestOnlyInACrowdAreCallersTurnedAwayWhoWouldNotWait(t *testing.T) {
	q := &queue{}
	l := &crowdListener{Listener: q, patience: func() time.Duration { return 3 * time.Second }, waited: func(c net.Conn) time.Duration { return c.(caller).waited }}
	for _, step := range []struct {
		what         string
		waited       time.Duration
		come, served int
	}{
		{"after a pause", time.Minute, aCrowd, aCrowd},
		{"in a crowd, and in time", time.Second, 1000, 1000},
		{"in a crowd, and too late", 2 * time.Second, 1000, 0},
		{"once it has gone", 0, 1, 1},
		{"after another pause", time.Minute, 10, 10},
	} {
		for range step.come {
			q.waits = append(q.waits, step.waited)
		}
		served := 0
		for _, err := l.Accept(); err == nil; _, err = l.Accept() {
			served++
		}
		if served != step.served {
			t.Errorf("%s, %d of %d were served", step.what, served, step.come)
		}
	}
}

func TestTheKernelSaysHowLongACallerHasWaited(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux does")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("hello"))
	check(t, err)
	time.Sleep(time.Second / 2)
	accepted, err := l.Accept()
	check(t, err)
	defer accepted.Close()
	if waited := waitedInKernel(accepted); waited < time.Second/4 || waited > time.Hour {
		t.Errorf("it says %s", waited)
	}
}

func TestACrowdsSmallOutputsShareTheConnectionsBetweenStores(t *testing.T) {
	t.Parallel()
	const crowd = 1200
	var disk sync.RWMutex
	var stuck atomic.Bool
	g := newGridOn(t, &api.Settings{LeaseS: 60}, anyAddress, patient(Config{Sync: func(*os.File) error {
		if stuck.Load() {
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	}}), "s0", "s1")
	waittest.Until(t, "the stores to meet", g.surveyed)
	disk.Lock()
	stuck.Store(true)
	accepted := func() int64 { return g.stores[0].accepted.Load() + g.stores[1].accepted.Load() }
	before := accepted()
	var pilots sync.WaitGroup
	for job := range crowd {
		if job%40 == 0 { // so that no handshake waits for so long that it is repeated
			waittest.Until(t, "those before to have come", func() bool { return accepted()-before >= int64(job+min(job, 500)*3/4) })
		}
		pilots.Go(func() {
			if _, err := g.put(fmt.Sprintf("task/1/%d/1/", job), parceltest.Files{"f": []byte("x")}.Parcel(t)); err != nil {
				t.Error(err)
			}
		})
	}
	waittest.Until(t, "all to have come", func() bool { return accepted()-before >= crowd+500 })
	time.Sleep(time.Second) // in which more would
	own := accepted() - before - crowd
	disk.Unlock()
	if pilots.Wait(); own > 600 {
		t.Errorf("two stores made %d connections for %d uploads", own, crowd)
	}
}
