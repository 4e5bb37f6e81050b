//go:build amd64

package autosave

import (
	"encoding/binary"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Programs read the time through the kernel's vDSO, with no system call, and no namespace moves the wall clock. So at each exec the
// keeper writes a library of its own over that one. It asks the kernel, and adds an offset from a table that the keeper writes too.
// It is plain memory, so an image holds none of a kernel's code.

// The parts of its one page.
const (
	tableAt  = 0x400 // a generation, and from byte 16 a timespec for each clock
	codeAt   = 0x600
	gadgetAt = codeAt + 0x68
	// A call that returns to markedAt, with the mark for its sixth argument, passes the filter.
	markedAt, mark = codeAt + 0x34, 0x7e55c10c
)

const vdsoCode = "" +
	// clock_gettime, at 0x00. The clocks of processor time and all odd ones are left to the tracer.
	"\x45\x31\xc9" + //                     xor  r9d, r9d
	"\xb8\xe4\x00\x00\x00" + //             mov  eax, SYS_clock_gettime
	"\x83\xff\x0c\x73\x5b" + //             cmp  edi, 12; jae plain
	"\x8d\x57\xfe\x83\xfa\x02\x72\x53" + // lea  edx, [rdi-2]; cmp edx, 2; jb plain
	"\x4c\x8d\x05\xe4\xfd\xff\xff" + //     lea  r8, table
	"\x89\xfa\xc1\xe2\x04\x4c\x01\xc2" + // rdx = r8 + 16*edi
	"\x41\xb9\x0c\xc1\x55\x7e" + //         mov  r9d, mark
	"\x4d\x8b\x10" + //              again: mov  r10, [r8]
	"\xb8\xe4\x00\x00\x00\x0f\x05" + //     mov  eax, SYS_clock_gettime; syscall
	"\x48\x85\xc0\x75\x2b" + //             test rax, rax; jnz done
	"\x48\x8b\x4a\x10\x4c\x8b\x5a\x18" + // mov  rcx, [rdx+16]; mov r11, [rdx+24]
	"\x4c\x03\x5e\x08" + //                 add  r11, [rsi+8]
	"\x49\x81\xfb\x00\xca\x9a\x3b\x7c\x0a" + //     cmp r11, 1e9; jl sum
	"\x49\x81\xeb\x00\xca\x9a\x3b\x48\xff\xc1" + // sub r11, 1e9; inc rcx
	"\x48\x01\x0e\x4c\x89\x5e\x08" + // sum: add [rsi], rcx; mov [rsi+8], r11
	"\x4d\x3b\x10\x75\xc6" + //             cmp  r10, [r8]; jne again, since a pause has come between the reading and the offset
	"\x45\x31\xc9\xc3" + //           done: xor  r9d, r9d; ret
	"\x0f\x05\xc3" + //              plain: syscall; ret
	// time, at 0x6b.
	"\x57\x48\x83\xec\x10" + //             push rdi; sub rsp, 16
	"\xbf\x05\x00\x00\x00\x48\x89\xe6" + // mov  edi, CLOCK_REALTIME_COARSE; mov rsi, rsp
	"\xe8\x83\xff\xff\xff\x58\x5a\x5f" + // call clock_gettime; pop rax; pop rdx; pop rdi
	"\x48\x85\xff\x74\x03\x48\x89\x07\xc3" + // if rdi: mov [rdi], rax; ret
	// gettimeofday, at 0x89.
	"\x48\x85\xf6\x74\x07\x48\xc7\x06\x00\x00\x00\x00" + // if rsi: mov [rsi], 0
	"\x48\x85\xff\x74\x1a" + //                         test rdi, rdi; jz end
	"\x48\x89\xfe\x31\xff\xe8\x5c\xff\xff\xff" + //     mov  rsi, rdi; xor edi, edi; call clock_gettime
	"\x8b\x46\x08\x31\xd2\xb9\xe8\x03\x00\x00\xf7\xf1" + // eax = [rsi+8] / 1000
	"\x48\x89\x46\x08\x31\xc0\xc3" //                   mov  [rsi+8], rax; end: xor eax, eax; ret

// vdso returns the page, as the least ELF file that glibc, musl and Go take.
func (c *clocks) vdso() []byte {
	const (
		dynamicAt, symbolsAt, hashAt, versionsAt, definitionsAt, namesAt = 0x100, 0x1c0, 0x240, 0x260, 0x280, 0x300

		names                                = "\x00linux-vdso.so.1\x00LINUX_2.6\x00__vdso_clock_gettime\x00__vdso_time\x00__vdso_gettimeofday\x00"
		own, version, clock, time, timeOfDay = 1, 17, 27, 48, 60 // in names
		ownHash, versionHash                 = 0x0deebfa1, 0x03ae75f6
		function, section                    = 0x12 << 32, 1 << 48
	)
	all := make([]byte, page)
	put := func(at int, data any) { must(binary.Encode(all[at:], binary.LittleEndian, data)) }
	copy(all, "\x7fELF\x02\x01\x01")
	put(0x10, []uint16{3, 62, 1, 0})                                             // a shared object of amd64
	put(0x20, uint64(0x40))                                                      // where its segments are listed
	put(0x34, []uint16{0x40, 56, 2, 64})                                         // and their size and number
	put(0x40, []uint64{1 | 5<<32, 0, 0, 0, page, page, page})                    // PT_LOAD
	put(0x78, []uint64{2 | 4<<32, dynamicAt, dynamicAt, dynamicAt, 160, 160, 8}) // PT_DYNAMIC
	put(dynamicAt, []uint64{14, own, 4, hashAt, 5, namesAt, 6, symbolsAt, 10, uint64(len(names)), 11, 24, 0x6ffffff0, versionsAt, 0x6ffffffc, definitionsAt, 0x6ffffffd, 2})
	put(symbolsAt+24, []uint64{clock | function | section, codeAt, 0x6b, time | function | section, codeAt + 0x6b, 0x1e, timeOfDay | function | section, codeAt + 0x89, 0x2e})
	put(hashAt, []uint32{1, 4, 1, 0, 2, 3, 0}) // one bucket, which chains them all
	put(versionsAt, []uint16{0, 2, 2, 2})
	put(definitionsAt, []uint32{1 | 1<<16, 1 | 1<<16, ownHash, 20, 28, own, 0, 1, 2 | 1<<16, versionHash, 20, 0, version, 0})
	copy(all[namesAt:], names)
	put(tableAt, c.Generation)
	for clock := range clockCount {
		put(tableAt+16+16*clock, unix.NsecToTimespec(c.offset(clock)))
	}
	copy(all[codeAt:], vdsoCode)
	return all
}

// vdsoOf returns its address in a process.
func vdsoOf(process int) uint64 {
	const sysinfoHeader = 33 // AT_SYSINFO_EHDR
	for pair := range slices.Chunk([]byte(read(proc(process, "auxv"))), 16) {
		if len(pair) == 16 && binary.LittleEndian.Uint64(pair) == sysinfoHeader {
			return binary.LittleEndian.Uint64(pair[8:])
		}
	}
	decline("a process has no vDSO")
	return 0
}

// writeVDSO gives a stopped process the present offsets, and returns where its vDSO is.
func (c *clocks) writeVDSO(process int) uint64 {
	at := vdsoOf(process)
	force(process, at, c.vdso())
	return at
}

// force writes to memory that a process cannot write to, as only its tracer may.
func force(process int, address uint64, data []byte) {
	memory := must(os.OpenFile(proc(process, "mem"), os.O_WRONLY, 0))
	defer memory.Close()
	must(memory.WriteAt(data, int64(address)))
}
