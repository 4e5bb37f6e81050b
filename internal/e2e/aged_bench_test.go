package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/queue"
	keys "example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/pebbleio"
	"example.org/tess/internal/platform/waittest"
)

// A night has 2M jobs, in tasks of 250 with four inputs each.
const agedTasksPerNight, agedJobsPerTask = 8000, 250

// BenchmarkAgedGrid copies one real task until the state has so many nights of tasks that are in it whole, and so many of archived ones.
// It then times recoveries, each until a new job has committed or the server has the state. A night that is whole takes 5 GB of disk.
//
//	TESS_AGED_NIGHTS=0.5,30 go test ./internal/e2e -run - -bench AgedGrid -benchtime 1x -timeout 0
func BenchmarkAgedGrid(b *testing.B) {
	var whole, archived float64
	if _, err := fmt.Sscanf(os.Getenv("TESS_AGED_NIGHTS"), "%g,%g", &whole, &archived); err != nil {
		b.Skip("set TESS_AGED_NIGHTS")
	}
	shape := gridtest.Small()
	shape.Slots, shape.Lease = 8, 0
	g := gridtest.Start(b, shape)
	addDataset(g, "mc", 4*agedJobsPerTask, 10)
	run := func() uint64 {
		task := g.Run("submit", "--wait", "--dataset", "mc", "--files-per-job", "4", "--", "sh", "-c", "cat {inputs} >out")
		return must(strconv.ParseUint(task, 10, 64))
	}
	archiveAfter(b, g, 1)
	old := run()
	isArchived := func(task uint64) bool { return areArchived(g, fmt.Sprint(task)) }
	g.Eventually("it is archived", func() bool { return isArchived(old) })
	archiveAfter(b, g, 0)
	before := bytesByKind(openBackup(b, g))
	recent := run()
	after := bytesByKind(openBackup(b, g))
	b.Log("a task adds:", growth(before, after))
	g.Run("submit", "--wait", "--input-task", fmt.Sprint(recent), "--glob", "out", "--files-per-job", "1000", "--", "true")
	db := openBackup(b, g)
	b.Log("reading its outputs adds:", growth(after, bytesByKind(db)))

	counters := new(queue.Counters)
	must(keys.Get(db, keys.Key("q#"), counters))
	copyTask(db, counters, old, int(archived*agedTasksPerNight), -30*oneDay)
	counters.ArchivedBelow = counters.Tasks + 1
	copyTask(db, counters, recent, int(whole*agedTasksPerNight), 0)
	must(0, db.Set([]byte("q#"), must(proto.Marshal(counters)), pebble.NoSync))
	file := must(os.Create(filepath.Join(g.Work, "aged")))
	must(0, disk.Export(db, file))
	b.ReportMetric(float64(must(file.Stat()).Size())/1e6, "state-MB")
	must(0, file.Close())

	timed := func(what string, do func(), done func() bool) {
		began := time.Now()
		do()
		waittest.Within(b, time.Hour, what, done)
		b.ReportMetric(time.Since(began).Seconds(), what+"-s")
	}
	commits := func() bool { _, _, code := g.Try("submit", "--wait", "--", "true"); return code == 0 }
	start := func(name string) { must(0, g.Start(name)) }
	empty := func(name, folder string) {
		g.Kill(name)
		must(0, os.RemoveAll(filepath.Join(g.Process(name).Dir, folder)))
	}
	members := named(g, "matchmaker")
	first := g.Process(members[0])
	restore := func(flags ...string) {
		for _, name := range members {
			empty(name, "")
		}
		g.Run(append([]string{"admin", "restore", "aged", "--dir", first.Dir, "--name", first.Name, "--address", first.Address}, flags...)...)
		start(first.Name)
	}
	timed("backup-only", func() { restore("--backup-only") }, commits)
	timed("restore", func() { restore() }, commits)
	join := func(what, name string) {
		timed(what, func() { start(name) }, func() bool { m := standings(g)[name]; return m.State == "follower" && m.Detail == "" })
	}
	for _, name := range members[1:] {
		join("member", name)
	}
	timed("store", func() { empty("store-0", "tail"); start("store-0") }, func() bool {
		_, err := os.Stat(filepath.Join(g.Process("store-0").Dir, "tail", "state.v1"))
		return err == nil
	})
	leader, _ := leaderOf(g)
	timed("failover", func() { g.Kill(leader) }, commits)
	join("restart", leader)
	if whole == 0 {
		return
	}

	// As after an upgrade, all that is whole is now due at once. A new leader begins without a rest.
	archiveAfter(b, g, 1)
	leader, _ = leaderOf(g)
	g.Kill(leader)
	join("restart", leader)
	var slowest time.Duration
	timed("archiving", func() {}, func() bool {
		for range 50 {
			began := time.Now()
			commits()
			slowest = max(slowest, time.Since(began))
		}
		return isArchived(counters.Tasks)
	})
	b.ReportMetric(slowest.Seconds(), "slowest-job-s")
}

