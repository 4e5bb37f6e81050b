package cache

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/content"
)

// wire is a link in virtual time: a queue that is served at a fixed rate, a round trip away.
type wire struct {
	link   *link
	source string
	// next, if set, is a wire that the blocks cross after this one.
	next      *wire
	rate      float64
	roundTrip time.Duration
	// lag, if set, is how long each request takes to get out. The server then says when it was reached, by a clock that is off by skew.
	lag     func() time.Duration
	skew    time.Duration
	mu      sync.Mutex
	freeAt  time.Time
	carried int64
}

// transfer takes one run across, and calls admitted when its turn has come.
func (w *wire) transfer(t *testing.T, tk *ticket, blocks int64, admitted func()) {
	defer w.link.leave(tk)
	_, err := w.link.enter(t.Context(), tk, w.source, blocks*content.BlockSize)
	admitted()
	if err != nil {
		return
	}
	var lag time.Duration
	if w.lag != nil {
		lag = w.lag()
	}
	time.Sleep(lag + w.roundTrip)
	p := reply{roundTrip: lag + w.roundTrip + w.queue()}
	if w.lag != nil {
		p.reached = time.Now().Add(w.skew - w.roundTrip/2 - w.queue())
	}
	w.link.noteReply(w.source, p)
	for range blocks {
		w.carry()
		w.link.received.Add(content.BlockSize)
		w.link.arrived(tk, content.BlockSize)
	}
}

func (w *wire) queue() time.Duration {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(time.Until(w.freeAt), 0) + w.next.queue()
}

func (w *wire) carry() {
	w.mu.Lock()
	if time.Now().After(w.freeAt) {
		w.freeAt = time.Now()
	}
	w.freeAt = w.freeAt.Add(time.Duration(content.BlockSize / w.rate * float64(time.Second)))
	w.carried += content.BlockSize
	arrival := w.freeAt
	w.mu.Unlock()
	time.Sleep(time.Until(arrival))
	if w.next != nil {
		w.next.carry()
	}
}

// stage keeps staging for a while, and returns the share of the link that it used.
func (w *wire) stage(t *testing.T, runs *sync.WaitGroup, period time.Duration) float64 {
	w.mu.Lock()
	before := w.carried
	w.mu.Unlock()
	began := time.Now()
	for time.Since(began) < period {
		length := w.link.stride(aheadWindows).length
		admitted := make(chan struct{})
		runs.Go(func() { w.transfer(t, &ticket{}, length, func() { close(admitted) }) })
		<-admitted
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return float64(w.carried-before) / w.rate / time.Since(began).Seconds()
}

func TestWindowFillsTheLinkAndLetsReadersPass(t *testing.T) {
	for _, w := range []*wire{
		{rate: 1e6, roundTrip: 10 * time.Millisecond},
		{rate: 1e6, roundTrip: 150 * time.Millisecond},
		{rate: 125e6, roundTrip: time.Millisecond},
		{rate: 125e6, roundTrip: 150 * time.Millisecond},
		{rate: 1250e6, roundTrip: 150 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var runs sync.WaitGroup
			defer runs.Wait()
			w.link = newLink()
			check := func(when string) {
				w.stage(t, &runs, 4*time.Second)
				used := w.stage(t, &runs, 3*time.Second)
				began := time.Now()
				w.transfer(t, &ticket{urgent: true}, content.WideBlocks, func() {})
				wait, limit := time.Since(began), 2*w.roundTrip+time.Duration(6*block/w.rate*float64(time.Second))+2*windowSlack
				if used < 0.95 || wait > limit {
					t.Errorf("%g B/s, %v, %s: staging used %.2f of the link, and a reader waited %v", w.rate, w.roundTrip, when, used, wait)
				}
			}
			check("at first")
			runs.Wait()
			w.rate /= 4
			check("after slowing down")
		})
	}
}

func TestASlowSourceLeavesTheRestOfTheLinkToOthers(t *testing.T) {
	for _, share := range []float64{0.05, 0.2, 0.45} {
		synctest.Test(t, func(t *testing.T) {
			var runs sync.WaitGroup
			l, shared := newLink(), &wire{rate: 125e6}
			for source, rate := range map[string]float64{"region": share * shared.rate, "origin": 10 * shared.rate} {
				runs.Go(func() {
					(&wire{link: l, source: source, next: shared, rate: rate, roundTrip: 100 * time.Millisecond}).stage(t, &runs, 10*time.Second)
				})
			}
			carried := func() float64 {
				shared.mu.Lock()
				defer shared.mu.Unlock()
				return float64(shared.carried)
			}
			time.Sleep(5 * time.Second)
			before := carried()
			time.Sleep(5 * time.Second)
			used := (carried() - before) / 5 / shared.rate
			t.Log(share, used)
			if used < 0.9 {
				t.Errorf("beside a source with %g of the link's rate, staging used %.2f of the link", share, used)
			}
			runs.Wait()
		})
	}
}

func TestPacerGivesOneCacheTheWholeCapAndReadersTheFirstTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacer{keepers: &members{view: &view{}}, limit: func() float64 { return 1e6 }, changed: func() <-chan struct{} { return nil }}
		began := time.Now()
		for range 100 {
			_, err := p.wait(t.Context(), 100_000, false)
			must(t, err)
			p.refund(50_000) // half of each never came
		}
		if took := time.Since(began); took < 4900*time.Millisecond || took > 5*time.Second {
			t.Errorf("5 MB at 1 MB/s took %v", took)
		}
		p.schedule(1e6, false)
		urgent, _ := p.schedule(1e6, true)
		if staging, _ := p.schedule(1, false); urgent > 0 || staging < 2*time.Second {
			t.Errorf("behind a second of staging, a reader waits %v and more staging %v", urgent, staging)
		}
	})
}

