package store

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/waittest"
)

// A machine uploads over a link that it shares with others.
type machine struct {
	*grid
	outbox          *storeclient.Outbox
	notice          atomic.Bool
	crossed, stored atomic.Int64 // bytes
}

func (g *grid) machine(link *rate.Limiter) *machine {
	m, transport := &machine{grid: g}, g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := g.Matchmaker.Dialer.DialContext(ctx, network, address)
		if slices.ContainsFunc(g.stores, func(s *testStore) bool { return s.Address == address && s.Region == "r0" }) {
			return conn, err
		}
		return linkedConn{conn, link, &m.crossed}, err
	}
	g.t.Cleanup(transport.CloseIdleConnections)
	client := storeclient.New(&http.Client{Transport: transport}, g.Directory)
	client.Region = "r0"
	m.outbox = storeclient.NewOutbox(client, "s0", m.notice.Load)
	return m
}

type linkedConn struct {
	net.Conn
	link    *rate.Limiter
	crossed *atomic.Int64
}

func (c linkedConn) Write(p []byte) (int, error) {
	carry(c.link, len(p))
	c.crossed.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// post starts an upload, which lasts no longer than the test.
func (m *machine) post(name string, size int) {
	object := fmt.Sprintf("task/%p/%s/", m, name)
	letter := m.outbox.Letter(parceltest.Files{"f": parceltest.Noise(object, size)}.Parcel(m.t))
	letter.ToCentre = name == "far"
	var running sync.WaitGroup
	m.t.Cleanup(running.Wait)
	running.Go(func() {
		if _, err := letter.Put(m.t.Context(), m.capability(&api.Claims{WriteObject: object}), object, func(bool) {}); err == nil {
			m.stored.Add(int64(size))
		}
	})
}

func (m *machine) await(bytes int64) {
	m.t.Helper()
	waittest.Until(m.t, fmt.Sprint(bytes, " bytes are stored"), func() bool { return m.stored.Load() >= bytes })
}

func TestMachinesUnderNoticeUploadFirst(t *testing.T) {
	t.Parallel()
	const size, others = 1_500_000, 5
	g, link := newGridOn(t, &api.Settings{LeaseS: 20}, anyAddress, Config{}, "c0", "c1", "c2"), newLink(500_000)
	var staying []*machine
	for range others {
		staying = append(staying, g.machine(link))
		staying[len(staying)-1].post("first", size)
	}
	leaving := g.machine(link)
	leaving.notice.Store(true)
	leaving.post("last", size)
	leaving.await(size)
	for _, m := range staying {
		if crossed := m.crossed.Load(); crossed > size/2 {
			t.Errorf("a machine that stays has sent %d bytes meanwhile", crossed)
		}
	}
	link.SetLimit(rate.Inf)
	for _, m := range staying {
		if m.await(size); m.crossed.Load() > size*5/4 {
			t.Errorf("an upload that gave way took %d bytes", m.crossed.Load())
		}
	}
}

func TestNoUploadHoldsUpMuchSmallerOnesOrWaitsForOneThatFitsNowhere(t *testing.T) {
	t.Parallel()
	g, link := newGrid(t, Config{Capacity: 1_900_000}, "c0", "c1"), newLink(200_000)
	m := g.machine(link)
	m.post("large", 1_500_000)
	waittest.Until(t, "it is under way", func() bool { return m.crossed.Load() > 50_000 })
	m.post("small", 80_000)
	if m.await(1); m.stored.Load() != 80_000 {
		t.Error("the small upload waited for the large")
	}
	link.SetLimit(rate.Inf)
	m.await(1_580_000)
	crossed := m.crossed.Load()
	m.post("too large", 400_000)
	waittest.Until(t, "it is refused", func() bool { return m.crossed.Load() > crossed+800_000 })
	m.post("fits", 100_000)
	m.await(1_680_000)
}

func TestWhatStaysInTheRegionDoesNotWaitForTheLink(t *testing.T) {
	t.Parallel()
	m := newGrid(t, patient(Config{}), "c0", "c1", "r0-a", "r0-b").machine(newLink(50_000))
	m.post("far", 1_500_000)
	waittest.Until(t, "it is under way", func() bool { return m.crossed.Load() > 20_000 })
	m.post("near", 1_000_000)
	if m.await(1); m.stored.Load() != 1_000_000 {
		t.Error("it waited")
	}
}
