package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/queue"
	keys "example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

const oneDay = 24 * time.Hour

// aged is a grid that release 0.4 has run for years.
type aged struct {
	*nemesis
	old, program string
	first        time.Time
	attempts     [][]uint64 // by day and user
}

const agedUsers, agedArchives = 500, 2

func foundAged(t *testing.T, old string) *aged {
	seed := must(strconv.ParseUint(cmp.Or(os.Getenv("TESS_FAULT_SEED"), "1"), 10, 64))
	dir, shape := t.TempDir(), gridtest.Small()
	shape.Archive, shape.Lease = t.TempDir(), trialShape().Lease
	t.Cleanup(func() { _ = localgrid.Down(dir) })
	for _, args := range [][]string{{"up", "--detach", "--regions", "1", "--caches", "1", "--pilots", "1"}, {"down"}} {
		if out, err := exec.CommandContext(t.Context(), old, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("tess %v: %v\n%s", args, err, out)
		}
	}
	n := &nemesis{Grid: gridtest.Open(t, dir, shape, old), t: t, rand: rand.New(rand.NewPCG(seed, 0)), lease: trialLease, record: newRecord(), copies: t.TempDir()}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(n.record.lines, "\n"))
		}
	})
	a := &aged{nemesis: n, old: old, program: gridtest.Build(t)}
	a.Run("wait", a.Run("submit", "--", "true"))
	a.Run("admin", "backup", "young")
	a.Write(a.Work, "aged", a.age(must(os.ReadFile(filepath.Join(a.Work, "young")))))
	a.restore("aged")
	a.Grid = a.Using(a.program)
	return a
}

// upgrade stops every node, and starts it again with this build.
func (a *aged) upgrade() {
	if a.audit(); a.archives() != 0 {
		a.t.Fatal("usage has moved before the upgrade")
	}
	for _, p := range a.Processes() {
		a.Kill(p.Name)
	}
	a.check(localgrid.Install(a.program, a.Processes()[0].Argv[0]))
	for _, p := range a.Processes() {
		a.check(a.Start(p.Name))
	}
}

// age adds to a backup the rows that those years would have left.
func (a *aged) age(backup []byte) []byte {
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	must(disk.Scan(bytes.NewReader(backup), func(key, value []byte) error { return db.Set(key, value, pebble.NoSync) }))
	a.attempts = make([][]uint64, agedArchives*accounting.Batch/agedUsers+100)
	a.first = time.Now().UTC().Truncate(oneDay).AddDate(0, 0, -len(a.attempts)-1)
	for i := range a.attempts {
		day := uint32(a.first.AddDate(0, 0, i).Unix() / int64(oneDay.Seconds()))
		for user := range agedUsers - 1 { // so that an archive ends within a day
			row := &queue.Account{Name: fmt.Sprint("past", user), Day: day, Attempts: 1 + a.rand.Uint64N(1000)}
			a.attempts[i] = append(a.attempts[i], row.GetAttempts())
			a.check(db.Set(keys.Key{queue.Tag, 'c', byte(queue.ByUser)}.U32(day).Text(row.GetName()), must(proto.Marshal(row)), pebble.NoSync))
		}
	}
	var out bytes.Buffer
	a.check(disk.Export(db, &out))
	return out.Bytes()
}

// asks reports whether the grid answered about some days, and fails the test if it answered wrongly.
func (a *aged) asks(through *gridtest.Grid, first, last int) bool {
	from, to := a.first.AddDate(0, 0, first).Format(time.DateOnly), a.first.AddDate(0, 0, last).Add(time.Hour).Format(time.RFC3339)
	stdout, stderr, code := through.Try("usage", "--by", "user", "--from", from, "--to", to, "--json")
	a.record.note("usage from %s to %s < %d %s", from, to, code, stderr)
	if code != 0 {
		return false
	}
	got, want := map[string]uint64{}, map[string]uint64{}
	for line := range strings.Lines(stdout) {
		var row struct {
			Name     string
			Attempts json.Number
		}
		if a.check(json.Unmarshal([]byte(line), &row)); strings.HasPrefix(row.Name, "past") {
			got[row.Name] = must(strconv.ParseUint(row.Attempts.String(), 10, 64))
		}
	}
	for _, day := range a.attempts[first : last+1] {
		for user, attempts := range day {
			want[fmt.Sprint("past", user)] += attempts
		}
	}
	if !maps.Equal(got, want) {
		a.t.Errorf("from %s to %s, %d users have usage, and past0 has %d attempts, not %d", from, to, len(got), got["past0"], want["past0"])
	}
	return true
}

