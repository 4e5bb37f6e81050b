package shaper

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/bench/scenario"
)

const rate = 400_000

// These tests bound times from below only, so a slow machine cannot fail them.
type fixture struct {
	*Network
	t       *testing.T
	proxy   *Proxy
	servers map[string]net.Listener
}

func newFixture(t *testing.T) *fixture {
	rtt := map[string]float64{"origin": 40}
	f := &fixture{t: t, servers: map[string]net.Listener{}, Network: New(&scenario.Topology{
		ControlAt: "origin", Origins: []scenario.Origin{{Name: "origin", EgressBytesPerS: rate}},
		Regions: []scenario.Region{{Name: "a", LinkBytesPerS: rate, RTTMs: rtt}, {Name: "b", LinkBytesPerS: rate, RTTMs: rtt}},
	})}
	var err error
	if f.proxy, err = Listen(t.Context(), f.Network); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.proxy.Close() })
	for _, h := range []Host{
		{Name: "origin", Kind: scenario.KindOrigin}, {Name: "control", Kind: scenario.KindControl}, {Name: "store", Kind: scenario.KindStore},
		{Name: "a0", Kind: scenario.KindCache, Region: "a"}, {Name: "a1", Kind: scenario.KindCache, Region: "a"}, {Name: "b0", Kind: scenario.KindCache, Region: "b"},
	} {
		l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		f.servers[h.Name] = l
		f.Attach(h, l.Addr().String())
	}
	f.Start()
	return f
}

func (f *fixture) tunnel(from, address string) (net.Conn, int) {
	conn, err := new(net.Dialer).DialContext(context.Background(), "tcp", f.proxy.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\nProxy-Authorization: Basic %s\r\n\r\n", address, base64.StdEncoding.EncodeToString([]byte(from+":")))
	resp, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		f.t.Fatal(err)
	}
	return conn, resp.StatusCode
}

func (f *fixture) connect(from, to string) (client, server net.Conn) {
	client, _ = f.tunnel(from, f.servers[to].Addr().String())
	server, err := f.servers[to].Accept()
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { server.Close() })
	return client, server
}

// download has each client fetch n bytes from its server, all at once, and returns how long that took.
func (f *fixture) download(n int, pairs ...[2]string) time.Duration {
	var all sync.WaitGroup
	began := time.Now()
	for _, pair := range pairs {
		client, server := f.connect(pair[0], pair[1])
		all.Go(func() { _, _ = server.Write(make([]byte, n)); server.Close() })
		all.Go(func() {
			if got, err := io.Copy(io.Discard, client); got != int64(n) || err != nil {
				f.t.Errorf("%s got %d of %d bytes: %v", pair[0], got, n, err)
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

func TestSharedLimitsAndCounts(t *testing.T) {
	const n = rate / 4
	for name, c := range map[string]struct {
		pairs [][2]string
		a, b  Counts
	}{
		"a region's link":    {[][2]string{{"a0", "store"}, {"a1", "b0"}}, Counts{In: 2 * n}, Counts{Out: n}},
		"an origin's egress": {[][2]string{{"a0", "origin"}, {"b0", "origin"}}, Counts{In: n, FromOrigin: n}, Counts{In: n, FromOrigin: n}},
	} {
		f := newFixture(t)
		if took := f.download(n, c.pairs...); took < 480*time.Millisecond {
			t.Errorf("%s carried half a second's bytes in %v", name, took)
		}
		if got := f.Counts(); got["a"] != c.a || got["b"] != c.b {
			t.Errorf("%s: counted %+v", name, got)
		}
	}
}

func TestAForwardedConnectionIsLimitedAndCounted(t *testing.T) {
	const n = rate / 4
	f := newFixture(t)
	if _, err := f.proxy.Forward(t.Context(), "a0", f.proxy.address); err == nil {
		t.Error("it forwards to an address that is not on the network")
	}
	address, err := f.proxy.Forward(t.Context(), "a0", f.servers["origin"].Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := f.servers["origin"].Accept()
	if err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = server.Write(make([]byte, n)); server.Close() }()
	got, _ := io.Copy(io.Discard, client)
	if took := time.Since(began); got != n || took < 240*time.Millisecond || f.Counts()["a"] != (Counts{In: n, FromOrigin: n}) {
		t.Errorf("%d of a quarter second's %d bytes came in %v, counted as %+v", got, n, took, f.Counts())
	}
}

func TestLateSenderMakesUpOnlyWhatItIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for owed, want := range map[time.Duration]time.Duration{-time.Second: 0, 0: 0, maxOwed / 2: maxOwed / 2, time.Hour: maxOwed} {
			p := &pacer{rate: rate}
			first := time.Until(p.book(rate, owed))
			if next := time.Until(p.book(rate, owed)); first != time.Second-lateness-want || next != first+time.Second {
				t.Errorf("owed %v, two seconds' bytes were due after %v and %v", owed, first, next)
			}
		}
	})
}

// Senders wake late at random, and claim to be owed anything at all.
func TestNoStretchCarriesMoreThanItsTimeAndWhatWasOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &pacer{rate: rate}, time.Now()
		var mu sync.Mutex
		var sent []time.Duration // when each turn's bytes had crossed
		var senders sync.WaitGroup
		for seed := range uint64(3) {
			senders.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 500 {
					time.Sleep(time.Until(p.book(p.turnBytes(), time.Duration(random.Int64N(int64(time.Second))))))
					mu.Lock()
					sent = append(sent, time.Since(began))
					mu.Unlock()
					if random.IntN(20) == 0 {
						time.Sleep(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
					}
				}
			})
		}
		senders.Wait()
		for i := range sent {
			for j := i + 1; j < len(sent); j++ {
				if carried, took := time.Duration(j-i)*turn, sent[j]-sent[i]; carried > took+maxOwed+lateness {
					t.Fatalf("%v of the link's bytes crossed in %v", carried, took)
				}
			}
		}
	})
}

