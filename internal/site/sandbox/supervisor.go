package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/trace"
)

const (
	supervisorName = "tess-sandbox"
	supervisorFD   = 3
	niceness       = 10
)

// A copy of the binary started as a supervisor never reaches main. Leaving from init
// keeps it on the main thread, from which dropPrivileges needs programs to be
// started, and spares it the start-up of every package that Go initialises later.
// That is most of them, as long as this one imports neither net nor os/exec.
func init() { //nolint:gochecknoinits // see above
	if len(os.Args) == 1 && os.Args[0] == supervisorName {
		keep()
		os.Exit(0)
	}
	if len(os.Args) == 2 && os.Args[0] == trialName {
		os.Exit(trial(os.Args[1]).run())
	}
}

// startSelf starts a supervisor, whose files from supervisorFD on are those handed to it.
func startSelf(attr *syscall.SysProcAttr, handed []*os.File) (*os.Process, error) {
	return startCopy([]string{supervisorName}, attr, handed)
}

func startCopy(args []string, attr *syscall.SysProcAttr, handed []*os.File) (*os.Process, error) {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	process, err := os.StartProcess("/proc/self/exe", args, &os.ProcAttr{
		Env: []string{"GOMAXPROCS=3"}, Files: append([]*os.File{null, null, null}, handed...), Sys: attr,
	})
	if err != nil && attr.Cloneflags != 0 {
		return nil, cloneFailure(err)
	}
	return process, err
}

// supervisor is a sandbox's first process. It starts programs and reaps what they leave.
type supervisor struct {
	setup
	link    *link
	rebuilt hostFolders
	handed  []*os.File    // to the pilot, once the sandbox is built
	orders  chan delivery // closed when the pilot is gone
	fence   *fence.Fence  // nil until a program needs one
	files   unix.Rlimit   // the limit on open files that programs get
}

type delivery struct {
	order
	fds []int
}

func keep() {
	l, err := openLink(supervisorFD)
	if err != nil {
		return
	}
	k := &supervisor{link: l, orders: make(chan delivery)}
	if _, err := l.receive(&k.setup); err != nil {
		return
	}
	if err := k.prepare(l); err != nil {
		_ = l.send(built{err.Error(), forbidden(err)})
		return
	}
	go func() {
		defer close(k.orders)
		for {
			var d delivery
			var err error
			if d.fds, err = l.receive(&d.order); err != nil {
				return
			}
			k.orders <- d
		}
	}()
	// A failed send means that the pilot is gone, which closes orders.
	_ = l.send(built{}, k.handed...)
	closeAll(k.handed)
	for d := range k.orders {
		if d.Run != nil { // a signal here came too late for its program
			k.run(d)
		}
	}
}

func (k *supervisor) prepare(l *link) error {
	ignoreChildren()
	k.files = inheritedFileLimit()
	raiseAlarms()
	// Caught, not ignored: programs would inherit an ignored signal.
	signal.Notify(make(chan os.Signal, 1), unix.SIGABRT, unix.SIGPIPE,
		unix.SIGILL, unix.SIGTRAP, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGSTKFLT, unix.SIGSYS)
	unix.Umask(0o022)
	// Whatever started the pilot may have left files open in it.
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range open {
		if fd, _ := strconv.Atoi(entry.Name()); fd >= supervisorFD {
			unix.CloseOnExec(fd)
		}
	}
	if k.Root != "" {
		if k.rebuilt, err = openRebuilt(k.Plan); err != nil {
			return err
		}
		if err := k.enterRoot(); err != nil {
			return err
		}
		calmMonitor()
		if k.Who.Stuck {
			if err := remount("/proc", procOptions, unix.MS_RDONLY); err != nil {
				return err
			}
		}
	} else if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	if err := outlivePilot(l); err != nil {
		return err
	}
	runtime.LockOSThread() // Go then starts no thread from this one
	// Programs inherit this, so a busy machine still renews its lease. It fails
	// only if the pilot was started at a lower priority yet.
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
	return dropPrivileges(k.Root != "")
}

// calmMonitor has Go's monitor wake every few milliseconds, and not 14,000 times a second, while the supervisor is in a system call,
// as it nearly always is. The monitor would give that thread's processor to another, and there is one to spare beside the tracer's and the fence's.
func calmMonitor() {
	const slack = "4000000"                                     // ns
	_ = os.WriteFile("/proc/2/timerslack_ns", []byte(slack), 0) // it is the first thread that Go starts; a failure costs only time
}

// outlivePilot has the pilot's death wake the supervisor and close its link. Killed instead, it would stop holding
// its programs long before they died. The pilot's end of the link may stay open, in a child that has yet to exec.
func outlivePilot(l *link) error {
	died, armed := make(chan os.Signal, 1), make(chan error)
	signal.Notify(died, unix.SIGPWR)
	go func() { // on another thread, since each can ask for one signal
		runtime.LockOSThread() // or the fence might end this one
		armed <- unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGPWR), 0, 0, 0)
		<-died
		l.close()
	}()
	return errors.Join(<-armed, unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGCONT), 0, 0, 0))
}

