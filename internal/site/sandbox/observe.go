package sandbox

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// ledgerVariable, if a command sets it to 1, becomes the name of a file in which the program finds every name that it has
// looked up, in the form that package trace gives. It becomes empty if the program is not traced.
const ledgerVariable = "TESS_LEDGER"

const ledgerName = "/.tess-ledger"

// withLedger returns the environment with that variable filled in, and the file's name if one is wanted.
func withLedger(env []string, dir string, traced bool) (_ []string, ledger string) {
	for i, setting := range env {
		if strings.TrimPrefix(setting, "APPTAINERENV_") != ledgerVariable+"=1" {
			continue
		}
		if traced {
			ledger = dir + ledgerName
		}
		env = slices.Clone(env)
		env[i] = strings.TrimSuffix(setting, "1") + ledger
	}
	return env, ledger
}

// observe begins to look out for what happens to a program that is about to start, until done is called. It returns how to trace that, if at all.
func (k *supervisor) observe(d delivery) (opts *trace.Options, done func(), err error) {
	if k.fence != nil {
		k.fence.TellBars(func(to netip.AddrPort) { raise(trace.Barred, to.String()) })
	}
	if !d.Run.Traced {
		if k.fence != nil {
			k.fence.RefuseRepeats(func() {
				raise(trace.FileFailed, "a 32-bit program has sent the same bytes twice, which tess cannot tell from a signal's repeat of one send unless it traces the job")
			})
		}
		return nil, watchRoom(d.Dir), nil
	}
	var mu sync.Mutex
	var ledger, site, used *os.File
	stopWatch := func() {}
	opts = &trace.Options{Shared: k.Root == "", Disk: d.Run.Disk, NoLoans: d.Run.NoLoans, Sums: d.Run.Sums, Tell: func(e trace.Event, details string) {
		raise(e, details)
		if e == trace.Unseen {
			mu.Lock()
			defer mu.Unlock()
			stopWatch = watchRoom(d.Dir)
		}
	}}
	opts.SendInterrupted = func(thread int) {
		if k.fence != nil {
			k.fence.Interrupted(thread, func() { raise(trace.FileFailed, "a signal may have had a 32-bit program's send made twice") })
		}
	}
	if k.fence != nil {
		opts.Connecting = k.fence.Waits
		k.fence.RefuseRepeats(nil)
	}
	if d.Run.Ledger != "" {
		_ = RemoveAll(d.Run.Ledger) // whatever an earlier run has left there; if that stays, the next call fails
		if ledger, err = os.OpenFile(d.Run.Ledger, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o444); err != nil {
			return nil, nil, fmt.Errorf("make the ledger of names: %w", err)
		}
		opts.Ledger = ledger
	}
	if len(d.Run.Site) > 0 {
		fd, err := unix.FcntlInt(uintptr(d.fds[2]), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			ledger.Close()
			return nil, nil, err
		}
		site = os.NewFile(uintptr(fd), "lookups")
		opts.Passed = siteLedger{d.Run.Site, site, map[string]bool{}}.passed
	}
	if len(d.Run.Software) > 0 {
		fd, err := unix.FcntlInt(uintptr(d.fds[len(d.fds)-1]), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			_, _ = ledger.Close(), site.Close()
			return nil, nil, err
		}
		used = os.NewFile(uintptr(fd), "used")
		opts.Software, opts.Used = d.Run.Software, used
	}
	if len(k.rebuilt) > 0 {
		opts.Ledger = io.MultiWriter(k.rebuilt, cmp.Or(opts.Ledger, io.Discard))
	}
	return opts, func() {
		mu.Lock()
		defer mu.Unlock()
		stopWatch()
		_, _, _ = ledger.Close(), site.Close(), used.Close() // the program has read all that it will
	}, nil
}
