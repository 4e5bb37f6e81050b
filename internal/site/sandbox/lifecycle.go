package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/dirlock"
)

// Sandbox is a place where programs run, one at a time. Between runs no process of
// the user's is alive in it, so its directories can be handled without races.
// It is not safe for concurrent use.
type Sandbox struct {
	Runner
	// NotesSystem, if set before Run, has SiteLookups cover the machine's programs and libraries too.
	NotesSystem bool
	lookups     atomic.Pointer[lookups]
	uses        atomic.Pointer[uses]

	owner      *Host
	dir        string
	tenant     Tenant
	isolated   bool
	chown      bool // programs run as nobody
	dated      bool
	scratch    []string
	shown      []string
	keep       map[string]bool // mount points inside scratch, and the folders above them
	host       []mount         // what it shows of the host's files
	bound      boundFolders
	seen       func() Seen // since it was built
	cgroup     cgroup
	supervisor *os.Process
	link       *link
	fuseDevice *os.File
	fuseServer any
	alarms     alarms
	outlets    atomic.Pointer[[]*outputCopier] // of the last run
	contained  atomic.Bool                     // likewise; see Command
	running    atomic.Bool
	ready      bool
	broken     bool
	stuck      bool // a process of its own has outlasted SIGKILL
	killTicks  int
	dirty      bool
	expiry     *time.Timer

	summed   atomic.Bool // it has had an input whose reads are checked
	sumFiles sync.Map    // of fs.FileInfo, by path
}

// Work is the directory, on the host, in which programs start.
func (c *Sandbox) Work() string { return c.dir + "/work" }

// Inputs is a directory, on the host, that programs can read but not change.
// Clear leaves it alone.
func (c *Sandbox) Inputs() string { return c.dir + "/in" }

// Home is the programs' home directory, as they know it.
func (c *Sandbox) Home() string { return c.Inside(c.dir + "/home") }

// Image is the name by which programs know the tenant's image.
func (c *Sandbox) Image() string {
	if !c.isolated {
		return c.tenant.Image
	}
	return imageRoot
}

// Shown lists what programs see besides the system's files and the image.
func (c *Sandbox) Shown() []string { return c.shown }

// Inside returns the name by which programs know path, which lies in Work or Inputs.
func (c *Sandbox) Inside(path string) string {
	if !c.isolated {
		return path
	}
	return jobRoot + strings.TrimPrefix(path, c.dir)
}

// Give makes a file that the caller created the program's own.
func (c *Sandbox) Give(path string) error {
	if !c.chown {
		return nil
	}
	return os.Lchown(path, nobody, nobody)
}

// ClearWork empties the directory in which programs start.
func (c *Sandbox) ClearWork() error { return emptyDir(c.Work(), nil) }

// Clear empties every directory that programs can write to. A program that runs on keeps its ledger.
func (c *Sandbox) Clear() error {
	if !c.dirty {
		return c.ClearWork()
	}
	keep, running := c.keep, c.running.Load()
	if running {
		keep = map[string]bool{c.dir + "/tmp" + ledgerName: true}
		maps.Copy(keep, c.keep)
	}
	for _, dir := range c.scratch {
		if err := errors.Join(reopen(dir), emptyDir(dir, keep)); err != nil {
			return err
		}
	}
	c.dirty = running
	return nil
}

// DiskUsed returns the bytes held in the directories that programs can write to, and in files there
// that are being written and have no name. Its one error is ErrTooDeep. It may be called during Run.
func (c *Sandbox) DiskUsed() (int64, error) {
	count, err := c.countDisk(nil)
	return count.total, err
}

// AtFileLimit reports whether a file has reached the limit on its size that the pilot has inherited. It is all that tells of a program that is not traced.
func (c *Sandbox) AtFileLimit() (limit uint64, reached bool) {
	var size unix.Rlimit
	if _ = unix.Getrlimit(unix.RLIMIT_FSIZE, &size); size.Cur == unix.RLIM_INFINITY { // that cannot fail
		return 0, false
	}
	count, _ := c.countDisk(map[int64]bool{}) // DiskUsed tells of that error
	if count.sizes[int64(size.Max)] {         // a program may lift the soft limit
		return size.Max, true
	}
	return size.Cur, count.sizes[int64(size.Cur)]
}

