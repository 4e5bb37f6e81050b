package frontend

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

func TestAFloodIsBoundedLeavesNoBodyUnreadAndLetsOthersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, size = 200, 1 << 20
		g, text := newAdmission(), strings.Repeat("x", size)
		var working, refused, unread atomic.Int64
		release := make(chan struct{})
		send := func(user string, h http.HandlerFunc) error {
			ctx, body := auth.WithCaller(context.Background(), &api.Claims{Name: user}), strings.NewReader(text)
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, api.TasksSubmitProcedure, body)
			done := make(chan error, 1)
			go func() { done <- g.serve(h, httptest.NewRecorder(), r) }()
			synctest.Wait()
			if len(done) == 0 && body.Len() > 0 {
				unread.Add(1)
			}
			select {
			case err := <-done:
				return err
			default:
				return errWaiting
			}
		}
		for range flood {
			if err := send("flood", func(http.ResponseWriter, *http.Request) { working.Add(1); <-release }); errors.Is(err, record.ErrFull) {
				refused.Add(1)
			}
		}
		if working.Load() != turnsPerUser || refused.Load() != flood-bodyBudgetPerUser/size || unread.Load() != 0 {
			t.Errorf("%d are at work, %d were refused and %d wait unread", working.Load(), refused.Load(), unread.Load())
		}
		if err := send("other", func(http.ResponseWriter, *http.Request) {}); err != nil {
			t.Errorf("another user: %v", err)
		}
		cancel := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: "flood"}), http.MethodPost, api.TasksControlProcedure, strings.NewReader(text))
		if err := g.serve(http.NotFoundHandler(), httptest.NewRecorder(), cancel); err != nil {
			t.Errorf("a cancel of many jobs: %v", err)
		}
		close(release)
		synctest.Wait()
		if g.bodies != 0 || len(g.users) != 0 {
			t.Errorf("the gate still holds %d bytes for %d users", g.bodies, len(g.users))
		}
	})
}

// Each request is at work for 150 ms, so a newcomer that waited behind all the others would be refused.
func TestANewcomerWaitsForOneRequestOfEachUserWhoFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users = 400
		g := newAdmission()
		send := func(user string) error {
			r := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: user}), http.MethodPost, api.TasksSubmitProcedure, strings.NewReader("x"))
			return g.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(150 * time.Millisecond) }), httptest.NewRecorder(), r)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range users * turnsPerUser {
			flood.Go(func() { _ = send(strconv.Itoa(i % users)) })
		}
		synctest.Wait()
		if err := send("newcomer"); err != nil {
			t.Error(err)
		}
	})
}

var errWaiting = errors.New("still waiting")

// pipeWriter answers a request whose body comes through conn.
type pipeWriter struct {
	http.ResponseWriter
	conn net.Conn
}

func (w pipeWriter) SetReadDeadline(t time.Time) error { return w.conn.SetReadDeadline(t) }

func TestSlowCallersKeepNobodyOutAndPassThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newAdmission()
		send := func(user string, write func(net.Conn)) error {
			near, far := net.Pipe()
			t.Cleanup(func() { far.Close() })
			go write(far)
			r := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: user}), http.MethodPost, api.TasksSubmitProcedure, near)
			return g.serve(http.NotFoundHandler(), pipeWriter{httptest.NewRecorder(), near}, r)
		}
		slowly := func(c net.Conn) {
			for range 5 {
				time.Sleep(bodyStall / 2)
				_, _ = c.Write([]byte("x")) // serve reports what fails
			}
			c.Close()
		}
		// Four callers send nearly all that they may, which fills admission control, and then freeze.
		const frozen = bodyBudget / api.MaxRequest
		much, ended := make([]byte, api.MaxRequest-1), make(chan error, frozen)
		for user := range frozen {
			go func() { ended <- send(strconv.Itoa(user), func(c net.Conn) { _, _ = c.Write(much) }) }()
		}
		time.Sleep(2 * slowBody)
		g.mu.Lock()
		if g.bodies != bodyBudget {
			t.Errorf("the gate holds %d bytes", g.bodies)
		}
		g.mu.Unlock()
		if err := send("other", func(c net.Conn) { c.Close() }); err != nil {
			t.Errorf("with the gate full of frozen callers: %v", err)
		}
		synctest.Wait()
		if len(ended) != 1 || !errors.Is(<-ended, record.ErrFull) {
			t.Error("not just one caller was told to come back")
		}
		if err := send("other", slowly); err != nil {
			t.Error(err)
		}
		if len(ended) != frozen-1 || g.bodies != 0 || len(g.users) != 0 {
			t.Errorf("%d more have ended, and the gate holds %d bytes for %d users", len(ended), g.bodies, len(g.users))
		}
	})
}