// run starts a program and serves it, on the one thread that may, while another goroutine attends to the pilot.
func (k *supervisor) run(d delivery) {
	images := takeImager(&d)
	r, done, err := k.start(d, images)
	for _, fd := range d.fds {
		_ = unix.Close(fd)
	}
	if err != nil {
		images.end(&Result{})
		_ = k.link.send(startFailure(err))
		return
	}
	gone := make(chan struct{})
	var attending sync.WaitGroup
	images.serve(r)
	attending.Go(func() {
		result := k.attend(r, d, gone)
		images.end(&result)
		done()
		_ = k.link.send(result)
		if result.Stuck || result.Breach == blinded {
			os.Exit(0) // Wait may never return
		}
	})
	r.Wait()
	close(gone)
	attending.Wait()
}

// attend holds a program to its orders and limits, and ends whatever it leaves running.
func (k *supervisor) attend(r *trace.Run, d delivery, gone <-chan struct{}) (result Result) {
	if k.Root == "" {
		defer killOnExit(r.Pid)()
	}
	k.supervise(r, d.order, &result)
	r.Doom()
	if result.Breach == blinded && k.Root == "" {
		return result // it cannot list its processes, which are left to killOnExit and killStrays
	}
	result.Stuck = !k.endAll(r, gone, d.Run.KillTicks)
	if k.Root != "" {
		removeIPC()
	}
	if k.fence != nil {
		k.fence.Clear()
	}
	end := r.Ending()
	if end.Err != nil {
		return startFailure(cannotRun(d.Run.Args[0], end.Err))
	}
	result.CPU, result.PeakMemory = end.CPU, max(result.PeakMemory, end.PeakMemory)
	if result.ExitCode = end.Status.ExitStatus(); end.Status.Signaled() {
		result.Signal = end.Status.Signal()
	}
	return result
}

// supervise returns when the program has ended or must.
func (k *supervisor) supervise(r *trace.Run, run order, result *Result) {
	limit, hold := run.Run.Memory, k.newHold(r.Pid, run.Until)
	defer hold.timer.Stop()
	look := time.NewTimer(nextWatch(limit, 0))
	defer look.Stop()
	for grown := false; ; {
		select {
		case <-r.Ended:
			return
		case <-r.Continued:
			if hold.stopped { // a batch system may have resumed every process
				hold.stop()
			}
		case <-hold.timer.C:
			hold.stop()
		case d, ok := <-k.orders:
			if !ok || d.Signal == unix.SIGKILL {
				return
			}
			if d.Signal != 0 && r.Signal(d.Signal) && d.Signal == unix.SIGTERM {
				result.Terminated = true
			}
			hold.set(d.Until)
		case <-look.C:
			used := k.inspect(run.Run, result)
			if result.OutOfMemory || result.Breach != "" {
				return
			}
			if !grown && limit > 0 && used > limit/2 {
				grown, _ = true, k.link.send(Result{Grown: true}) // it fails only if the pilot is gone
			}
			look.Reset(nextWatch(limit, used))
		}
	}
}

const blinded = "kept its sandbox from measuring it"

// inspect returns the memory that the program holds, and notes in result any limit that it has passed.
func (k *supervisor) inspect(cmd *launch, result *Result) int64 {
	// A program of the same account can lower the supervisor's limit on open files.
	if _, err := readFields(os.Getpid(), "status"); errors.Is(err, unix.EMFILE) {
		result.Breach = blinded
		return 0
	}
	var segments int64
	if k.Root != "" {
		for _, size := range ipcObjects("shm", "rss") {
			segments += size
		}
	}
	used := measure(k.members(), cmd.Memory, segments)
	result.PeakMemory = max(result.PeakMemory, used.memory)
	result.OutOfMemory = cmd.Memory > 0 && used.memory > cmd.Memory
	if cmd.Threads > 0 && used.threads > int64(cmd.Threads) {
		result.Breach = fmt.Sprintf("had more than %d processes and threads", cmd.Threads)
	}
	return used.memory
}

// members lists the sandbox's processes, less the supervisor.
func (k *supervisor) members() []int {
	if k.Root == "" {
		return descendants()
	}
	return slices.DeleteFunc(numbered("/proc"), func(pid int) bool { return pid == 1 })
}

// numbered lists the processes or threads in a folder of /proc.
func numbered(path string) (ids []int) {
	dir, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0) // the next look may do better
	for _, name := range names {
		if id, err := strconv.Atoi(name); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (k *supervisor) killAll() {
	if k.Root != "" {
		_ = unix.Kill(-1, unix.SIGKILL) // the sandbox's process namespace, less the supervisor
		return
	}
	for _, pid := range descendants() {
		_ = unix.Kill(pid, unix.SIGKILL)
	}
}
