package waittest

import (
	"bytes"
	"runtime"
)

// Inside counts the goroutines that are inside a function, named as a stack trace does, and those of them that are in a system call.
func Inside(function string) (all, inKernel int) {
	stacks := make([]byte, 32<<20)
	for stack := range bytes.SplitSeq(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")) {
		if head, _, _ := bytes.Cut(stack, []byte("\n")); bytes.Contains(stack, []byte(function+"(")) {
			all++
			if bytes.Contains(head, []byte("[syscall")) {
				inKernel++
			}
		}
	}
	return all, inKernel
}
