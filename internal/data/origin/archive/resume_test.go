package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/parcel/parceltest"
)

// A flaky server calls before ahead of each answer's headers, with at -1, and of each kilobyte of its body.
type flaky struct {
	data        []byte
	etag        func(answer int64) string
	before      func(ctx context.Context, answer int64, from, at int) error
	asked, sent atomic.Int64
	open        atomic.Int64
	most        int // bytes in an answer, if not 0
	verified    bool
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (f *flaky) RoundTrip(req *http.Request) (*http.Response, error) {
	var from, last int
	_, _ = fmt.Sscanf(req.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	if f.most > 0 {
		last = min(last, from+f.most-1)
	}
	answer, at := f.asked.Add(1), from
	f.open.Add(1)
	context.AfterFunc(req.Context(), func() { f.open.Add(-1) })
	if err := f.before(req.Context(), answer, from, -1); err != nil {
		return nil, err
	}
	header := http.Header{"Content-Range": {fmt.Sprintf("bytes %d-%d/%d", from, last, len(f.data))}}
	if header.Set("ETag", `"one"`); f.etag != nil {
		header.Set("ETag", f.etag(answer))
	}
	body := readerFunc(func(p []byte) (int, error) {
		if err := f.before(req.Context(), answer, from, at); err != nil {
			return 0, err
		}
		n := copy(p, f.data[at:min(at/1000*1000+1000, last+1)])
		at += n
		f.sent.Add(int64(n))
		return n, nil
	})
	return &http.Response{StatusCode: http.StatusPartialContent, Header: header, Body: io.NopCloser(body), ContentLength: int64(last + 1 - from), Request: req}, nil
}

func (f *flaky) server() *server {
	f.data = parceltest.Noise("file", 100_000)
	return &server{base: url.URL{Scheme: "http", Host: "archive.invalid"}, client: &http.Client{Transport: f}, authorize: func(*http.Request) error { return nil }, spares: newSpares(), xrootd: new(atomic.Bool)}
}

func (f *flaky) readAll(t *testing.T) error {
	t.Helper()
	s, ctx := f.server(), t.Context()
	if f.verified {
		ctx = Verified(ctx)
	}
	data, _, err := s.Read(ctx, "file", 0, int64(len(f.data)))
	if err != nil {
		return err
	}
	got, err := io.ReadAll(data)
	check(t, data.Close())
	if !bytes.HasPrefix(f.data, got) || err == nil && len(got) < len(f.data) {
		t.Errorf("got %d bytes that are not the file's", len(got))
	}
	if synctest.Wait(); f.open.Load() > 0 {
		t.Errorf("%d requests are left open", f.open.Load())
	}
	return err
}

func breaksAfter(bytes int) func(context.Context, int64, int, int) error {
	return func(_ context.Context, _ int64, from, at int) error {
		if at-from >= bytes {
			return syscall.ECONNRESET
		}
		return nil
	}
}

// Bug 6902.
func TestABrokenAnswerGoesOnFromWhereItBroke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &flaky{before: breaksAfter(7000)}
		if err := f.readAll(t); err != nil || f.sent.Load() != int64(len(f.data)) {
			t.Errorf("%d bytes were sent: %v", f.sent.Load(), err)
		}
	})
}

func TestTwoVersionsOfAFileAreNotJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &flaky{before: breaksAfter(7000), etag: func(answer int64) string { return fmt.Sprint(min(answer, 2)) }}
		if err := f.readAll(t); !errors.Is(err, errChanged) || f.asked.Load() != 2 {
			t.Errorf("got %v after %d requests", err, f.asked.Load())
		}
	})
}

func TestAPlaceThatCannotBeReadIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &flaky{before: func(_ context.Context, _ int64, _, at int) error {
			if at == 50_000 {
				return syscall.ECONNRESET
			}
			return nil
		}}
		if err := f.readAll(t); !errors.Is(err, syscall.ECONNRESET) || f.asked.Load() != 1+mostTries {
			t.Errorf("got %v after %d requests", err, f.asked.Load())
		}
	})
}

