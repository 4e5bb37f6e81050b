package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/data/remote/remotetest"
	"example.org/tess/internal/localgrid/gridtest"
)

// BenchmarkExport times `tess export` beside the least that the destination must do: one synced write, or one PUT, for each file,
// from memory and unverified. Run it with -benchtime 1x.
func BenchmarkExport(b *testing.B) {
	for _, load := range []struct{ jobs, bytes int }{{3000, 10_000}, {6, 150_000_000}} {
		b.Run(fmt.Sprintf("%dx%d", load.jobs, load.bytes), func(b *testing.B) {
			shape := gridtest.Small()
			shape.Slots = 8
			g := gridtest.Start(b, shape)
			task := g.Run("submit", "--wait", "--count", fmt.Sprint(load.jobs), "--", "sh", "-c", fmt.Sprintf("echo {job}; head -c %d /dev/urandom >out", load.bytes))
			content := make([]byte, load.bytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(content)
			for _, kind := range []string{"folder", "xrootd", "s3"} {
				b.Run(kind, func(b *testing.B) {
					to := &api.Destination{Name: kind, Url: b.TempDir()}
					switch kind {
					case "xrootd":
						to = remotetest.XRootD(b, "xrootd.chksum adler32").Destination
					case "s3":
						to = remotetest.S3(b).Destination
					}
					layout := must(g.Admin.Admin.GetDirectory(b.Context(), &api.GetDirectoryRequest{})).GetLayout()
					layout.Destinations = []*api.Destination{to}
					must(g.Admin.Admin.Apply(b.Context(), &api.ApplyRequest{Layout: layout}))
					g.With(b).Run("submit", "--wait", "--deliver", kind+":first", "--", "true") // SeaweedFS takes no conditional write in its first 20 s
					stores, leaders := cpuOf(g, "store"), cpuOf(g, "matchmaker")
					for i := 0; b.Loop(); i++ {
						g.With(b).Run("export", task, fmt.Sprint(kind, ":out-", i))
					}
					b.ReportMetric((cpuOf(g, "store")-stores)/float64(b.N), "stores-cpu-s")
					b.ReportMetric((cpuOf(g, "matchmaker")-leaders)/float64(b.N), "matchmakers-cpu-s")
					b.ReportMetric(plainWrites(to, load.jobs, content, []byte("0\n"), nil).Seconds(), "plain-s")
				})
			}
		})
	}
}

func cpuOf(g *gridtest.Grid, role string) (seconds float64) {
	for _, p := range g.Processes() {
		if p.Role == role {
			seconds += must(must(procfs.NewProc(p.PID)).Stat()).CPUTime()
		}
	}
	return seconds
}

func plainWrites(to *api.Destination, jobs int, files ...[]byte) time.Duration {
	base, web := *must(to.Location()), &http.Client{Transport: must(remote.Access{CA: to.GetCa()}.Open(must(to.Location())))}
	base.Scheme = strings.TrimPrefix(base.Scheme, "s3+")
	var group errgroup.Group
	group.SetLimit(64)
	start := time.Now()
	for i := range jobs * len(files) {
		group.Go(func() error {
			name, content := fmt.Sprint("plain-", i), files[i%len(files)]
			if base.Host == "" {
				f := must(os.Create(base.Path + "/" + name))
				must(f.Write(content))
				return errors.Join(f.Sync(), f.Close())
			}
			req := must(http.NewRequest(http.MethodPut, remote.Below(base, name).String(), bytes.NewReader(content)))
			must(0, remote.Bucket{Region: "us-east-1"}.Sign(req, to.GetCredentials()))
			resp, err := web.Do(req)
			if err == nil && resp.Body.Close() == nil && resp.StatusCode/100 != 2 {
				err = errors.New(resp.Status)
			}
			return err
		})
	}
	must(0, group.Wait())
	return time.Since(start)
}