func (c *Sandbox) countDisk(sizes map[int64]bool) (diskCount, error) {
	count := diskCount{sizes: sizes, linked: map[uint64]bool{}}
	var own unix.Stat_t
	_ = unix.Stat(c.dir, &own) // no file is on device 0
	// These come first, so that a file which loses its name meanwhile is not counted twice.
	count.total = allocated(slices.DeleteFunc(c.Writing(), func(file fs.FileInfo) bool {
		stat := file.Sys().(*syscall.Stat_t)
		return stat.Nlink > 0 || stat.Dev != own.Dev
	}))
	for _, dir := range c.scratch {
		if err := count.add(os.OpenRoot, dir, 0); err != nil {
			return count, err
		}
	}
	return count, nil
}

// inMemory reports whether the sandbox's files are held in memory.
func (c *Sandbox) inMemory() bool {
	var fs unix.Statfs_t
	return unix.Statfs(c.dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}

// TryDisk writes a small file beside the sandbox's folders, and removes it, and reads another past the kernel's cache. It may be called during Run.
func (c *Sandbox) TryDisk() error {
	f, err := os.CreateTemp(c.dir, "try")
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, 16<<10))
	return errors.Join(err, f.Close(), os.Remove(f.Name()), c.tryRead())
}

// probeFile is written once, so that reading it from the disk needs no sync.
func (c *Sandbox) probeFile() string { return c.dir + "/probe" }

func (c *Sandbox) tryRead() error {
	f, err := os.Open(c.probeFile())
	if err != nil {
		return err
	}
	defer f.Close()
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // some file systems have no cache to pass
	_, err = f.Read(make([]byte, 1))
	return err
}

// hostMounts plans what a tenant's sandbox, if it were built now, would show of the host's files.
func (h *Host) hostMounts(t Tenant) ([]mount, error) {
	plan, err := h.withMounts(t.Mounts)
	if err != nil || h.isolation != nil {
		return plan, err
	}
	if plan, err = h.secrets.hide(plan); err != nil {
		return nil, err
	}
	return h.openClosed(plan)
}

// CheckMounts returns the error that a tenant who asks for these Mounts would meet.
func (h *Host) CheckMounts(mounts map[string]string) error {
	_, err := h.hostMounts(Tenant{Mounts: mounts})
	return err
}

// withMounts plans the host's mounts and a tenant's, secrets and all.
func (h *Host) withMounts(mounts map[string]string) (plan []mount, err error) {
	if h.isolation != nil {
		plan = slices.Clone(h.mounts)
	} else if plan, err = planMounts(h.system, h.shared); err != nil {
		return nil, err
	}
	for _, target := range slices.Sorted(maps.Keys(mounts)) {
		source, err := resolve(mounts[target])
		if err != nil {
			return nil, err
		}
		plan = append(plan, mount{Source: source, Target: target, Shared: true, name: mounts[target]})
	}
	return plan, nil
}

func (h *Host) build(t Tenant) (*Sandbox, error) {
	c := &Sandbox{owner: h, dir: h.nextDir(), tenant: t, isolated: h.isolation == nil, dated: h.dated, killTicks: killTicks, keep: map[string]bool{}}
	c.Runner, c.chown = supervised{c}, c.isolated && h.who.Demote
	plan, err := h.hostMounts(t)
	if err != nil {
		return nil, hostFault{err}
	}
	c.host = slices.Clone(plan)
	if len(t.Software) > 0 && !c.isolated {
		return nil, errors.New("this machine cannot isolate jobs, which --software needs")
	}
	c.shown = []string{c.Inside(c.dir)}
	for _, m := range plan {
		if m.Shared && !slices.Contains(c.shown, m.Target) {
			c.shown = append(c.shown, m.Target)
		}
	}
	plan, paths, err := bindAll(plan, h.who, t.Software, len(t.Software) > 0 && dirlock.Local(h.dir)) // a file server could drop the mounts in them
	if err != nil {
		return nil, err
	}
	for _, at := range paths {
		c.shown = append(slices.DeleteFunc(c.shown, func(path string) bool { return within(path, at) }), at)
	}
	if t.Image != "" {
		plan = append(plan, mount{Source: t.Image, Target: imageRoot})
	}
	for _, path := range t.Devices {
		plan = append(plan, mount{Kind: device, Source: path, Target: "/dev/" + filepath.Base(path)})
	}
	plan, err = c.makeDirs(plan)
	if err == nil && c.isolated {
		err = c.bound.watch(plan, c.dir)
	}
	if err == nil {
		err = c.startRunner(h, plan)
	}
	if err != nil {
		c.destroy()
		return nil, hostFault{err}
	}
	c.seen = c.Watch()
	return c, nil
}

