package blockstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"example.org/tess/internal/data/content"
)

// BenchmarkLargeIndex starts a store on the index of many 2 GiB files, of which a share is held in scattered runs, and tells a
// new leader of them while a reader takes the lock. No block is on disk. Run it with -benchtime 1x.
func BenchmarkLargeIndex(b *testing.B) {
	for _, c := range []struct{ terabytes, oneIn, runBlocks int64 }{{2, 10, 1}, {50, 1, 64}, {50, 10, 32}, {50, 10, 4}} {
		b.Run(fmt.Sprintf("%dTB/1-in-%d/runs-of-%d", c.terabytes, c.oneIn, c.runBlocks), func(b *testing.B) {
			const size = 2 << 30
			dir, files := b.TempDir(), c.terabytes*1e12*c.oneIn/size
			load := func() *Store {
				s, err := load(dir, 1e14, slog.New(slog.DiscardHandler))
				if err != nil {
					b.Fatal(err)
				}
				return s
			}
			s, random := load(), rand.New(rand.NewPCG(1, 2))
			for id := range uint64(files) {
				f := s.fileFor(id, testFile{id, size}.content())
				for first := int64(0); first < content.Blocks(size); first += maxSegmentBlocks {
					seg := s.newSegment(f, first, random.Uint64())
					var layout layout
					for at := int64(0); at+c.oneIn*c.runBlocks <= maxSegmentBlocks; at += c.oneIn * c.runBlocks {
						from := at + random.Int64N(c.oneIn)*c.runBlocks
						for i := range c.runBlocks {
							layout = layout.add(newExtent(from+i, 1, heldFlag))
						}
					}
					s.setLayout(seg, layout)
				}
			}
			if err := s.index.rewrite(); err != nil {
				b.Fatal(err)
			}
			_ = s.index.out.Close()
			s = nil
			runtime.GC()

			began := time.Now()
			s = load()
			b.ReportMetric(time.Since(began).Seconds(), "s/start")
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			info, _ := os.Stat(s.index.path)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-heap")
			b.ReportMetric(float64(info.Size())/1e6, "MB-index")
			b.ReportMetric(float64(s.used)/1e12, "TB-held")

			var reader sync.WaitGroup
			stop := make(chan struct{})
			reader.Go(func() {
				for longest := time.Duration(0); ; {
					select {
					case <-stop:
						b.ReportMetric(longest.Seconds()*1e3, "ms-longest-wait")
						return
					case <-time.After(100 * time.Microsecond):
					}
					began := time.Now()
					s.Usage()
					longest = max(longest, time.Since(began))
				}
			})
			began = time.Now()
			s.Retell()
			for more := true; more; {
				_, _, _, more = changes(s, 50_000)
			}
			took := time.Since(began)
			close(stop)
			reader.Wait()
			b.ReportMetric(took.Seconds(), "s/telling")
		})
	}
}
