package datasets_test

import (
	"bytes"
	"fmt"
	"hash/adler32"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
)

// BenchmarkDayWork has two origins hash a dataset whose two archives each take 100 passes to fill. It reports how much of their rate
// went into the readings that are needed: one of a file that has a checksum, and otherwise one of each copy.
func BenchmarkDayWork(b *testing.B) {
	const files, size, each, all = 1000, 6 << 20, 1e6, 100e6 // too much to compare as it is added
	data := parceltest.Noise("file", size)
	serve := func(b *testing.B) string {
		archive := rate.NewLimiter(all, 4<<20)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasPrefix(r.URL.Path, "/run/") || r.Method == "PROPFIND" {
				http.Error(w, "", map[bool]int{true: http.StatusMethodNotAllowed, false: http.StatusNotFound}[r.Method == "PROPFIND"])
				return
			}
			http.ServeContent(pacedWriter{w, r, []*rate.Limiter{archive, rate.NewLimiter(each, 64<<10)}}, r, "f.bin", time.Unix(1e9, 0), bytes.NewReader(data))
		}))
		b.Cleanup(server.Close)
		return server.URL
	}
	for readings, sum := range map[float64]string{1: fmt.Sprintf("\t%08x", adler32.Checksum(data)), 2: ""} {
		b.Run(fmt.Sprint(readings, " readings"), func(b *testing.B) {
			g := start(b, func(s *api.Settings) { s.LeaseS = 4 })
			g.readFrom(serve(b))
			g.addOrigin("mirror", serve(b))
			var list strings.Builder
			for i := range files {
				fmt.Fprintf(&list, "run/%d\t%d%s\n", i, size, sum)
			}
			g.check(os.WriteFile(g.Work+"/list", []byte(list.String()), 0o600))
			g.add("--from", "list")
			b.ResetTimer()
			for !strings.Contains(g.Run("dataset", "show", "d"), "100.0% has trees") {
				time.Sleep(time.Second)
			}
			b.ReportMetric(readings*files*size/(2*all)/b.Elapsed().Seconds(), "of-the-rate")
		})
	}
}

type pacedWriter struct {
	http.ResponseWriter
	request *http.Request
	limits  []*rate.Limiter
}

func (w pacedWriter) Write(p []byte) (int, error) {
	for _, l := range w.limits {
		if err := l.WaitN(w.request.Context(), len(p)); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(p)
}
