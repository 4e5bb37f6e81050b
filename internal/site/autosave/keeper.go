//go:build amd64

package autosave

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Keeper follows one run as its tracer's companion. It belongs to the tracer's thread, but for Prepare and Exposed.
type Keeper struct {
	Config
	began  time.Time
	logs   [2]uint64           // the inodes of those pipes
	given  map[[2]uint64]given // the files that the program found in its folders, by mount and inode
	mounts []uint64            // of those folders

	answers map[string]answer // of the names outside them
	excused string            // where a link has last led that tellsOfMachine

	clocks    clocks
	first     *host // nil until it has moved
	booted    int64 // the second at which the program's first machine did
	disguises disguises
	listings  map[[2]uint64]*listing // by the real device and inode
	spent     map[int]*spent         // by process, before it was resumed
	threads   map[int]usage          // likewise
	started   map[int]int64          // by process, as /proc is to show it
	texts     map[string]string      // of /proc, as the program has begun to read them

	inherited *limits
	processes map[int]int // of each thread that has been looked up
	loaded    *loaded

	mu      sync.Mutex
	traits  map[int]traits // by process
	used    usedFiles
	large   uint64 // the size of the large ones among those that are compared by their bytes
	spoilt  string // why nothing more can be saved
	exposed string
}

// New must be called before the program starts, in the first process of its namespace.
func New(cfg Config) (_ *Keeper, err error) {
	defer catch(&err)
	k := &Keeper{
		Config: cfg, began: time.Now(), booted: bootTime(), spent: map[int]*spent{}, threads: map[int]usage{}, started: map[int]int64{}, texts: map[string]string{},
		processes: map[int]int{}, traits: map[int]traits{}, used: usedFiles{}, answers: map[string]answer{}, listings: map[[2]uint64]*listing{},
	}
	for i, fd := range cfg.Logs {
		k.logs[i] = statOf(fd, "", unix.AT_EMPTY_PATH).Ino
	}
	for _, folder := range cfg.Folders {
		k.mounts = append(k.mounts, lstat(folder).Mnt_id)
	}
	setLastID(lastID()) // which fails where /proc is read-only
	k.asProgram(k.takeInventory)
	return k, nil
}

// Exposed says why the run is void, if it is, as when a clock has shown it a gap. It has then been ended, and must be run with no keeper.
func (k *Keeper) Exposed() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.exposed
}

// expose follows a look at a clock that cannot be made to stand still. That does no harm while there has been no gap, and there will be none.
func (k *Keeper) expose(what string) {
	k.spoil("the program "+what+", from which tess cannot hide a pause", k.clocks.shifted())
}

// spoil ends saving, and with void set the run too.
func (k *Keeper) spoil(why string, void bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.spoilt = why; void {
		k.exposed = k.spoilt
		k.End()
	}
}

// A program keeps the ids of its processes and threads. It has those from firstID up, and the supervisor's threads get lower ones.
const firstID, spareIDs = 1000, 100

const lastIDFile = "/proc/sys/kernel/ns_last_pid"

func lastID() int      { return int(number(strings.TrimSpace(read(lastIDFile)), 10)) }
func setLastID(id int) { check(os.WriteFile(lastIDFile, []byte(strconv.Itoa(id)), 0)) }

// Starting gives the first process its id. If that fails, Resume sees so.
func (k *Keeper) Starting() {
	defer catch(new(error))
	if k.loaded != nil {
		setLastID(k.loaded.Processes[0].ID - 1)
	} else {
		setLastID(max(lastID(), firstID-1))
	}
}

// asProgram runs do with the program's rights to files, on a thread that ends with it.
func (k *Keeper) asProgram(do func()) {
	done := make(chan error)
	go func() {
		var err error
		defer func() { done <- err }()
		defer catch(&err)
		if k.Account != 0 {
			runtime.LockOSThread()
			_, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, 0, 0, 0)
			check(errnoOf(errno))
			check(unix.Setfsgid(k.Account))
			check(unix.Setfsuid(k.Account))
		}
		do()
	}()
	check(<-done)
}

// A save or a resume is hundreds of calls, and whichever fails ends it in the same way. So they panic with a failure, which catch makes an error.
type failure struct{ error }

func catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case failure:
		*err = r.error
	default:
		panic(r)
	}
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func decline(format string, args ...any) { check(fmt.Errorf(format, args...)) }

func errnoOf(errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}
