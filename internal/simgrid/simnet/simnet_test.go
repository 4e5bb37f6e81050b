package simnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const server, roundTrip = "10.0.0.2:80", 150 * time.Millisecond

// A pair is two hosts with one link each way.
type pair struct {
	*Net
	t        *testing.T
	up       *Link
	a, b     *Host
	listener net.Listener
}

func run(t *testing.T, up Link, test func(p *pair)) {
	synctest.Test(t, func(t *testing.T) {
		up.Delay = roundTrip / 2
		links := map[string][]*Link{"a": {&up}, "b": {{Delay: roundTrip / 2}}}
		p := &pair{Net: New(1, func(from, _ string) []*Link { return links[from] }), t: t, up: &up}
		p.a = p.Boot("a", netip.MustParseAddr("10.0.0.1"))
		p.bootServer()
		defer func() { p.a.Kill(); p.b.Kill() }()
		test(p)
	})
}

func (p *pair) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) bootServer() {
	var err error
	p.b = p.Boot("b", netip.MustParseAddrPort(server).Addr())
	p.listener, err = p.b.Listen(p.t.Context(), "tcp", server)
	p.check(err)
}

func (p *pair) connect() (near, far net.Conn) {
	near, err := p.a.DialContext(p.t.Context(), "tcp", server)
	p.check(err)
	far, err = p.listener.Accept()
	p.check(err)
	return near, far
}

func (p *pair) transfer(size int) (bytesPerS float64) {
	near, far := p.connect()
	sent, began := make([]byte, size), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = near.Write(sent); near.Close() }()
	got, err := io.ReadAll(far)
	if p.check(err); !bytes.Equal(got, sent) {
		p.t.Fatalf("%d other bytes arrived", len(got))
	}
	return float64(size) / time.Since(began).Seconds()
}

func TestAStreamFillsALinkThatLosesNothing(t *testing.T) {
	run(t, Link{Rate: 2e6, Queue: roundTrip}, func(p *pair) {
		if rate := p.transfer(60 << 20); rate < 1.7e6 || rate > 2e6 {
			p.t.Errorf("%.0f bytes a second", rate)
		}
	})
}

// The formula is that of Mathis, Semke, Mahdavi and Ott.
func TestLossLimitsAStreamAsItDoesTCP(t *testing.T) {
	for _, loss := range []float64{0.002, 0.01} {
		run(t, Link{Rate: 12e6, Loss: loss}, func(p *pair) {
			want := packet / roundTrip.Seconds() * math.Sqrt(1.5/loss)
			if rate := p.transfer(30 << 20); rate < 0.7*want || rate > 1.3*want {
				p.t.Errorf("at %g: %.0f bytes a second, not %.0f", loss, rate, want)
			}
		})
	}
}

func TestUploadsDelayOtherConnections(t *testing.T) {
	run(t, Link{Rate: 1e6, Queue: time.Second}, func(p *pair) {
		near, far := p.connect()
		oneWay := func() time.Duration {
			began := time.Now()
			_, err := near.Write([]byte{1})
			_, readErr := far.Read([]byte{0})
			p.check(errors.Join(err, readErr))
			return time.Since(began)
		}
		idle := oneWay()
		for range 8 {
			near, far := p.connect()
			go func() { _, _ = io.Copy(near, rand.NewChaCha8([32]byte{})) }()
			go func() { _, _ = io.Copy(io.Discard, far) }()
		}
		time.Sleep(time.Minute)
		if busy := oneWay(); idle > roundTrip || busy < idle+time.Second/2 {
			p.t.Errorf("a byte takes %s, and beside uploads %s", idle, busy)
		}
	})
}

func TestAWriterWaitsForItsReaderUnlessItSpeaksHTTP2(t *testing.T) {
	for hello, want := range map[string]error{"http/1.1": os.ErrDeadlineExceeded, "\x02h2": nil} {
		run(t, Link{}, func(p *pair) {
			near, _ := p.connect()
			p.check(near.SetDeadline(time.Now().Add(time.Hour)))
			if _, err := near.Write(append([]byte(hello), make([]byte, 4*mostAhead)...)); !errors.Is(err, want) {
				p.t.Errorf("%q: %v", hello, err)
			}
		})
	}
}

func TestACutStallsAndLosesNothing(t *testing.T) {
	run(t, Link{}, func(p *pair) {
		near, far := p.connect()
		p.Cut(func(from, _ string) bool { return from == "b" })
		ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
		defer cancel()
		_, err := near.Write([]byte("late"))
		p.check(errors.Join(err, near.Close(), far.SetReadDeadline(time.Now().Add(time.Second))))
		_, readErr := far.Read([]byte{0})
		if _, err := p.a.DialContext(ctx, "tcp", server); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(readErr, os.ErrDeadlineExceeded) {
			p.t.Fatalf("across the cut: %v, %v", err, readErr)
		}
		p.Cut(nil)
		p.check(far.SetReadDeadline(time.Time{}))
		if got, err := io.ReadAll(far); string(got) != "late" || err != nil {
			p.t.Errorf("afterwards: %q, %v", got, err)
		}
	})
}

func TestPeersHearOfAKillButNotOfAPowerCut(t *testing.T) {
	run(t, Link{}, func(p *pair) {
		near, _ := p.connect()
		p.b.Kill()
		_, readErr := near.Read([]byte{0})
		if _, err := p.a.DialContext(p.t.Context(), "tcp", server); !errors.Is(err, syscall.ECONNREFUSED) || !errors.Is(readErr, io.EOF) {
			p.t.Errorf("after a kill: %v, %v", err, readErr)
		}

		p.bootServer()
		near, _ = p.connect()
		dead, began := p.b, time.Now()
		dead.PowerOff()
		time.AfterFunc(time.Hour, p.bootServer)
		if _, err := near.Read([]byte{0}); !errors.Is(err, syscall.ECONNRESET) || time.Since(began) < time.Hour {
			p.t.Errorf("%s after a power cut: %v", time.Since(began), err)
		}
		if _, err := dead.DialContext(p.t.Context(), "tcp", server); err == nil {
			p.t.Error("a dead host calls")
		}
	})
}