// stuckWriter's caller takes no answer until the test ends.
type stuckWriter struct {
	http.ResponseWriter
	t *testing.T
}

func (w stuckWriter) Write([]byte) (int, error) { <-w.t.Context().Done(); return 0, net.ErrClosed }

func TestCallersWhoTakeNoAnswerKeepNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newAdmission()
		send := func(user string, w http.ResponseWriter) error {
			r := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: user}), http.MethodPost, api.TasksSubmitProcedure, nil)
			return g.serve(http.NotFoundHandler(), w, r)
		}
		for user := range workBudget / leastWork {
			go func() { _ = send(strconv.Itoa(user), stuckWriter{httptest.NewRecorder(), t}) }()
		}
		synctest.Wait()
		if err := send("other", httptest.NewRecorder()); err != nil {
			t.Error(err)
		}
	})
}

func TestRequestsAreWeighedByWhatTheyDecodeTo(t *testing.T) {
	const n = 20_000
	spec := func(job *api.JobSpec) proto.Message {
		return &api.SubmitRequest{Spec: &api.TaskSpec{Jobs: slices.Repeat([]*api.JobSpec{job}, n)}}
	}
	for name, request := range map[string]proto.Message{
		"empty jobs": spec(&api.JobSpec{}),
		"labels":     spec(&api.JobSpec{Labels: map[string]string{"a": "b"}, Env: map[string]string{"c": "d"}}),
		"words":      spec(&api.JobSpec{Args: make([]string, 9), Needs: &api.Needs{Resources: &api.Resources{}}}),
	} {
		for kind, codec := range map[string]struct {
			encode func(proto.Message) ([]byte, error)
			decode func([]byte, proto.Message) error
		}{"application/proto": {proto.Marshal, proto.Unmarshal}, "application/json": {protojson.Marshal, protojson.Unmarshal}} {
			data, err := codec.encode(request)
			decoded, before := &api.SubmitRequest{}, liveHeap()
			if err := errors.Join(err, codec.decode(data, decoded)); err != nil {
				t.Fatal(err)
			}
			taken := liveHeap() - before
			r := httptest.NewRequest(http.MethodPost, api.TasksSubmitProcedure, nil)
			r.Header.Set("Content-Type", kind)
			if guess := decodedSize(r, data); guess < taken*2/3 || guess > 3*taken || len(decoded.GetSpec().GetJobs()) != n {
				t.Errorf("%s as %s take %d bytes, and are weighed at %d", name, kind, taken, guess)
			}
		}
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWhatWouldTakeTooMuchMemoryIsRefusedUndecoded(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(bytes.Repeat([]byte("{},"), maxWork/mapCost)) // a buffer takes everything
	w.Close()
	for _, procedure := range []string{api.TasksSubmitProcedure, api.TasksControlProcedure} {
		r := httptest.NewRequest(http.MethodPost, procedure, bytes.NewReader(packed.Bytes()))
		r.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		if err := newAdmission().serve(http.NotFoundHandler(), httptest.NewRecorder(), r); !errors.Is(err, record.ErrInvalid) {
			t.Errorf("%s: %v", procedure, err)
		}
	}
}

func TestOneUsersSlowRequestsLeaveOthersRoomToWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, release := newAdmission(), make(chan struct{})
		defer close(release)
		send := func(user string, words int, h http.HandlerFunc) error {
			ctx := auth.WithCaller(context.Background(), &api.Claims{Name: user})
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, api.TasksSubmitProcedure, strings.NewReader(strings.Repeat("{", words)))
			r.Header.Set("Content-Type", "application/json")
			return g.serve(h, httptest.NewRecorder(), r)
		}
		const sixteenth = workBudget / turnsPerUser / 257
		for range turnsPerUser {
			go func() { _ = send("slow", sixteenth, func(http.ResponseWriter, *http.Request) { <-release }) }()
		}
		time.Sleep(time.Minute)
		if err := send("other", 1, func(http.ResponseWriter, *http.Request) {}); err != nil {
			t.Error(err)
		}
	})
}
