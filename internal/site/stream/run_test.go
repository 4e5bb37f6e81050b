package stream

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

// rig is a session whose source writes what the test tells it to, with one connection to it.
type rig struct {
	*Session
	t      *testing.T
	script chan func(io.Writer)
	conn   *net.TCPConn
	in     *bufio.Reader
}

func (r *rig) Copy(ctx context.Context, w io.Writer, _ *api.Input, _, _ int64) error {
	(<-r.script)(w)
	return ctx.Err()
}

func newRig(t *testing.T) *rig { return rigThatDemands(t, false) }

func rigThatDemands(t *testing.T, whole bool) *rig {
	t.Parallel()
	r, server := &rig{t: t, script: make(chan func(io.Writer), 1)}, &Server{}
	t.Cleanup(server.Close)
	var err error
	if r.Session, err = server.Open([]*api.Input{{File: &api.File{Path: "a", Size: 1 << 30}}}, 0, &unmetered{Source: r}); err != nil {
		t.Fatal(err)
	}
	r.Whole = whole
	t.Cleanup(r.Begin(func(error) {}))
	return r
}

// get asks for size bytes on a new connection, and returns once the source has done as the script says.
func (r *rig) get(size int, connection string, script func(io.Writer)) {
	u, _ := url.Parse(r.URL(0))
	c, err := net.Dial("tcp", u.Host)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { c.Close() })
	r.conn, r.in = c.(*net.TCPConn), bufio.NewReader(c)
	done := make(chan struct{})
	r.script <- func(w io.Writer) { script(w); close(done) }
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: %s\r\nRange: bytes=0-%d\r\n\r\n", u.Path, connection, size-1)
	<-done
}

// take reads so many bytes of the body.
func (r *rig) take(size int) {
	resp, err := http.ReadResponse(r.in, nil)
	if err == nil {
		defer r.t.Cleanup(func() { resp.Body.Close() })
		_, err = io.CopyN(io.Discard, resp.Body, int64(size))
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) settles(want error) {
	r.t.Helper()
	run := r.current()
	run.mu.Lock()
	paused := run.pausedSince(time.Time{})
	run.mu.Unlock()
	if got := r.Settle(r.t.Context()); !errors.Is(got, want) && (want != nil || !paused) { // a frozen machine holds every read up
		r.t.Errorf("got %v, want %v", got, want)
	}
}

const small = 20_000 // fits in a socket's buffer, and not in a reader's

// The ways in which the grid holds a small response up.
func holdUps(r *rig) map[string]func(io.Writer) {
	all := func(w io.Writer) { _, _ = w.Write(make([]byte, small)) }
	trickle := func(w io.Writer) {
		for range 10 {
			time.Sleep(patience / 8)
			_, _ = w.Write(make([]byte, small/10))
		}
	}
	return map[string]func(io.Writer){
		"stall":      func(w io.Writer) { time.Sleep(patience); all(w) },
		"slow cache": trickle,
		"cold":       func(w io.Writer) { w.(interface{ Missed(int64) }).Missed(1); trickle(w) },
		"stopped":    func(w io.Writer) { all(w); r.StopAt(time.Now().Add(-patience)); r.StopAt(time.Time{}) },
		"frozen": func(w io.Writer) {
			run := r.current()
			run.mu.Lock()
			run.ticked = run.ticked.Add(-patience)
			run.mu.Unlock()
			all(w)
		},
	}
}

func TestAReadThatWasHeldUpMustBeTakenWhole(t *testing.T) {
	for way := range holdUps(nil) {
		for _, connection := range []string{"close", "keep-alive"} {
			for name, reader := range map[string]struct {
				does func(*rig)
				want error
			}{
				"takes it":            {func(r *rig) { r.take(small) }, nil},
				"takes it and closes": {func(r *rig) { r.take(small); r.conn.Close() }, nil},
				"closes late":         {func(r *rig) { r.take(0); r.conn.Close() }, ErrGaveUp},
				"shuts down first":    {func(r *rig) { r.take(0); _ = r.conn.CloseWrite() }, ErrGaveUp},
				"never closes":        {func(*rig) {}, ErrGaveUp},
			} {
				// The first takes long. After the second both ends have shut the connection, and the kernel no longer lists it.
				if name == "never closes" && way != "stall" || name == "shuts down first" && connection == "close" {
					continue
				}
				t.Run(way+"/"+connection+"/"+name, func(t *testing.T) {
					r := newRig(t)
					r.get(small, connection, holdUps(r)[way])
					reader.does(r)
					r.settles(reader.want)
				})
			}
		}
	}
}

func TestAReaderMayLeaveWhatWasNotHeldUp(t *testing.T) {
	r := newRig(t)
	r.get(small, "close", func(w io.Writer) { _, _ = w.Write(make([]byte, small)) })
	r.take(0)
	r.conn.Close()
	r.settles(nil)
}

func TestOnlyWaitsForAColdOrSlowCacheAddUp(t *testing.T) {
	run := &run{ticked: time.Now().Add(time.Hour)}
	for _, c := range []struct {
		bytes        int64
		missed, held bool
	}{{29e6, false, false}, {29e6, true, true}, {1e6, false, true}} {
		if r := (&response{run: run, began: time.Now(), waits: waits{bytes: c.bytes, missed: c.missed, waited: 600 * time.Millisecond}}); r.heldUp() != c.held {
			t.Errorf("wrong for %+v", c)
		}
	}
}

func TestAReadThatIsDroppedAtOnceIsClearedByAskingAgain(t *testing.T) {
	for _, c := range []struct {
		name, again string
		dropped     time.Duration // after its first bytes
		want        error
	}{{"again", "bytes=0-9", 0, nil}, {"another", "bytes=0-8", 0, ErrGaveUp}, {"timed out", "bytes=0-9", patience, ErrGaveUp}} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t)
			run := r.current()
			for i, ranges := range []string{"bytes=0-9", c.again} {
				resp := &response{run: run, asked: asked{ranges: ranges}, began: time.Now(), firstWrite: time.Now().Add(-c.dropped), waits: waits{longest: patience}}
				run.add(resp)
				resp.end(i == 1)
			}
			r.settles(c.want)
		})
	}
}

func TestWholeReadsTellTheReadersFaultFromTheGrids(t *testing.T) {
	for name, does := range map[string]func(*rig){
		"takes it":            func(r *rig) { r.take(small) },
		"takes it and closes": func(r *rig) { r.take(small); r.conn.Close() },
		"closes":              func(r *rig) { r.take(0); r.conn.Close() },
		"shuts down first":    func(r *rig) { r.take(0); _ = r.conn.CloseWrite() },
		"never closes":        func(*rig) {},
	} {
		for stall, want := range map[time.Duration]error{0: LeftError("a"), patience: ErrGaveUp} {
			t.Run(fmt.Sprint(name, " after ", stall), func(t *testing.T) {
				r := rigThatDemands(t, true)
				if stall == 0 {
					r.current().mu.Lock()
					r.current().slack = time.Hour // or a frozen machine would hold it up
					r.current().mu.Unlock()
				}
				if strings.HasPrefix(name, "takes") {
					want = nil
				}
				r.get(small, "keep-alive", func(w io.Writer) { time.Sleep(stall); _, _ = w.Write(make([]byte, small)) })
				does(r)
				r.settles(want)
			})
		}
	}
}
