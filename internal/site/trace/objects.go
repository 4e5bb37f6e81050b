package trace

import (
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A family is one of the three kinds of System V object.
type family struct {
	name     string // of the call that makes or finds one
	get, ctl uintptr
	within   uint32 // its number among the calls of i386's ipc
}

// objects are those that a program has made. Without a namespace, nothing else tells them from its account's others.
type objects []object

type object struct {
	family
	id uintptr
}

func objectCalls() (all []call) {
	for _, f := range []family{
		{"shmget", unix.SYS_SHMGET, unix.SYS_SHMCTL, 23}, {"semget", unix.SYS_SEMGET, unix.SYS_SEMCTL, 2}, {"msgget", unix.SYS_MSGGET, unix.SYS_MSGCTL, 13},
	} {
		all = append(all,
			call{names: strings.Fields(f.name), scope: scope{objects: true}, enter: f.looksUp(0), leave: f.got},
			call{names: strings.Fields("ipc"), when: []seccomp.Test{seccomp.Is(0, f.within)}, scope: scope{objects: true}, enter: f.looksUp(1), leave: f.got})
	}
	return all
}

// looksUp finds out whether there is an object with the key that the call has in arg. If so, the program does not make it.
func (f family) looksUp(arg int) func(*tracer, *thread) bool {
	return func(_ *tracer, th *thread) bool {
		if th.int(arg) == unix.IPC_PRIVATE {
			return true
		}
		_, _, errno := unix.Syscall(f.get, uintptr(th.int(arg)), 0, 0)
		return errno == unix.ENOENT
	}
}

func (f family) got(t *tracer, _ *thread, id int64) {
	if id >= 0 {
		t.objects = append(t.objects, object{f, uintptr(id)})
	}
}

// remove fails for those that the program has removed itself. The kernel does not soon use an id again.
func (o objects) remove() {
	const _ = uint(-unix.IPC_RMID) // it is zero, so it does not matter that semctl takes it as its third argument
	for _, made := range o {
		_, _, _ = unix.Syscall(made.ctl, made.id, unix.IPC_RMID, unix.IPC_RMID)
	}
}
