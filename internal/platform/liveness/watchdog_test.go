package liveness

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachLimitCountsItsOwnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var others atomic.Int64
		stuck, reached := errors.New("stuck"), make(chan error, 8)
		w := Watch(func(err error) { reached <- err }, Limit{6 * time.Second, &others, ErrSilent}, Limit{time.Minute, nil, stuck})
		defer w.Stop()
		for _, sign := range []func(){w.Heard, func() { others.Add(1) }} {
			for range 13 {
				time.Sleep(5*time.Second + time.Millisecond)
				sign()
			}
		}
		last := time.Now()
		if first, second := <-reached, <-reached; !errors.Is(first, stuck) || !errors.Is(second, ErrSilent) {
			t.Errorf("got %v and then %v", first, second)
		}
		if took := time.Since(last); took < 6*time.Second || took > 7*time.Second {
			t.Errorf("a silence of 6 s was found after %v", took)
		}
	})
}

func TestASlowConsumerIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, end := io.Pipe()
		w := Watch(func(err error) { end.CloseWithError(err) }, Limit{After: time.Second, Err: ErrSilent})
		defer w.Stop()
		r := w.Reader(io.MultiReader(strings.NewReader("a"), silent))
		_, _ = r.Read(make([]byte, 1))
		time.Sleep(time.Hour)
		began := time.Now()
		if _, err := r.Read(make([]byte, 1)); !errors.Is(err, ErrSilent) || time.Since(began) < time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
