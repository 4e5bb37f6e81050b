//go:build amd64

package autosave

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// stops runs a filter as the kernel would. The machine of package bpf reads words as big-endian.
func stops(filter *unix.SockFprog) func(number uint64, args [6]uint32) bool {
	program, _ := bpf.Disassemble(unsafe.Slice((*bpf.RawInstruction)(unsafe.Pointer(filter.Filter)), filter.Len))
	machine := must(bpf.NewVM(program))
	return func(number uint64, args [6]uint32) bool {
		data := make([]byte, 64)
		binary.BigEndian.PutUint32(data, uint32(number))
		binary.BigEndian.PutUint32(data[4:], unix.AUDIT_ARCH_X86_64)
		for i, arg := range args {
			binary.BigEndian.PutUint32(data[16+8*i:], arg)
		}
		return uint32(must(machine.Run(data)))&unix.SECCOMP_RET_ACTION_FULL == unix.SECCOMP_RET_TRACE
	}
}

// Where both filters stop, the tracer is given only the keeper's index, and misses its own call. And a handler that leaves its
// stops to the tracer is never run if that does not stop.
func TestTheKeepersFilterAndTheTracersFitEachOther(t *testing.T) {
	least, most := trace.Filters()
	keeper, always, ever := stops(new(Keeper).Filter()), stops(least), stops(most)
	values := []uint32{^uint32(0), uint32(unix.SIGSEGV), mark, unix.PR_SET_PDEATHSIG, unix.PR_SET_NAME, 0, 0, 0, 3, 6, 9, 13}
	for bit := range 32 {
		values = append(values, 1<<bit)
	}
	matters := map[uint64]map[int]uint32{ // the arguments with which a handler has work, if not all
		unix.SYS_PTRACE: {0: unix.PTRACE_ATTACH}, unix.SYS_SETRLIMIT: {0: unix.RLIMIT_CPU}, unix.SYS_PRLIMIT64: {1: unix.RLIMIT_CPU, 2: 1},
	}
	random := rand.New(rand.NewPCG(6013, 0))
	for number := range uint64(500) {
		h, known := handlers()[number]
		leftToTracer := known && h.when != nil && len(h.when) == 0 && (h.enter != nil || h.leave != nil)
		shared := number == unix.SYS_NEWFSTATAT || number == unix.SYS_STATX // each filter has a part of these
		for range 300 {
			var args [6]uint32
			for i := range args {
				args[i] = values[random.IntN(len(values))]
			}
			if keeper(number, args) && ever(number, args) {
				t.Errorf("both stop at call %d with %#x", number, args)
				break
			}
			for i, arg := range matters[number] {
				args[i] = arg
			}
			if (leftToTracer || shared) && !always(number, args) && !keeper(number, args) {
				t.Errorf("neither stops at call %d with %#x", number, args)
				break
			}
		}
	}
}