// makeDirs creates the sandbox's own directories and adds them to plan.
func (c *Sandbox) makeDirs(plan []mount) ([]mount, error) {
	dirs := []string{c.dir, c.dir + "/root", c.Inputs(), c.sums()}
	if c.tenant.Fuse {
		dirs = append(dirs, c.Inputs()+"/"+FuseFolder)
	}
	for _, dir := range dirs {
		if err := MkdirAll(dir); err != nil {
			return nil, err
		}
	}
	if err := os.WriteFile(c.probeFile(), bytes.Repeat([]byte{1}, 4<<10), 0o600); err != nil {
		return nil, err
	}
	own := []mount{{Source: c.Inputs(), Target: jobRoot + "/in"}, {Source: c.sums(), Target: jobRoot + sumsFolder}}
	for name, target := range scratchMounts() {
		dir := filepath.Join(c.dir, name)
		if err := errors.Join(MkdirAll(dir), c.Give(dir)); err != nil {
			return nil, err
		}
		c.scratch = append(c.scratch, dir)
		own = append(own, mount{Kind: writable, Source: dir, Target: target})
		for _, m := range plan {
			for path := m.Target; path != target && within(path, target); path = filepath.Dir(path) {
				c.keep[dir+strings.TrimPrefix(path, target)] = true
			}
		}
	}
	return append(own, plan...), nil
}

func (c *Sandbox) startSupervisor(h *Host, plan []mount) error {
	ours, theirs, err := newLink()
	if err != nil {
		return err
	}
	c.link = ours
	alarms, raise, err := newAlarmPipe()
	if err != nil {
		return errors.Join(err, theirs.Close())
	}
	setup, handed := setup{Who: h.who, Plan: plan, Fuse: c.tenant.Fuse}, []*os.File{theirs, raise}
	// Without namespaces a supervisor must outlive the pilot to clean up, and be awake to do it.
	attr := &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGCONT}
	if c.isolated {
		attr, setup.Root = h.who.namespaces(), c.dir+"/root"
	}
	err = c.startInCgroup(h, attr, handed)
	closeAll(handed)
	if err != nil {
		return errors.Join(err, unix.Close(alarms))
	}
	if !c.isolated {
		number(c.supervisor.Pid, c.dir)
	}
	c.alarms.open, c.alarms.fd, c.alarms.pid = true, alarms, c.supervisor.Pid
	return c.link.send(setup)
}

// Ready returns once the sandbox is built, which Run otherwise waits for.
func (c *Sandbox) Ready() error {
	if err := c.awaitSupervisor(); err != nil {
		c.broken = true
		if len(c.tenant.Software) == 0 || c.owner.failsWithoutSoftware(c.tenant) { // or it comes of where that is shown
			err = hostFault{err}
		}
		return fmt.Errorf("the sandbox failed: %w", err)
	}
	return nil
}

func (h *Host) failsWithoutSoftware(t Tenant) bool {
	t.Software = nil
	c, err := h.build(t)
	if err != nil {
		return true
	}
	defer c.destroy()
	return c.awaitSupervisor() != nil
}

// awaitSupervisor returns once a new supervisor has built the sandbox.
func (c *Sandbox) awaitSupervisor() error {
	if c.ready {
		return nil
	}
	var answer built
	fds, err := c.link.receive(&answer)
	if err != nil {
		return err
	}
	if len(fds) > 0 {
		c.fuseDevice = os.NewFile(uintptr(fds[0]), fuseDevice)
	}
	if answer.Forbidden {
		return refusal{errors.New(answer.Error)}
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	c.ready = true
	return nil
}

func (c *Sandbox) startInCgroup(h *Host, attr *syscall.SysProcAttr, handed []*os.File) (err error) {
	if h.cgroups != "" {
		group, err := c.cgroup.create(filepath.Join(h.cgroups, "cell-"+filepath.Base(c.dir)), attr)
		if err != nil {
			return err
		}
		defer group.Close()
	}
	c.supervisor, err = startSelf(attr, handed)
	return err
}

func (c *Sandbox) destroy() {
	c.alarms.close()
	_ = c.fuseDevice.Close() // it may have none
	if c.link != nil {
		c.link.close()
	}
	building := c.supervisor != nil && c.isolated && !c.ready // it may wait for a mount that hangs
	if building || c.stuck {
		_ = c.supervisor.Kill() // it may have ended
	}
	if building || c.stuck {
		awaitOrLeave(c.supervisor)
		if c.stuck && !c.isolated {
			killStrays(c.dir)
		}
	} else if c.supervisor != nil {
		if end, err := c.supervisor.Wait(); !c.isolated && (c.broken || err != nil || !end.Success()) {
			killStrays(c.dir)
		}
	}
	c.cgroup.remove()
	_ = RemoveAll(c.dir) // New sweeps up whatever is left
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

func closeAll(files []*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}
