//go:build amd64

package autosave

import (
	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
	"example.org/tess/internal/site/trace"
)

// Programs name files after their host, and share work out by the number of their cores. So a resumed one is told those of its first machine.
type host struct {
	Name  unix.Utsname
	Cores unix.CPUSet // that it may use, unless it has pinned itself
}

const hostnameFile = "/proc/sys/kernel/hostname"

func coresOf(thread int) (cores unix.CPUSet) {
	check(unix.SchedGetaffinity(thread, &cores))
	return cores
}

// shownHost is the machine as the program knows it.
func (k *Keeper) shownHost() host {
	if k.first != nil {
		return *k.first
	}
	here := host{Cores: coresOf(0)}
	check(unix.Uname(&here.Name))
	return here
}

func whenMoved(leave func(*Keeper, *trace.Call, int64)) handler {
	return handler{enter: func(k *Keeper, _ *trace.Call) bool { return k.first != nil }, leave: leave}
}

// tellsName follows uname.
func (k *Keeper) tellsName(c *trace.Call, _ int64) { poke(c.Thread, c.Args[0], bytesOf(&k.first.Name)) }

// tellsCores follows sched_getaffinity, which has given so many bytes.
func (k *Keeper) tellsCores(c *trace.Call, size int64) {
	var told unix.CPUSet
	part := seccomp.Peek(c.Thread, c.Args[2], bytesOf(&told)[:min(int(size), len(bytesOf(&told)))])
	if told == coresOf(0) {
		poke(c.Thread, c.Args[2], bytesOf(&k.first.Cores)[:len(part)])
	}
}

// pins comes before sched_setaffinity.
func (k *Keeper) pins(*trace.Call) bool {
	if k.first != nil && k.first.Cores != coresOf(0) {
		k.spoil("the program pins itself to cores, and has others here than it knows of", true)
	}
	return false
}

// pinOf is nil for a thread that may use all the program's cores.
func pinOf(thread int) *unix.CPUSet {
	if cores := coresOf(thread); cores != coresOf(0) {
		return &cores
	}
	return nil
}

func (l *loaded) pin(q puppet, cores *unix.CPUSet) {
	if cores == nil {
		return
	}
	if l.Host.Cores != coresOf(0) {
		decline("the program has pinned itself to cores, and has others here")
	}
	q.call(unix.SYS_SCHED_SETAFFINITY, 0, uint64(len(bytesOf(cores))), q.put(bytesOf(cores)))
}
