package origin

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/pace"

	"example.org/tess/api"
)

func TestDayWorkGetsOnlyTheTurnsThatReadersLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ts turns
		var byDay, wanted atomic.Int64
		want := func(when string, day, others int64) {
			t.Helper()
			if synctest.Wait(); byDay.Load() != day || wanted.Load() != others {
				t.Errorf("%s, %d passes have begun by day and %d for readers, want %d and %d", when, byDay.Load(), wanted.Load(), day, others)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		rangeEnds := ts.count(&ts.ranges)
		go func() {
			for ts.takeByDay(ctx) == nil {
				byDay.Add(1)
			}
		}()
		want("beside one range", pace.Least-1, 0)
		for range pace.Least + 1 {
			go func() { ts.takeWanted(); wanted.Add(1) }()
		}
		want("with a crowd of readers", pace.Least-1, pace.Least)
		for range pace.Least - 1 {
			ts.endByDay()
		}
		rangeEnds()
		ts.endWanted()
		want("while they are served", pace.Least-1, pace.Least+1)
		ts.endWanted()
		want("once they leave a turn", pace.Least, pace.Least+1)
	})
}

func TestAnOriginTellsOfStepsOnlyWhileItsArchiveMakesThem(t *testing.T) {
	t.Parallel()
	more := make(chan struct{})
	s := newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w = gatedBody{w, more}
		}
		files.ServeHTTP(w, r)
	})
	states := make(chan content.State, 1<<16)
	f, _ := content.NewFetch(s.entry, s.token(api.Role_ROLE_CACHE))
	f.Address, f.Patience, f.Beat, f.Heard = s.origin.Address, time.Minute, time.Millisecond, func(state content.State) { states <- state }
	ended := make(chan error)
	go func() { ended <- f.Do(t.Context(), s.client, nil) }()
	for range 10 {
		if state := <-states; state != content.Working {
			t.Fatalf("with nothing from its archive, it says %q", state)
		}
	}
	for range 4 { // of 32 KiB each, which is more than a step
		more <- struct{}{}
	}
	for began := time.Now(); <-states != content.Stepped; {
		if time.Since(began) > time.Minute {
			t.Error("it tells of no step")
			break
		}
	}
	close(more)
	s.check(<-ended)
}

type gatedBody struct {
	http.ResponseWriter
	more <-chan struct{}
}

func (b gatedBody) Write(p []byte) (int, error) {
	<-b.more
	return b.ResponseWriter.Write(p)
}

func TestDayWorkKeepsToTheOperatorsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sweeper{hashRate: 100}
		time.Sleep(time.Hour) // which earns it nothing
		if got, want := []time.Duration{w.book(200), w.book(50), w.book(1)}, []time.Duration{0, 2 * time.Second, 2500 * time.Millisecond}; !slices.Equal(got, want) {
			t.Errorf("passes wait %v, want %v", got, want)
		}
	})
}
