package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"lukechampine.com/blake3"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

//nolint:gochecknoglobals // flags
var (
	objects = flag.Int("objects", 100_000, "for BenchmarkRepair")
	disksAt = flag.String("disks", "", "a `folder` in which BenchmarkRepair keeps the disks that it fills, so that its next run only copies them")
)

// BenchmarkRepair takes three stores that hold two copies of many objects through a start, two hours, a restart and a
// lost disk. Its lease is 2 s, so 60 leases stand for an hour. Bytes include TLS, and memory is that of all three.
func BenchmarkRepair(b *testing.B) {
	const lease = 2 * time.Second
	r := &repairRun{}
	g := newGridOn(b, &api.Settings{LeaseS: lease.Seconds()}, anyAddress, Config{Sync: r.sync}, "s0", "s1", "s2")
	g.fillDisks(cmp.Or(*disksAt, b.TempDir()))
	r.grid = g
	for b.Loop() {
		r.phase("all start", func() { r.restart(time.Hour, g.stores...) })
		r.phase("a quiet hour", func() { time.Sleep(61 * lease) })
		r.phase("an hour with 1,000 uploads", func() {
			end := time.Now().Add(61 * lease)
			g.putMany(1, 1000)
			r.mendUntil(func() bool { return time.Now().After(end) })
		})
		r.phase("one restarts", func() { r.restart(time.Hour, g.stores[2]) })
		r.phase("one loses its disk, for up to 2 minutes of the copying", func() {
			g.wipe(g.stores[2])
			r.restart(2*time.Minute, g.stores[2])
		})
	}
}

type repairRun struct {
	*grid
	mended   int
	onlyDisk atomic.Pointer[string] // while it is set, the other stores cannot sync
	// Counters start again with their store.
	questionsBefore, copiesBefore float64
}

func (r *repairRun) totals() (questions, copies, megabytes float64) {
	for _, s := range r.stores {
		megabytes += float64(s.moved.Load()) / 1e6
	}
	return r.questions(), r.count("tess_store_repairs_total"), megabytes
}

func (r *repairRun) phase(name string, run func()) {
	fmt.Println(name)
	debug.FreeOSMemory()
	check(r.t, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0)) // forgets the highest resident size
	began := time.Now()
	var movedBefore float64
	r.questionsBefore, r.copiesBefore, movedBefore = r.totals()
	run()
	questions, copies, moved := r.totals()
	self, err := procfs.Self()
	check(r.t, err)
	status, err := self.NewStatus()
	check(r.t, err)
	fmt.Printf("  %.1f s, %.0f questions, %.0f copies, %.2f MB moved, %d MB of memory at most\n",
		time.Since(began).Seconds(), questions-r.questionsBefore, copies-r.copiesBefore, moved-movedBefore, status.VmHWM/1e6)
}

// restart waits for the surveys too, up to a limit, and makes new single copies all through them.
func (r *repairRun) restart(limit time.Duration, stores ...*testStore) {
	questions, copies, _ := r.totals()
	for _, s := range stores {
		s.stop()
	}
	began := time.Now()
	for _, s := range stores {
		r.start(s)
	}
	questionsLeft, copiesLeft, _ := r.totals()
	r.questionsBefore -= questions - questionsLeft
	r.copiesBefore -= copies - copiesLeft
	waittest.Within(r.t, time.Hour, "the stores to answer", func() bool {
		return len(r.client.Holds(r.t.Context(), r.stores[0].Token(auth.Store), r.Directory().Servers(api.Role_ROLE_STORE, ""), nil)) == len(r.stores)
	})
	fmt.Printf("  answering after %.1f s\n", time.Since(began).Seconds())
	r.mendUntil(func() bool { return r.surveyed() || time.Since(began) > limit })
}

func (r *repairRun) sync(f *os.File) error {
	if dir := r.onlyDisk.Load(); dir != nil && !strings.HasPrefix(f.Name(), *dir) {
		return syscall.EIO
	}
	return f.Sync()
}

