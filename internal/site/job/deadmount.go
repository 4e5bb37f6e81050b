package job

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// A mountWatch bounds the time for which a running program waits for a folder whose server hangs.
type mountWatch struct {
	folders []string
	ask     func(folder string)

	answered chan struct{} // closed when the last look has returned
	waited   time.Duration // since that began
	cpu      time.Duration // that the program had used by then
}

// watchMounts does so until a run is done.
func (a *Attempt) watchMounts(done <-chan struct{}, kill func(error)) {
	m := mountWatch{folders: a.box.SiteMounts(), ask: askServer}
	for len(m.folders) > 0 {
		settings := a.runner.cfg.Settings()
		pause := max(api.Duration(settings.GetLeaseS()), time.Second)
		select {
		case <-done:
			return
		case <-time.After(pause): // counted, so that a pilot which was frozen blames no disk
		}
		cpu, _ := a.box.Usage()
		if err := m.note(pause, cpu, api.Duration(settings.GetMaxWaitS())); err != nil {
			kill(err)
		}
	}
}

// askServer returns when a folder's file system has answered. No cache does that for it.
func askServer(folder string) { _ = unix.Statfs(folder, new(unix.Statfs_t)) }

// note takes in that some time has passed, and the program's CPU time so far. It fails once the folders have been
// silent for longest, unless the program has been at work meanwhile.
func (m *mountWatch) note(passed, cpu, longest time.Duration) error {
	const idle = 20 // a program is, if it works for less than this fraction of its time
	m.waited += passed
	if m.answered != nil {
		select {
		case <-m.answered:
		default:
			if longest == 0 || m.waited < longest {
				return nil
			} else if cpu-m.cpu < m.waited/idle {
				return fmt.Errorf("%w: the job has waited for one of %q for %s (max_wait)", errSilent, m.folders, units.Duration(longest).Human())
			}
			m.waited, m.cpu = 0, cpu
			return nil
		}
	}
	answered := make(chan struct{})
	m.answered, m.waited, m.cpu = answered, 0, cpu
	go func() {
		defer close(answered)
		for _, folder := range m.folders {
			m.ask(folder)
		}
	}()
	return nil
}
