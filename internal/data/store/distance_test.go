package store

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/node"
)

// BenchmarkDistance moves one object on new connections, beside 16 plain streams of the same bytes.
// Under internal/bench/distance, the client is a long way from the stores, and in put-apart they are from each other too.
func BenchmarkDistance(b *testing.B) {
	for _, size := range []int64{8e6, 300e6, 2e9} {
		b.Run(fmt.Sprint(size/1e6, "MB"), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "big")
			f, err := os.Create(path)
			check(b, err)
			_, err = io.CopyN(f, rand.Reader, size)
			check(b, err)
			check(b, f.Sync())
			check(b, f.Close())
			took := map[string]time.Duration{}
			timed := func(what string, do func()) {
				began := time.Now()
				do()
				took[what] += time.Since(began)
			}
			put := func(g *grid) *api.Stored {
				p, err := parcel.New([]parcel.Source{{Name: "big", Open: func() (io.ReadCloser, error) { return os.Open(path) }}}, nil)
				check(b, err)
				stored, err := g.put("task/1/1/1/", p)
				check(b, err)
				return stored
			}
			for b.Loop() {
				timed("plain", func() { plainStreams(b, 16, size) })
				g := newGridOn(b, nil, anyAddress, Config{ScrubRate: 1}, "s0", "s1")
				g.connections.Transport.(*http.Transport).DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 150, 0, 2)}}).DialContext
				var stored *api.Stored
				timed("put", func() { stored = put(g) })
				g.connections.CloseIdleConnections()
				dir := b.TempDir()
				timed("get", func() {
					_, err = g.client.Extract(b.Context(), g.reader(), stored, dir)
					check(b, err)
				})
				check(b, os.RemoveAll(dir))
				g.wipe(g.stores[0])
				g.wipe(g.stores[1])

				g = newGridOn(b, nil, farAddress, Config{ScrubRate: 1}, "s0", "s1")
				timed("put-apart", func() { put(g) })
				g.wipe(g.stores[0])
				g.wipe(g.stores[1])
			}
			for what, d := range took {
				b.ReportMetric(float64(size)*float64(b.N)/1e6/d.Seconds(), what+"-MB/s")
			}
		})
	}
}

func farAddress(t testing.TB) string {
	free, err := node.FreeAddresses(1)
	check(t, err)
	_, port, _ := net.SplitHostPort(free[0])
	return "127.150.0.1:" + port
}

func plainStreams(b *testing.B, streams, size int64) {
	l, err := net.Listen("tcp", farAddress(b))
	check(b, err)
	defer l.Close()
	var ends sync.WaitGroup
	for range streams {
		ends.Go(func() {
			if conn, err := l.Accept(); err == nil {
				for block, left := make([]byte, 256<<10), size/streams; left > 0; left -= int64(len(block)) {
					_, _ = conn.Write(block[:min(left, int64(len(block)))]) // the reader counts
				}
				conn.Close()
			}
		})
		ends.Go(func() {
			conn, err := net.Dial("tcp", l.Addr().String())
			if err == nil {
				_, err = io.CopyN(io.Discard, conn, size/streams)
				conn.Close()
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	ends.Wait()
}