// singleCopy uploads an object that only the first store can keep. Freezing the others would not do: they keep it when they wake.
func (r *repairRun) singleCopy(object string) *api.Stored {
	r.onlyDisk.Store(new(r.stores[0].Dir))
	defer r.onlyDisk.Store(nil)
	p := output(object).Parcel(r.t)
	_, err := r.raw.Fetch(r.t.Context(), liveness.Request{Method: http.MethodPut, Address: r.stores[0].Address, Body: p.Open(), Size: p.Size,
		Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Token: r.capability(&api.Claims{WriteObject: object})}, time.Minute)
	stored := &api.Stored{Object: object, ManifestHash: p.Hash[:]}
	if copies := len(r.holders(stored)); copies != 1 {
		r.t.Fatalf("an upload with one sound disk made %d copies: %v", copies, err)
	}
	return stored
}

// mendUntil makes a new single copy every 10 s.
func (r *repairRun) mendUntil(over func() bool) {
	var slowest time.Duration
	done := 0
	for next := time.Now(); !over(); time.Sleep(time.Second) {
		if time.Now().Before(next) {
			continue
		}
		r.mended++
		stored, began := r.singleCopy(fmt.Sprintf("task/0/%d/1/", r.mended)), time.Now()
		r.awaitSites(2, []*api.Stored{stored})
		slowest, done, next = max(slowest, time.Since(began)), done+1, time.Now().Add(10*time.Second)
	}
	fmt.Printf("  %d new single copies, the slowest mended in %.3f s\n", done, slowest.Seconds())
}

func (g *grid) fillDisks(dir string) {
	var filling sync.WaitGroup
	for i, s := range g.stores {
		s.stop()
		filling.Go(func() {
			filled := filepath.Join(dir, fmt.Sprint(s.Name, "-of-", *objects))
			if _, err := os.Stat(filled); err != nil {
				check(g.t, os.RemoveAll(filled+".part"))
				fillDisk(g.t, packs.Config{Dir: filled + ".part", Log: s.Log}, func(n int) bool { return n%3 != i })
				check(g.t, os.Rename(filled+".part", filled))
			}
			check(g.t, os.RemoveAll(filepath.Join(s.Dir, "objects")))
			check(g.t, os.CopyFS(filepath.Join(s.Dir, "objects"), os.DirFS(filled)))
		})
	}
	filling.Wait()
}

// fillDisk writes packs in the format of packs/record.go, several times faster than uploads would, and has the store index them.
func fillDisk(t testing.TB, cfg packs.Config, holds func(int) bool) {
	const jobs, packSize = 10_000, 64 << 20
	dir := filepath.Join(cfg.Dir, "packs", "00000000")
	check(t, os.MkdirAll(dir, 0o700))
	var pack []byte
	for n, number := 0, 0; n < *objects; n++ {
		if holds(n) {
			// Equal hashes would compress, and make the index too small.
			pack = appendRecord(t, pack, fmt.Sprintf("task/%d/%d/1/", 1000+n/jobs, n%jobs), binary.BigEndian.AppendUint64(nil, uint64(n)))
		}
		if len(pack) >= packSize || n == *objects-1 {
			check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("%011x", number)), pack, 0o600))
			pack, number = pack[:0], number+1
		}
	}
	began := time.Now()
	disk, err := packs.Open(cfg)
	check(t, err)
	defer disk.Close()
	usage, err := disk.Usage()
	check(t, err)
	fmt.Printf("a store indexed %d objects in %.0f s\n", usage.Objects, time.Since(began).Seconds())
	if usage.Objects < int64(*objects)/3*2 {
		t.Fatal("some were not recognised")
	}
}

func appendRecord(t testing.TB, pack []byte, key string, data []byte) []byte {
	output := parcel.Source{Name: "o", Known: &parcel.File{Name: "o", Size: int64(len(data)), Hash: blake3.Sum256(data)}}
	p, err := parcel.New([]parcel.Source{output}, nil)
	if err != nil {
		t.Fatal(err)
	}
	start := len(pack)
	pack = binary.BigEndian.AppendUint16(append(pack, "tessobj\x01"...), uint16(len(key)))
	pack = append(append(binary.BigEndian.AppendUint64(pack, uint64(p.Size)), p.Hash[:]...), key...)
	sum := crc32.Update(crc32.ChecksumIEEE(pack[start:]), crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(start)))
	record := bytes.NewBuffer(binary.BigEndian.AppendUint32(pack, sum))
	if err := p.Copy(record, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	return record.Bytes()
}
