package seccomp

import (
	"cmp"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// Masked passes an argument of which the mask's bits have the value.
func Masked(arg, mask, value uint32) Test {
	return Test{arg: arg, jump: unix.BPF_JEQ, value: value, mask: mask}
}

// From is Masked for the address after the call's instruction.
func From(mask, value uint32) Test {
	const beforeArguments = ^uint32(0)
	return Masked(beforeArguments, mask, value)
}

// BuildByNumber returns a filter for amd64 that takes an action at every call which has no list of cases, and else in each case whose
// tests pass. Of i386's calls it takes only those that are listed.
func BuildByNumber(action uint32, cases map[int][][]Test, narrow []int) *unix.SockFprog {
	allow := answer(unix.SECCOMP_RET_ALLOW)
	i386 := code{load(numberAt)}
	for _, n := range narrow {
		i386 = append(i386, only(Is(0, uint32(n)), answer(action))...)
	}
	filter := slices.Concat(code{load(archAt)}, only(Not(Is(0, unix.AUDIT_ARCH_X86_64)), append(i386, allow)...), code{load(numberAt)})
	// The kernel remembers which calls are always allowed, so only the others need be found soon.
	for _, n := range slices.SortedFunc(maps.Keys(cases), func(a, b int) int { return cmp.Or(len(cases[b])-len(cases[a]), a-b) }) {
		var body code
		for _, when := range cases[n] {
			body = append(body, Rule{When: when, Action: action}.code()...)
		}
		filter = append(filter, only(Is(0, uint32(n)), append(body, allow)...)...)
	}
	filter = append(filter, answer(action))
	return &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
}
