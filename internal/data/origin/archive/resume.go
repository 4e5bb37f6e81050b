package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// No single connection to a server is counted on. An answer that ends early is continued from where it ended, and one that is
// silent is asked for again. It may be silent because its file is on tape, so the second request goes beside it, and not in its place.

// A silent request gets another beside it after firstSpare. That one is replaced at intervals that double up to lastSpare.
const firstSpare, lastSpare = 10 * time.Second, time.Minute

// beside makes spare requests until end is called. When one is answered it calls interrupt, and end returns that answer.
func beside(ctx context.Context, again func(context.Context) (*http.Response, error), interrupt func()) (end func() *http.Response) {
	wanted, stop := context.WithCancel(ctx)
	spare := make(chan *http.Response, 1)
	timer := time.AfterFunc(firstSpare, func() {
		defer close(spare)
		for wait := firstSpare; wanted.Err() == nil; wait = min(2*wait, lastSpare) {
			if resp := tryFor(ctx, wanted, wait, again); resp != nil { //nolint:bodyclose // end's caller does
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
func insist(ctx context.Context, do func(context.Context) (*http.Response, error)) (*http.Response, error) {
	own, cancel := context.WithCancel(ctx)
	end := beside(ctx, do, cancel)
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

// A transfer reads bytes [at, end) of a file, from as many answers as that takes.
type transfer struct {
	ctx     context.Context
	server  *server
	name    string
	size    int64
	stamp   uint64 // of the first answer
	at, end int64

	body io.ReadCloser
	// short says that the last answer promised less than was asked for, as RFC 9110 allows, and gave all that.
	short bool
	// broken is why body is of no more use, and fruitless how many tries in a row have brought nothing.
	broken    error
	fruitless int
}

var errChanged = errors.New("changed while it was read")

func stampOf(resp *http.Response) uint64 {
	return httpStamp(resp.Header.Get("ETag"), resp.Header.Get("Last-Modified"))
}

func (t *transfer) Read(p []byte) (int, error) {
	for t.at < t.end && len(p) > 0 {
		if t.broken != nil {
			if err := t.resume(); err != nil {
				return 0, err
			}
		}
		body := t.body
		end := beside(t.ctx, t.rest, func() { _ = body.Close() }) //nolint:bodyclose // it becomes t.body
		n, err := body.Read(p[:min(int64(len(p)), t.end-t.at)])
		if spare := end(); spare != nil { //nolint:bodyclose // likewise
			t.body = spare.Body
			continue
		}
		if t.at, t.broken, t.short = t.at+int64(n), err, errors.Is(err, io.EOF); n > 0 {
			t.fruitless = 0
			return n, nil
		}
	}
	if t.at < t.end {
		return 0, nil
	}
	return 0, io.EOF
}

// resume replaces a body that has ended.
func (t *transfer) resume() error {
	_ = t.body.Close()
	for t.fruitless < mostTries && !errors.Is(t.broken, errChanged) {
		if atOnce := t.short && t.fruitless == 0; !atOnce && !sleep(t.ctx, firstPause<<t.fruitless) {
			break
		}
		t.fruitless++
		resp, err := t.rest(t.ctx) //nolint:bodyclose // it becomes t.body
		if t.broken = err; err == nil {
			t.body = resp.Body
			return nil
		}
	}
	if errors.Is(t.broken, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return t.broken
}

// rest returns an answer for what remains, once its first byte has come.
func (t *transfer) rest(ctx context.Context) (*http.Response, error) {
	resp, size, err := t.server.get(ctx, t.name, t.at, t.end-t.at)
	if errors.Is(err, ErrMissing) { // which is for a new Read to prove
		err = fmt.Errorf("%q %w", t.name, errChanged)
	}
	if err != nil {
		return nil, err
	}
	first := make([]byte, 1)
	if size != t.size || !t.short && stampOf(resp) != t.stamp {
		err = fmt.Errorf("%q %w", t.name, errChanged)
	} else if _, err = io.ReadFull(resp.Body, first); err == nil {
		resp.Body = readCloser{io.MultiReader(bytes.NewReader(first), resp.Body), resp.Body}
		return resp, nil
	}
	_ = resp.Body.Close()
	return nil, err
}

func (t *transfer) Close() error { return t.body.Close() }
