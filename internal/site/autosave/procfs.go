//go:build amd64

package autosave

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

func proc(id int, name ...any) string { return "/proc/" + strconv.Itoa(id) + "/" + fmt.Sprint(name...) }

func read(path string) string { return string(must(os.ReadFile(path))) }

func number(text string, base int) uint64 { return must(strconv.ParseUint(text, base, 64)) }

// field returns the value on a line such as "Umask:	0022", or nothing.
func field(text, name string) string {
	_, rest, _ := strings.Cut("\n"+text, "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// statFields cuts up a process's stat, so that each field has the index by which proc(5) knows it.
func statFields(text string) []string {
	end := strings.LastIndexByte(text, ')') + 1
	return append([]string{"", "", text[:end]}, strings.Fields(text[end:])...)
}

// numbered lists the processes, threads or descriptors in a folder of /proc, in order.
func numbered(path string) (ids []int) {
	for _, entry := range must(os.ReadDir(path)) {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// fileOf names what a thread has open, or is empty.
func fileOf(thread int, fd uint64) string {
	path, _ := os.Readlink(proc(thread, "fd/", int32(fd)))
	return path
}

// processOf returns zero for a thread that has gone.
func (k *Keeper) processOf(thread int) int {
	if k.processes[thread] == 0 {
		status, _ := os.ReadFile(proc(thread, "status"))
		k.processes[thread], _ = strconv.Atoi(field(string(status), "Tgid"))
	}
	return k.processes[thread]
}

// borrow returns a copy of a process's descriptor, which the caller must close.
func borrow(process, fd int) int {
	handle := must(unix.PidfdOpen(process, 0))
	defer unix.Close(handle)
	return must(unix.PidfdGetfd(handle, fd, 0))
}

// The kinds of thing that kcmp compares.
const sameFile, sameMemory, sameFiles, sameFolder, sameWatched = 0, 1, 2, 3, 7

func share(kind, a, b int, indexA, indexB uintptr) bool {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(a), uintptr(b), uintptr(kind), indexA, indexB, 0)
	check(os.NewSyscallError("kcmp", errnoOf(errno)))
	return order == 0
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// peek reports false if the thread has nothing at the address.
func peek[T any](thread int, address uint64) (value T, ok bool) {
	into := bytesOf(&value)
	ok = len(seccomp.Peek(thread, address, into)) == len(into)
	return value, ok
}

// poke writes to memory that a thread could write to itself.
func poke(thread int, address uint64, data []byte) {
	for len(data) > 0 {
		n := must(unix.ProcessVMWritev(thread, []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0))
		data, address = data[n:], address+uint64(n)
	}
}

// edit changes what a call has just put at an address. There need be nothing.
func edit[T any](thread int, address uint64, change func(*T)) {
	if value, ok := peek[T](thread, address); ok {
		change(&value)
		poke(thread, address, bytesOf(&value))
	}
}

// limits are a process's, by resource.
type limits [16]unix.Rlimit

func limitsOf(process int) (all limits) {
	const nameWidth = 26
	for i, line := range strings.Split(read(proc(process, "limits")), "\n")[1 : len(all)+1] {
		values := strings.Fields(strings.ReplaceAll(line[nameWidth:], "unlimited", fmt.Sprint(uint64(unix.RLIM_INFINITY))))
		all[i] = unix.Rlimit{Cur: number(values[0], 10), Max: number(values[1], 10)}
	}
	return all
}
