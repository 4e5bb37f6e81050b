package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/localgrid/gridtest"
)

// Nobody starts a process here but once, so each must get over its disk's failure by itself.
func TestEveryMatchmakerInTurnOutlivesAFailingDisk(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	l := &ledger{t: t, g: g}
	stop := l.load()
	for _, name := range named(g, "matchmaker") {
		pid := g.Process(name).PID
		var was unix.Rlimit
		if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &was); err != nil {
			t.Fatal(err)
		}
		limit := func(size uint64) {
			if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: was.Max}, nil); err != nil {
				t.Fatal(err)
			}
		}
		limit(16 << 10) // its log of messages is smaller, and its write-ahead log is not for long
		g.Eventually(name+" has failed", func() bool {
			return strings.Contains(string(must(os.ReadFile(g.LogPath(name)))), "starting again")
		})
		l.complete()
		limit(was.Cur)
		awaitVoting(g, name)
		awaitHealthy(g)
	}
	stop()
	l.audit(l.tasks...)
}

func TestAMatchmakerWithADamagedIdentityJoinsAgain(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	name := named(g, "matchmaker")[1]
	path := filepath.Join(g.Process(name).Dir, "identity")
	for _, at := range []int{1, 20, 450} { // its version, the grid's certificate and its key
		g.Kill(name)
		identity := must(os.ReadFile(path))
		identity[at] ^= 4
		if err := os.WriteFile(path, identity, 0o600); err != nil {
			t.Fatal(err)
		}
		startNodes(t, g, name)
		awaitVoting(g, name)
	}
}
