package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"example.org/tess/internal/platform/waittest"
)

var errCut = errors.New("the link broke")

// A brittleLink breaks every snapshot's call after so many bytes.
type brittleLink struct {
	next  http.RoundTripper
	bytes int64
	calls *atomic.Int64
}

func (l brittleLink) RoundTrip(r *http.Request) (*http.Response, error) {
	l.calls.Add(1)
	r = r.Clone(r.Context())
	r.Body = &brittleBody{r.Body, l.bytes}
	return l.next.RoundTrip(r)
}

type brittleBody struct {
	io.ReadCloser
	left int64
}

func (b *brittleBody) Read(p []byte) (int, error) {
	if b.left <= 0 {
		return 0, errCut
	}
	n, err := b.ReadCloser.Read(p)
	b.left -= int64(n)
	return n, err
}

func TestASnapshotArrivesOverALinkThatNeverCarriesAllOfIt(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	web := httptest.NewUnstartedServer(nil) // for a client that trusts the members
	web.EnableHTTP2 = true
	web.StartTLS()
	defer web.Close()
	link := web.Client().Transport
	link.(*http.Transport).TLSClientConfig.ServerName = "example.com"
	g := newGroup(t, 3, func(c *Config) { c.Snapshots = &http.Client{Transport: brittleLink{link, 1 << 20, &calls}} })
	m := g.followers()[0]
	m.halt()
	check(t, os.RemoveAll(m.cfg.Dir))
	length := g.append(4000)
	m.begin()
	waittest.Until(t, "it votes", func() bool { return m.Status().Waiting == "" })
	if g.awaitLength(length); calls.Load() < 3 {
		t.Errorf("it took only %d calls", calls.Load())
	}
}

// A busyReceiver takes a state in parts, between which the log grows.
type busyReceiver struct {
	bytes.Buffer
	grow func()
}

func (b *busyReceiver) Received(context.Context) (int64, error) { return int64(b.Len()), nil }

func (b *busyReceiver) Send(_ context.Context, _ int64, state io.Reader) error {
	_, err := io.CopyN(b, iotest.HalfReader(state), 1<<20)
	if b.grow(); errors.Is(err, io.EOF) {
		return nil
	}
	return errCut
}

// The log grows by half the state's size meanwhile, which is far more than is kept for a member that only lags.
func TestTheEntriesAfterAStateAreKeptWhileItIsSent(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	g.append(6000)
	leader, to := g.leader(), &busyReceiver{grow: func() { g.append(250); g.append(250) }}
	var at Mark
	check(t, leader.SendState(t.Context(), "store", func(term, index uint64) (Receiver, error) { at.Term, at.Index = term, index; return to, nil }))
	if _, err := CheckBackup(to); err != nil || !leader.Holds(at.Term, at.Index) {
		t.Errorf("the entries after the state are gone, or it is not whole: %v", err)
	}
	for range 40 {
		g.append(250)
	}
	if leader.Holds(at.Term, at.Index) {
		t.Error("it keeps more log than a new state would be")
	}
}
