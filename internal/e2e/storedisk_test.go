package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/localgrid/gridtest"
)

// One process is started, and its disk lets it get a little further each time. A limit on the size of files stands for the last free blocks.
func TestAStoreThatStartsOnAFullDiskKeepsItsIndexAndServesOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	l := &ledger{t: t, g: g}
	l.complete()
	stores := named(g, "store")
	p := g.Process(stores[0])
	g.Kill(p.Name)

	if err := os.Symlink("/dev/full", filepath.Join(p.Dir, "room")); err != nil { // where it first tries to write
		t.Fatal(err)
	}
	store := exec.CommandContext(t.Context(), "sh", slices.Concat([]string{"-c", `ulimit -Sf 0 && exec "$@"`, "sh"}, p.Argv)...)
	store.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log := bufio.NewScanner(must(store.StderrPipe())) // a file would be subject to the limit
	if err := store.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Wait() })
	stuck := time.AfterFunc(time.Minute, func() { _ = store.Process.Kill() })
	await := func(words ...string) {
		t.Helper()
		for log.Scan() {
			t.Log(log.Text())
			if strings.Contains(log.Text(), "rebuilding the index") {
				t.Fatal("the store discarded a sound index, and must read all its objects before it serves")
			}
			if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(log.Text(), word) }) {
				return
			}
		}
		t.Fatalf("the store ended without saying %q", words)
	}
	allow := func(bytes uint64) {
		if err := unix.Prlimit(store.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil); err != nil {
			t.Fatal(err)
		}
	}

	await("waiting for room")
	await("starting again", "MANIFEST") // which Pebble takes for fatal
	allow(1000)
	await("starting again", "dbtmp") // its options, which it returns as an error
	allow(unix.RLIM_INFINITY)
	await("serving")
	stuck.Stop()

	g.Kill(stores[1]) // commits need two stores
	l.complete()
	l.audit(l.tasks...)
}