// openBackup returns the grid's state.
func openBackup(b *testing.B, g *gridtest.Grid) *pebble.DB {
	g.Run("admin", "backup", "young")
	db := must(pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, L0StopWritesThreshold: 1000, DisableAutomaticCompactions: true, Logger: pebbleio.Logger{To: slog.New(slog.DiscardHandler)}}))
	b.Cleanup(func() { db.Close() })
	must(disk.Scan(bytes.NewReader(must(os.ReadFile(filepath.Join(g.Work, "young")))), func(key, value []byte) error { return db.Set(key, value, pebble.NoSync) }))
	return db
}

// bytesByKind sums records by the letters that say what they are.
func bytesByKind(db *pebble.DB) map[string]int {
	sizes := map[string]int{}
	must(0, keys.Scan(db, nil, nil, func(key keys.Key, value []byte) (bool, error) {
		kind := string(key[:min(2, len(key))])
		if kind == "qt" {
			kind += string(key[10])
		}
		sizes[kind] += len(key) + len(value)
		return true, nil
	}))
	return sizes
}

func growth(before, after map[string]int) (text string) {
	for _, kind := range slices.Sorted(maps.Keys(after)) {
		if more := after[kind] - before[kind]; more > 20 {
			text += fmt.Sprintf(" %s %d B;", kind, more)
		}
	}
	return text
}

// copyTask adds copies of a task, shifted in time. They name its objects. Each job gets a random host, so that it compresses as a real one with its own hash would.
func copyTask(db *pebble.DB, counters *queue.Counters, task uint64, copies int, shift time.Duration) {
	type row struct{ kind, rest, value []byte }
	var rows []row
	p := must(queue.ReadProgress(db, task))
	p.SubmittedMs, p.EndedMs = p.SubmittedMs+shift.Milliseconds(), p.EndedMs+shift.Milliseconds()
	for _, kind := range []keys.Key{keys.Key("qi"), keys.Key("ql"), keys.Key("qp"), keys.Key("qt")} {
		must(0, keys.Scan(db, kind.U64(task), kind.U64(task).End(), func(key keys.Key, value []byte) (bool, error) {
			if string(key[10:]) == "p" {
				value = must(proto.Marshal(p))
			}
			rows = append(rows, row{kind, slices.Clone(key[10:]), slices.Clone(value)})
			return true, nil
		}))
	}
	for range copies {
		counters.Tasks++
		id, batch := counters.Tasks, db.NewBatch()
		for _, r := range rows {
			value := r.value
			if string(r.kind) == "qt" && r.rest[0] == 'j' {
				h := new(queue.History)
				must(0, proto.Unmarshal(value, h))
				h.Runs[0].Attempt.Host = rand.Text() + rand.Text()
				value = must(proto.Marshal(h))
			}
			must(0, batch.Set(append(keys.Key(r.kind).U64(id), r.rest...), value, nil))
		}
		keyed := must(proto.Marshal(&queue.Keyed{Task: id, Digest: []byte(rand.Text() + "......"), Total: agedJobsPerTask}))
		must(0, batch.Set(keys.Key("qk").Text(p.GetUser()).Text(rand.Text()), keyed, nil))
		for _, user := range []string{"", p.GetUser()} {
			must(0, batch.Set(keys.Key("qu").Text(user).U64(^id), nil, nil))
		}
		must(0, batch.Commit(pebble.NoSync))
	}
}
