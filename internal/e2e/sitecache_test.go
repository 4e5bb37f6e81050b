package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

func TestJobsReadThroughASitesCacheAndPastItWhenItFails(t *testing.T) {
	t.Parallel()
	const files, size = 12, 2 << 20
	shape := gridtest.Small()
	shape.Lease = units.Duration(4 * time.Second)
	g := gridtest.Start(t, shape)
	var sums []string
	for i := range files {
		data := parceltest.Noise(fmt.Sprint(i), size)
		g.Write(g.Archive, fmt.Sprint("d/", i), data)
		sums = append(sums, fmt.Sprintf("%x", sha256.Sum256(data)))
	}
	g.Run("dataset", "add", "d", "d")
	g.Run("admin", "token", "issue", "site-cache", "near", "--site", "r0-s0", "--save", "near.token")
	host, _, _ := net.SplitHostPort(g.Process("r0-cache-0").Address) // which is this grid's alone
	free := must(net.Listen("tcp", host+":0"))
	free.Close()
	near := g.Command(t.Context(), "site-cache", "--dir", "near", "--join", "@near.token", "--listen", free.Addr().String(), "--size", "1GB", "--disk", "one", "--disk", "two=2GB")
	near.Stderr = t.Output()
	if err := near.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = near.Process.Kill(), near.Wait() }()
	g.Eventually("it has joined", func() bool { return strings.Contains(g.Run("grid"), "near") })
	// Each round has a new pilot, which has no copies of its own.
	round := func() {
		pilot := named(g, "pilot")[0]
		g.Signal(pilot, syscall.SIGINT)
		g.Wait(pilot)
		startNodes(t, g, pilot)
		task := g.Run("submit", "--wait", "--dataset", "d", "--files-per-job", "1", "--", "sha256sum", "{inputs}")
		logs := g.Run("logs", task)
		if slices.ContainsFunc(sums, func(sum string) bool { return !strings.Contains(logs, sum) }) {
			t.Fatalf("the jobs read other bytes:\n%s", logs)
		}
	}
	wantCrossings := func(times int64) {
		t.Helper()
		var state struct{ Regions []*api.RegionState }
		g.Eventually("the counts", func() bool {
			return json.Unmarshal([]byte(g.Run("grid", "--json")), &state) == nil && state.Regions[0].GetServedBytes() >= times*files*size
		})
		if r := state.Regions[0]; r.GetOriginBytes() != files*size || r.GetServedBytes() > times*files*size+files*size/2 {
			t.Errorf("want %d bytes from the origin, and %d times that to the site: %v", files*size, times, r)
		}
	}
	for range 3 {
		round()
	}
	wantCrossings(1)
	for _, signal := range []os.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		if err := near.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		round()
	}
	wantCrossings(3)
	g.Eventually("the check warns, and passes", func() bool {
		stdout, stderr, code := g.Try("grid", "--check")
		return code == 0 && strings.Contains(stdout+stderr, "site-cache near is down")
	})
}