// Connections that share a slow link evenly finish together. That must not pass for a fast link.
func TestBunchedArrivalsDoNotOpenTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, roundTrip = 50e3, 200 * time.Millisecond
		l := newLink()
		for range 30 {
			bunch := make([]ticket, (l.window()+block-1)/block)
			if len(bunch) > 4 {
				t.Fatalf("%d blocks in flight at 50 kB/s", len(bunch))
			}
			for i := range bunch {
				_, err := l.enter(t.Context(), &bunch[i], "origin", block)
				must(t, err)
			}
			l.noteReply("origin", reply{roundTrip: roundTrip})
			time.Sleep(time.Duration(float64(len(bunch)) * block / rate * float64(time.Second)))
			l.received.Add(int64(len(bunch)) * block)
			for i := range bunch {
				time.Sleep(roundTrip / 2)
				l.arrived(&bunch[i], block)
				l.leave(&bunch[i])
			}
		}
	})
}

func TestDistantServerWidensTheWindowOnlyWhileInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink()
		l.noteReply("far", reply{roundTrip: 200 * time.Millisecond})
		l.noteReply("near", reply{roundTrip: 10 * time.Millisecond})
		both := l.roundTrip
		time.Sleep(10 * time.Second)
		l.noteReply("near", reply{roundTrip: 50 * time.Millisecond})
		if both != 200*time.Millisecond || l.roundTrip != 10*time.Millisecond {
			t.Errorf("the round trip was %v with both servers in use, and %v with only the near one", both, l.roundTrip)
		}
	})
}

func TestRateOfAnEarlierTimeIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs sync.WaitGroup
		w := &wire{link: newLink(), rate: 500e6, roundTrip: 10 * time.Millisecond}
		w.stage(t, &runs, time.Second)
		runs.Wait()
		time.Sleep(2 * time.Second)
		w.rate = 100e3
		if used := w.stage(t, &runs, 20*time.Second); used > 1.2 {
			t.Errorf("after a pause, a link that had become slow was asked for %.1f times what it carried", used)
		}
		runs.Wait()
	})
}

func TestACappedLinkIsFilledAfterItsDelayHasGrown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 125e6
		var runs sync.WaitGroup
		defer runs.Wait()
		w := &wire{link: newLink(), rate: limit, roundTrip: 2 * time.Millisecond}
		settle := func() (used float64) {
			for range 8 {
				used = w.stage(t, &runs, time.Second)
				w.link.setAim(limit, used*w.rate)
			}
			return w.stage(t, &runs, 3*time.Second)
		}
		settle()
		runs.Wait()
		if w.roundTrip = 300 * time.Millisecond; settle() < 0.8 {
			t.Errorf("staging used %.2f of the link", settle())
		}
		runs.Wait()
		if w.roundTrip = 2 * time.Millisecond; settle() < 0.95 || w.queue() > 50*time.Millisecond {
			t.Errorf("once the delay was over, a queue of %v stayed", w.queue())
		}
		runs.Wait()
		if w.rate /= 4; settle() < 0.95 || w.queue() > 3*maxDelay {
			t.Errorf("a link far below its cap has a queue of %v", w.queue())
		}
	})
}

func TestTheWindowCoversRequestsThatAreSlowToGetOutWhateverTheClocksDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs sync.WaitGroup
		defer runs.Wait()
		var longest time.Duration
		var asked atomic.Int64
		w := &wire{link: newLink(), rate: 20e6, roundTrip: 10 * time.Millisecond, lag: func() time.Duration {
			return longest * time.Duration(asked.Add(7)%10+1) / 10
		}}
		for _, c := range []struct{ longest, skew time.Duration }{{0, time.Hour}, {time.Second / 2, time.Hour}, {0, -time.Hour}, {time.Second / 2, 0}, {0, time.Hour}} {
			runs.Wait()
			longest, w.skew = c.longest, c.skew
			w.stage(t, &runs, 6*time.Second)
			if used := w.stage(t, &runs, 3*time.Second); used < 0.9 || w.queue() > c.longest+2*(w.roundTrip+windowSlack) {
				t.Errorf("with %+v, staging used %.2f of the link, and left a queue of %v", c, used, w.queue())
			}
		}
	})
}

func TestHeartbeatsKeepTheLagTrue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const route, held = 10 * time.Millisecond, 100 * time.Millisecond
		l := newLink()
		answer := func(times int, lag, held time.Duration) {
			for range times {
				l.noteReply("origin", reply{roundTrip: lag + route + held, reached: time.Now().Add(-route/2 - held), beat: held > 0})
			}
		}
		answer(1, 0, held)
		answer(1, 0, 0)
		answer(100, time.Second, 0)
		lagging := l.longestRoundTrip()
		if answer(200, 0, held); lagging < time.Second || l.longestRoundTrip() > route+time.Millisecond {
			t.Errorf("the round trip was %v while requests lagged, and %v once only the server was slow", lagging, l.longestRoundTrip())
		}
	})
}
