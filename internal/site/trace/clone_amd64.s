#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56
#define SYS_exit_group 231

// func clone(first, last *step, failed *mishap) (pid int)
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-32
	MOVQ first+0(FP), R12
	MOVQ last+8(FP), R13
	MOVQ failed+16(FP), BX
	MOVQ $const_cloneFlags, DI
	XORL SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ child
	MOVQ AX, pid+24(FP)
	RET

child:
	MOVQ step_call(R12), AX
	MOVQ (step_args+0)(R12), DI
	MOVQ (step_args+8)(R12), SI
	MOVQ (step_args+16)(R12), DX
	MOVQ (step_args+24)(R12), R10
	SYSCALL
	TESTQ AX, AX
	JGE next
	CMPB step_optional(R12), $0
	JNE next
	NEGQ AX
	MOVQ AX, mishap_errno(BX)
	MOVB step_tracing(R12), AX
	MOVB AX, mishap_tracing(BX)
	JMP exit

next:
	ADDQ $step__size, R12
	CMPQ R12, R13
	JLS child

exit:
	MOVQ $127, DI
	MOVQ $SYS_exit_group, AX
	SYSCALL
	JMP exit