// Bug 6903.
func TestALostAnswerIsAskedForAgain(t *testing.T) {
	for _, lostAt := range []int{-1, 0, 50_000} {
		for _, trouble := range []time.Duration{2 * time.Second, 3 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				back := time.Now().Add(trouble)
				f := &flaky{before: func(ctx context.Context, _ int64, _, at int) error {
					if at == lostAt && time.Now().Before(back) {
						<-ctx.Done()
					}
					return ctx.Err()
				}}
				if err := f.readAll(t); err != nil || time.Since(back) > min(5*trouble, time.Minute) {
					t.Errorf("answers were lost at %d for %v, and it ended %v later: %v", lostAt, trouble, time.Since(back), err)
				}
			})
		}
	}
}

func TestASlowAnswerIsNotGivenUpForItsSpares(t *testing.T) {
	const fromTape = 5 * time.Minute
	for _, slowAt := range []int{-1, 0} {
		synctest.Test(t, func(t *testing.T) {
			began, f := time.Now(), new(flaky)
			f.before = func(ctx context.Context, _ int64, _, at int) error {
				if at == slowAt {
					sleep(ctx, fromTape)
				}
				return ctx.Err()
			}
			if err := f.readAll(t); err != nil || time.Since(began) != fromTape || f.asked.Load() > 30 {
				t.Errorf("it took %v and %d requests: %v", time.Since(began), f.asked.Load(), err)
			}
		})
	}
}

// Bug 8820.
func TestAnswersAreJoinedOnlyOnProofOfOneVersion(t *testing.T) {
	for name, c := range map[string]struct {
		etag func(int64) string
		want error
	}{
		"same":    {nil, nil},
		"in turn": {func(answer int64) string { return fmt.Sprint(answer % 2) }, errChanged},
		"absent":  {func(int64) string { return "" }, errNoVersion},
		"weak":    {func(int64) string { return `W/"one"` }, errNoVersion},
	} {
		for _, verified := range []bool{false, true} {
			for _, f := range []*flaky{{before: breaksAfter(7000)}, {before: breaksAfter(1 << 20), most: 7000}} {
				synctest.Test(t, func(t *testing.T) {
					f.etag, f.verified = c.etag, verified
					if err := f.readAll(t); verified && err != nil || !verified && !errors.Is(err, c.want) {
						t.Errorf("%s, short: %v, verified: %v: got %v", name, f.most > 0, verified, err)
					}
				})
			}
		}
	}
}

func TestADateIsAVersionOnceItsSecondHasPassed(t *testing.T) {
	now := time.Now().UTC()
	for age, want := range map[time.Duration]bool{0: false, time.Hour: true} {
		header := http.Header{"Date": {now.Format(http.TimeFormat)}, "Last-Modified": {now.Add(-age).Format(http.TimeFormat)}}
		if got := versionOf(&http.Response{Header: header}); (got != "") != want {
			t.Errorf("after %v it is %q", age, got)
		}
	}
}

func TestAnAnswerThatGaveNothingIsReplacedWithoutAVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &flaky{etag: func(int64) string { return "" }, before: func(ctx context.Context, answer int64, _, at int) error {
			if answer == 1 && at == 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		check(t, f.readAll(t))
	})
}

// readMany begins readings a millisecond apart, and returns how long they took.
func (f *flaky) readMany(t *testing.T, count int) time.Duration {
	s, began := f.server(), time.Now()
	var all sync.WaitGroup
	for range count {
		time.Sleep(time.Millisecond)
		all.Go(func() {
			data, _, err := s.Read(t.Context(), "file", 0, 1000)
			if err == nil {
				_, err = io.Copy(io.Discard, data)
				_ = data.Close()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

// Bug 8821.
func TestSparesDoNotLengthenAQueue(t *testing.T) {
	const readings = 200
	for queuedAt, mostInVain := range map[int]int64{-1: 0, 0: mostSpares * 10} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			f := &flaky{before: func(ctx context.Context, answer int64, _, at int) error {
				if at == queuedAt {
					sleep(ctx, time.Until(began.Add(time.Duration(answer)*time.Second/2)))
				}
				return ctx.Err()
			}}
			if f.readMany(t, readings); f.asked.Load() > readings+mostInVain {
				t.Errorf("with a queue at %d there were %d requests", queuedAt, f.asked.Load())
			}
		})
	}
}

func TestManyLostRequestsAreAllAskedForAgainSoon(t *testing.T) {
	const readings = 200
	synctest.Test(t, func(t *testing.T) {
		f := &flaky{before: func(ctx context.Context, answer int64, _, _ int) error {
			if answer <= readings && answer%10 > 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		if took := f.readMany(t, readings); took > 2*firstSpare {
			t.Errorf("it took %v", took)
		}
	})
}
