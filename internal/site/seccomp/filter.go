// Package seccomp builds the kernel's filters of system calls, for the machine's own programs and for 32-bit ones.
package seccomp

import (
	"maps"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Rule says what the kernel does with a call whose arguments pass all the tests. A call that no rule takes is allowed.
type Rule struct {
	Call   string
	When   []Test
	Action uint32
}

// A Test looks at the lower 32 bits of an argument.
type Test struct {
	arg    uint32
	jump   uint16
	value  uint32
	negate bool
	mask   uint32 // if not zero, the bits that count
}

// Is passes an argument that has the value.
func Is(arg, value uint32) Test { return Test{arg, unix.BPF_JEQ, value, false, 0} }

// Has passes an argument that has any of the bits.
func Has(arg, bits uint32) Test { return Test{arg, unix.BPF_JSET, bits, false, 0} }

// AtLeast passes an argument that is not below the value.
func AtLeast(arg, value uint32) Test { return Test{arg, unix.BPF_JGE, value, false, 0} }

// Not passes what t does not.
func Not(t Test) Test {
	t.negate = !t.negate
	return t
}

// Fail is the action that answers a call with an error.
func Fail(errno unix.Errno) uint32 { return unix.SECCOMP_RET_ERRNO | uint32(errno) }

// Narrow reports whether a call of that architecture comes from a program with pointers of 32 bits.
func Narrow(arch uint32) bool {
	const wide = 1 << 31 // __AUDIT_ARCH_64BIT
	return arch&wide == 0
}

// Where the kernel's struct seccomp_data has what. Both architectures are little-endian.
const (
	numberAt = 0
	archAt   = 4
	argsAt   = 16
)

type code = []unix.SockFilter

func load(at uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: at}
}

func answer(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

// only runs body if the loaded word passes the test, and otherwise goes on after it.
func only(t Test, body ...unix.SockFilter) code {
	test := unix.SockFilter{Code: unix.BPF_JMP | t.jump | unix.BPF_K, K: t.value}
	passed, failed := &test.Jt, &test.Jf
	if t.negate {
		passed, failed = failed, passed
	}
	if len(body) < 256 {
		*failed = uint8(len(body))
		return append(code{test}, body...)
	}
	*passed = 1
	return append(code{test, {Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(body))}}, body...)
}

// arches are in the order of the columns of numbers.
func arches() []uint32 {
	return []uint32{unix.AUDIT_ARCH_X86_64, unix.AUDIT_ARCH_I386, unix.AUDIT_ARCH_AARCH64, unix.AUDIT_ARCH_ARM}
}

// Matcher returns what tells a call by its architecture and number.
func Matcher(call string) func(arch uint32, number int32) bool {
	row := numbers()[call]
	return func(arch uint32, number int32) bool {
		column := slices.Index(arches(), arch)
		return column >= 0 && row[column] == int(number)
	}
}

// Build returns the filter for the rules, of which the first that fits a call counts. Calls of the x32 interface fail.
func Build(rules []Rule) *unix.SockFprog {
	const x32 = 1 << 30
	first := 0
	if runtime.GOARCH == "arm64" {
		first = 2
	}
	table, filter := numbers(), code{load(archAt)}
	for column := first; column < first+2; column++ {
		byNumber := map[int]code{}
		for _, rule := range rules {
			row, known := table[rule.Call]
			if !known {
				panic("seccomp: no numbers for " + rule.Call)
			}
			if n := row[column]; n >= 0 {
				byNumber[n] = append(byNumber[n], rule.code()...)
			}
		}
		body := slices.Concat(code{load(numberAt)}, only(Has(0, x32), answer(Fail(unix.ENOSYS))), search(slices.Sorted(maps.Keys(byNumber)), byNumber))
		filter = append(filter, only(Is(0, arches()[column]), body...)...)
	}
	filter = append(filter, answer(Fail(unix.ENOSYS)))
	return &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
}

func (r Rule) code() code {
	body := code{answer(r.Action)}
	for _, t := range slices.Backward(r.When) {
		if body = only(t, body...); t.mask != 0 {
			body = append(code{{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: t.mask}}, body...)
		}
		body = append(code{load(argsAt + 8*t.arg)}, body...)
	}
	return body
}

// search finds the loaded number by halving. The kernel runs a new filter once for every number, so a list would slow each start.
func search(sorted []int, byNumber map[int]code) (found code) {
	const few = 4
	allow := answer(unix.SECCOMP_RET_ALLOW)
	if half := len(sorted) / 2; len(sorted) > few {
		upper := AtLeast(0, uint32(sorted[half]))
		return append(only(upper, search(sorted[half:], byNumber)...), search(sorted[:half], byNumber)...)
	}
	for _, n := range sorted {
		found = append(found, only(Is(0, uint32(n)), closed(byNumber[n])...)...)
	}
	return append(found, allow)
}

// closed makes sure that the rules of one call end with an answer. Most are only that.
func closed(rules code) code {
	if len(rules) == 1 {
		return rules
	}
	return append(rules, answer(unix.SECCOMP_RET_ALLOW))
}

// Flags go with every filter. Without them, kernels before 5.16 would slow filtered programs down, by turning off speculation.
const Flags = unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW

// Listen puts the calling thread, and whatever it starts, under the filter. It returns the file from which the filter's notifications are read.
func Listen(filter *unix.SockFprog) (listener int, err error) {
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, Flags|unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(filter)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// Peek fills buf from a thread's memory, as far as that is mapped, and returns what it has read.
func Peek(thread int, address uint64, buf []byte) []byte {
	if len(buf) == 0 {
		return buf
	}
	n, _ := unix.ProcessVMReadv(thread, []unix.Iovec{{Base: &buf[0], Len: uint64(len(buf))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buf)}}, 0)
	return buf[:max(n, 0)]
}