func TestControlAndLocalTrafficAreNotLimited(t *testing.T) {
	f := newFixture(t)
	f.Throttle(scenario.KindRegion, "a", 0) // a limited byte would now take a second
	const n = 1 << 20
	if took := f.download(n, [2]string{"a0", "control"}, [2]string{"a0", "a1"}); took < 60*time.Millisecond {
		t.Errorf("a handshake and a reply over a 40 ms round trip took %v", took)
	}
	if got := f.Counts()["a"]; got != (Counts{Control: n}) {
		t.Errorf("counted %+v", got)
	}
}

func TestOneWayCutHoldsOnlyWhatItSends(t *testing.T) {
	f := newFixture(t)
	client, server := f.connect("a0", "a1")
	heal := f.Cut([]string{"a0"}, true)
	b := []byte{1}
	_, _ = client.Write(b)
	_, _ = server.Write(b)
	if _, err := client.Read(b); err != nil {
		t.Fatal(err)
	}
	_ = server.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := server.Read(b); !os.IsTimeout(err) {
		t.Fatalf("a byte crossed the cut: %v", err)
	}
	heal()
	_ = server.SetReadDeadline(time.Time{})
	if _, err := server.Read(b); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAttachedHostsAreConnected(t *testing.T) {
	f := newFixture(t)
	for from, address := range map[string]string{"stranger": f.servers["a0"].Addr().String(), "a0": f.proxy.address} {
		if _, status := f.tunnel(from, address); status != http.StatusForbidden {
			t.Errorf("%s to %s: status %d", from, address, status)
		}
	}
}

func TestEachPathPassesTheLimitsOnItsWay(t *testing.T) {
	n := New(&scenario.Topology{
		StoreBytesPerS: 1, Origins: []scenario.Origin{{Name: "o", EgressBytesPerS: 2}}, Sites: []scenario.Site{{Name: "s", LinkBytesPerS: 3}},
		Regions: []scenario.Region{{Name: "a", LinkBytesPerS: 4, CacheNodes: []scenario.CacheNode{{Name: "c", ServeBytesPerS: 10}}}, {Name: "b", LinkBytesPerS: 6}},
	})
	n.Throttle(scenario.KindCache, "c", 0.25)
	n.Throttle(scenario.KindCache, "c", 2)
	pilot, cache := Host{"p", scenario.KindPilot, "a", "s"}, Host{"c", scenario.KindCache, "a", ""}
	for _, c := range []struct {
		from, to Host
		want     []float64
	}{
		{cache, pilot, []float64{3, 5}},
		{cache, Host{"d", scenario.KindCache, "a", ""}, nil},
		{cache, Host{"e", scenario.KindCache, "b", ""}, []float64{4, 5, 6}},
		{Host{"o", scenario.KindOrigin, "", ""}, cache, []float64{2, 4}},
		{pilot, Host{scenario.StoreName(0), scenario.KindStore, "", ""}, []float64{1, 3, 4}},
		{pilot, Host{"r", scenario.KindRelay, "a", ""}, nil},
	} {
		var got []float64
		for _, p := range n.path(c.from, c.to).pacers {
			got = append(got, p.rate)
		}
		if slices.Sort(got); !slices.Equal(got, c.want) {
			t.Errorf("%s to %s passes %v, want %v", c.from.Name, c.to.Name, got, c.want)
		}
	}
}

func TestASlowHostIsSlowToAllUntilItHeals(t *testing.T) {
	f := newFixture(t)
	heal := f.Slow([]string{"a0"}, 100_000)
	for _, pairs := range [][][2]string{{{"a0", "control"}, {"a0", "a1"}}, {{"control", "a0"}, {"a1", "a0"}}} {
		if took := f.download(25_000, pairs...); took < 450*time.Millisecond {
			t.Errorf("%v carried half a second's bytes in %v", pairs, took)
		}
	}
	heal()
	if links := f.path(f.byName["a0"], f.byName["a1"]).links(); len(links) > 0 {
		t.Error("it is still limited")
	}
}
