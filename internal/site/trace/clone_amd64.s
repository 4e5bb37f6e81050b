#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56

// func clone(flags uintptr, first *step) (id int)
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ flags+0(FP), DI
	MOVQ first+8(FP), R12
	XORL SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ take
	MOVQ AX, id+16(FP)
	RET

take:
	MOVQ step_call(R12), AX
	MOVQ (step_args+0)(R12), DI
	MOVQ (step_args+8)(R12), SI
	MOVQ (step_args+16)(R12), DX
	MOVQ (step_args+24)(R12), R10
	XORL R8, R8
	XORL R9, R9
	SYSCALL
	TESTQ AX, AX
	JNE other
	MOVQ step_ifZero(R12), R12
	JMP take

other:
	MOVQ AX, step_result(R12)
	JMI failed
	MOVQ step_ifMore(R12), R12
	JMP take

failed:
	MOVQ step_ifFailed(R12), R12
	JMP take
