package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const roomyDisk = "size=32g"

// TestPromisesHoldForUsersWhileFaultsPileUp has the same users, but a node of every role is failing at all times, in
// more ways: disks fill, files are cut short, swapped or deleted, descriptors run out, the archive vanishes, and every
// node dies at once. Each node has a file system of its own, so the test runs itself again where it may mount them.
func TestPromisesHoldForUsersWhileFaultsPileUp(t *testing.T) { pileUp(t, checkUsers) }

func TestPromisesHoldForPiecesAndChainsWhileFaultsPileUp(t *testing.T) {
	onlyInTheLongCheck(t)
	pileUp(t, checkPiecesAndChains)
}

func pileUp(t *testing.T, check func(t *testing.T, harm func(n *nemesis, goOn func() bool))) {
	if os.Getenv("TESS_TEST_MOUNTS") == "" {
		if err := exec.CommandContext(t.Context(), "unshare", "-Urm", "true").Run(); err != nil {
			t.Skip("needs user namespaces: ", err)
		}
		cmd := exec.CommandContext(t.Context(), "unshare", "-Urm", must(os.Executable()), "-test.v", "-test.run", "^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), "TESS_TEST_MOUNTS=1"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		out, err := cmd.CombinedOutput()
		t.Logf("%s", out)
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	check(t, func(n *nemesis, goOn func() bool) {
		for _, p := range n.Processes() {
			n.ownDisk(p.Name)
		}
		var turn sync.RWMutex // a blackout waits for the other faults to end
		var striking sync.WaitGroup
		for _, role := range []string{"matchmaker", "store", "cache", "origin", "relay", "pilot"} {
			m := n.fork()
			striking.Go(func() {
				for ; goOn(); time.Sleep(m.while(1.5)) {
					if role == "relay" && m.rand.IntN(8) == 0 {
						turn.Lock()
						m.blackout()
						turn.Unlock()
					}
					turn.RLock()
					m.strikeRole(role)
					turn.RUnlock()
				}
			})
		}
		striking.Wait()
		// A site whose pilot spoiled jobs is reported until one succeeds there, and the users may have none left for it.
		n.Eventually("every site runs jobs again", func() bool {
			n.Run("submit", "--count", fmt.Sprint(queuedPerUser), "--wait", "--", "sleep", "0.2")
			problems, _, _ := n.Try("grid", "--check")
			return !strings.Contains(problems, "spoils its jobs")
		})
	})
}

func (n *nemesis) while(leases float64) time.Duration {
	return time.Duration(n.rand.Float64() * leases * float64(n.lease))
}

// ownDisk moves a node's folder to a file system of its own.
func (n *nemesis) ownDisk(name string) {
	dir, aside := n.Process(name).Dir, filepath.Join(n.copies, name+".aside")
	n.Kill(name)
	n.check(errors.Join(os.MkdirAll(dir, 0o700), exec.CommandContext(n.t.Context(), "cp", "-a", dir, aside).Run(),
		unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=700,"+roomyDisk), exec.CommandContext(n.t.Context(), "cp", "-aT", aside, dir).Run(), n.Start(name)))
	n.t.Cleanup(func() { n.check(unix.Unmount(dir, unix.MNT_DETACH)) })
}

func (n *nemesis) strikeRole(role string) {
	name, fault := n.pick(named(n.Grid, role)...), n.pick("fill", "fill", "fill and restart", "starve", "mangle", "kill", "pause")
	switch {
	case fault == "mangle" && role == "pilot": // a program's own folders are not covered
		fault = "fill"
	case fault == "fill" && role == "origin":
		fault = "unmount"
	case fault == "mangle" && n.frail[role] != "":
		name = n.frail[role]
	}
	n.record.note("%s %s", fault, name)
	p, length := n.Process(name), n.while(2)
	switch fault {
	case "fill", "fill and restart":
		n.fill(p.Dir)
		time.Sleep(length / 2)
		if fault != "fill" {
			n.Kill(name)
			n.check(n.Start(name))
		}
		time.Sleep(length / 2)
		n.check(unix.Mount("", p.Dir, "", unix.MS_REMOUNT, roomyDisk))
	case "starve":
		var was unix.Rlimit
		if unix.Prlimit(p.PID, unix.RLIMIT_NOFILE, nil, &was) == nil {
			n.check(unix.Prlimit(p.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: was.Max}, nil))
			time.Sleep(length)
			_ = unix.Prlimit(p.PID, unix.RLIMIT_NOFILE, &was, nil) // it may have exited
		}
	case "mangle":
		n.mangle(p.Dir)
		time.Sleep(length)
	case "unmount": // the archive is then an empty folder
		events, aside := filepath.Join(n.Archive, "events"), filepath.Join(n.copies, "events")
		n.check(os.Rename(events, aside))
		time.Sleep(length)
		n.check(os.Rename(aside, events))
	case "kill":
		n.Kill(name)
		time.Sleep(length)
	case "pause":
		n.Signal(name, syscall.SIGSTOP)
		time.Sleep(length)
		n.Signal(name, syscall.SIGCONT)
	}
	n.record.note("end of %s %s", fault, name)
	for _, name := range named(n.Grid, role) { // as systemd would
		if !n.Running(name) {
			log := strings.Split(strings.TrimSpace(string(must(os.ReadFile(n.LogPath(name))))), "\n")
			n.record.note("start %s, which last said %q", name, log[len(log)-1])
			n.check(n.Start(name))
		}
	}
}

// fill shrinks a file system to what it holds.
func (n *nemesis) fill(dir string) {
	var err error
	for range 100 { // it is refused if the node has written more meanwhile
		var st unix.Statfs_t
		n.check(unix.Statfs(dir, &st))
		if err = unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", max(1, st.Blocks-st.Bfree))); err == nil {
			return
		}
	}
	n.check(err)
}

// mangle cuts short, deletes, or swaps the halves of, a third of a running node's files below the top.
func (n *nemesis) mangle(dir string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() || filepath.Dir(path) == dir {
			return nil //nolint:nilerr // the node is deleting files too
		}
		data, _ := os.ReadFile(path)
		switch half := len(data) / 2 &^ 4095; n.rand.IntN(9) {
		case 0:
			_ = os.Truncate(path, int64(len(data)/2))
		case 1:
			_ = os.Remove(path)
		case 2:
			if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				_, _ = f.Write(slices.Concat(data[half:2*half], data[:half]))
				f.Close()
			}
		}
		return nil
	})
}

// blackout kills every node, and starts them again in any order.
func (n *nemesis) blackout() {
	n.record.note("kill everything")
	all := n.Processes()
	for _, p := range all {
		n.Kill(p.Name)
	}
	for _, i := range n.rand.Perm(len(all)) {
		time.Sleep(n.while(0.2))
		n.check(n.Start(all[i].Name))
	}
}
