package archive

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// A request that is silent is asked for again. Its file may be on tape, so the spare goes beside it, and not in its place.
//
// A server may do all the work of a spare that nobody waits for, so spares must not grow with its queue. None is sent while
// the archive is answering earlier requests, and at most mostSpares in each firstSpare are in vain, however many requests wait.

// A silent request gets another beside it after firstSpare. That one is replaced at intervals that double up to lastSpare.
const firstSpare, lastSpare = 10 * time.Second, time.Minute

const mostSpares = 4

// spares is shared by all requests to an archive.
type spares struct {
	turns chan struct{} // each spare takes one, until it is answered or firstSpare has passed

	mu              sync.Mutex
	asked, answered time.Time // of the latest answer
}

func newSpares() *spares { return &spares{turns: make(chan struct{}, mostSpares)} }

func (s *spares) heard(asked time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked, s.answered = asked, time.Now()
}

// queued reports whether the archive is still working through what it was asked before a time.
func (s *spares) queued(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.asked.Before(since) && time.Since(s.answered) < firstSpare
}

// await returns a turn for a request that has been silent since a time, or false once none is wanted.
func (s *spares) await(wanted context.Context, since time.Time) (giveBack func(), ok bool) {
	for s.queued(since) {
		if !sleep(wanted, time.Second) {
			return nil, false
		}
	}
	select {
	case s.turns <- struct{}{}:
		giveBack = sync.OnceFunc(func() { <-s.turns })
		time.AfterFunc(firstSpare, giveBack)
		return giveBack, true
	case <-wanted.Done():
		return nil, false
	}
}

// beside makes spare requests until end is called. When one is answered it calls interrupt, and end returns that answer.
func (s *spares) beside(ctx context.Context, again func(context.Context) (*http.Response, error), interrupt func()) (end func() *http.Response) {
	wanted, stop := context.WithCancel(ctx)
	spare, since := make(chan *http.Response, 1), time.Now()
	timer := time.AfterFunc(firstSpare, func() {
		defer close(spare)
		for wait := firstSpare; wanted.Err() == nil; wait = min(2*wait, lastSpare) {
			giveBack, ok := s.await(wanted, since)
			if !ok {
				return
			}
			if resp := tryFor(ctx, wanted, wait, again); resp != nil { //nolint:bodyclose // end's caller does
				giveBack()
				spare <- resp
				interrupt()
				return
			}
		}
	})
	return func() *http.Response {
		if stop(); timer.Stop() {
			return nil
		}
		return <-spare
	}
}

// tryFor returns a good answer that lives as long as ctx, or nil once the wait is over or it is no longer wanted.
func tryFor(ctx, wanted context.Context, wait time.Duration, ask func(context.Context) (*http.Response, error)) *http.Response {
	wanted, stop := context.WithTimeout(wanted, wait)
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	keep := context.AfterFunc(wanted, cancel)
	resp, err := ask(ctx)
	if err == nil && resp.StatusCode/100 == 2 && keep() {
		return endingWith(resp, cancel)
	} else if cancel(); err == nil {
		_ = resp.Body.Close()
	}
	<-wanted.Done()
	return nil
}

// endingWith has the closing of an answer end its request, which also interrupts a Read.
func endingWith(resp *http.Response, cancel func()) *http.Response {
	body := resp.Body
	resp.Body = readCloser{body, closerFunc(func() error { cancel(); return body.Close() })}
	return resp
}

// insist is do, with spares.
func (s *spares) insist(ctx context.Context, do func(context.Context) (*http.Response, error)) (*http.Response, error) {
	own, cancel := context.WithCancel(ctx)
	end := s.beside(ctx, do, cancel)
	resp, err := do(own)
	spare := end()
	if spare == nil && err == nil {
		return endingWith(resp, cancel), nil
	}
	if cancel(); spare == nil {
		return nil, err
	} else if err == nil {
		_ = resp.Body.Close()
	}
	return spare, nil
}