func (a *aged) audit() {
	a.t.Helper()
	if !a.asks(a.Grid, 0, len(a.attempts)-1) || !a.asks(a.Using(a.old), 1, len(a.attempts)/2) {
		a.t.Fatal("the grid does not say what was used")
	}
}

// keepAsking has an old and a new client ask about random periods.
func (a *aged) keepAsking() (stop func()) {
	var asking sync.WaitGroup
	var stopped atomic.Bool
	var answers atomic.Int64
	for _, through := range []*gridtest.Grid{a.Grid, a.Using(a.old)} {
		random := a.fork().rand
		asking.Go(func() {
			for ; !stopped.Load() && !a.t.Failed(); time.Sleep(a.lease / 10) {
				if first := random.IntN(len(a.attempts)); a.asks(through, first, first+random.IntN(len(a.attempts)-first)) {
					answers.Add(1)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		asking.Wait()
		a.t.Log("answers checked:", answers.Load())
	}
}

// archives backs the grid up, and counts the archives of usage that the backup names.
func (a *aged) archives() (count int) {
	if _, _, code := a.Try("admin", "backup", "latest"); code != 0 {
		return -1
	}
	must(disk.Scan(bytes.NewReader(must(os.ReadFile(filepath.Join(a.Work, "latest")))), func(key, _ []byte) error {
		if bytes.HasPrefix(key, []byte{queue.Tag, 'e'}) {
			count++
		}
		return nil
	}))
	return count
}

func (a *aged) awaitMove() {
	a.Eventually("old usage moves", func() bool { return a.archives() == agedArchives })
}

// run restarts a node with a program.
func (a *aged) run(name, program string) {
	a.record.note("restart %s with %s", name, program)
	a.Signal(name, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[a.rand.IntN(2)])
	a.Wait(name)
	a.check(localgrid.Install(program, a.Process(name).Argv[0]))
	a.check(a.Start(name))
}

func (a *aged) leader() (name string) {
	a.Eventually("one leads", func() bool {
		grid, _ := a.Admin.Overview.Grid(a.t.Context(), new(api.GridRequest))
		name = grid.GetLeader()
		return name != ""
	})
	return name
}

// Years of usage move to the stores once the grid is upgraded. Whatever fails, an answer is the same or there is none.
func TestPromisesHoldForOldUsage(t *testing.T) {
	onlyInTheLongCheck(t)
	old := buildRelease(t, release04)

	t.Run("through an upgrade, elections, lost disks and restores", func(t *testing.T) {
		t.Parallel()
		a := foundAged(t, old)
		defer a.keepAsking()()
		a.upgrade()
		strikeLeader := func() { // about when it starts to move
			name := a.leader()
			time.Sleep(a.lease + a.while(0.5))
			a.fail(a.pick("kill", "pause"), a.while(1), name)
		}
		strikeLeader()
		a.awaitMove()
		a.check(os.Rename(filepath.Join(a.Work, "latest"), filepath.Join(a.Work, "moved")))
		for _, name := range a.shuffled(named(a.Grid, "store")) {
			a.awaitCheck()
			a.run(name, a.program)
			a.audit()
		}
		for _, backup := range []string{"", "aged", "moved"} {
			if backup != "" {
				for _, name := range named(a.Grid, "matchmaker") { // their old disks are of another group from now on
					a.check(os.RemoveAll(filepath.Join(a.copies, name)))
				}
				a.restore(backup, "--backup-only")
				strikeLeader()
				a.awaitMove()
			}
			for _, role := range []string{"store", "matchmaker"} {
				for _, name := range a.shuffled(named(a.Grid, role)) {
					a.replace(name)
					a.audit()
				}
			}
			a.awaitCheck()
		}
		a.Kill(a.pick(named(a.Grid, "store")...))
		a.audit()
	})

	t.Run("when a matchmaker of that release returns after the move", func(t *testing.T) {
		t.Parallel()
		a := foundAged(t, old)
		late := a.pick(named(a.Grid, "matchmaker")...)
		a.upgrade()
		a.awaitMove()
		wipe(t, a.Grid, late)
		a.run(late, old)
		a.Eventually(late+" stops", func() bool { return !a.Running(late) })
		a.audit()
		a.run(late, a.program)
		awaitVoting(a.Grid, late)
		a.audit()
	})
}
