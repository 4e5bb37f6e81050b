package sandbox

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Another pilot's folder may lie on a disk that is dead or hung, and that this pilot's jobs never touch.
// So the pilot does not look at it, and the supervisor covers it from a goroutine of its own.

// knownPilots is Config.Known, with Config.Far if plan shows the crowd.
func (s *secrets) knownPilots(plan []mount) map[string]string {
	known := map[string]string{}
	if s.far != nil && len(s.crowd) > 1 && len(targets(plan, s.crowd)) > 0 {
		for _, dir := range s.far() {
			known[dir] = rand.Text() // a pilot may have started there since the last plan
		}
	}
	if s.known != nil {
		maps.Copy(known, s.known())
	}
	return known
}

// withPilots adds to a plan the known pilots' folders that it shows.
func withPilots(plan []mount, known map[string]string, mounts mountTable) []mount {
	for _, dir := range slices.Sorted(maps.Keys(known)) {
		for _, at := range targets(plan, dir) {
			over := innermost(plan, at)
			apart := over.Apart
			for above := dir; !within(over.Source, above) && above != "/"; above = filepath.Dir(above) {
				apart = apart || mounts[above] != nil
			}
			plan = append(plan, mount{Kind: foreign, Source: known[dir], Target: at, Apart: apart})
		}
	}
	return plan
}

// coverPilots covers other pilots' folders, in the caller's own root. It leaves those to be covered
// later whose disk has failed, or is apart and does not answer in time.
func coverPilots(folders []mount) error {
	const looks, look = 50, 100 * time.Millisecond // counted, so that a pause of this process is no time-out
	answered, covered := make([]chan struct{}, len(folders)), make([]chan error, len(folders))
	for i, m := range folders {
		answered[i], covered[i] = make(chan struct{}), make(chan error, 1)
		go func() {
			_, lookErr := os.Lstat(m.Target)
			close(answered[i])
			err := coverPilot(m.Target)
			// Another disk may have any word for its failure, as for a ticket that has run out.
			if failed := dead(err) || m.Apart && lookErr != nil && !unreachable(lookErr); !failed {
				covered[i] <- err
				return
			}
			for covered[i] <- nil; err != nil && !unreachable(err); err = coverPilot(m.Target) {
				time.Sleep(look)
			}
		}()
	}
	left := looks
	for i, m := range folders {
		if m.Apart && !closedWithin(answered[i], &left, look) {
			continue
		}
		if err := <-covered[i]; err != nil && !unreachable(err) {
			return fmt.Errorf("cover %s: %v", m.Target, err) //nolint:errorlint // another disk's error is no refusal of namespaces
		}
	}
	return nil
}

// awaitOrLeave waits briefly for the end of a supervisor that runs no program. One whose request a FUSE server
// has taken cannot end until that answers, and is reaped then.
func awaitOrLeave(supervisor *os.Process) {
	ended := make(chan struct{})
	go func() {
		_, _ = supervisor.Wait() // with namespaces, how it ended changes nothing
		close(ended)
	}()
	closedWithin(ended, new(20), 100*time.Millisecond)
}

// closedWithin waits for done, and takes each wait from left.
func closedWithin(done <-chan struct{}, left *int, wait time.Duration) bool {
	for ; ; *left-- {
		select {
		case <-done:
			return true
		case <-time.After(wait):
		}
		if *left <= 0 {
			return false
		}
	}
}

func coverPilot(dir string) error {
	return unix.Mount("tmpfs", dir, "tmpfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "mode=755,size=4k")
}

// dead reports whether an error is that of a disk that has failed.
func dead(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE, unix.EIO, unix.EHOSTDOWN, unix.ETIMEDOUT}, errno)
}
