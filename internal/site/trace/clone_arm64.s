#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 220

// func clone(flags uintptr, first *step) (id int)
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-24
	MOVD flags+0(FP), R0
	MOVD first+8(FP), R9
	MOVD ZR, R1
	MOVD $SYS_clone, R8
	SVC
	CBZ R0, take
	MOVD R0, id+16(FP)
	RET

take:
	MOVD step_call(R9), R8
	MOVD (step_args+0)(R9), R0
	MOVD (step_args+8)(R9), R1
	MOVD (step_args+16)(R9), R2
	MOVD (step_args+24)(R9), R3
	MOVD ZR, R4
	MOVD ZR, R5
	SVC
	CBNZ R0, other
	MOVD step_ifZero(R9), R9
	B take

other:
	MOVD R0, step_result(R9)
	TBNZ $63, R0, failed
	MOVD step_ifMore(R9), R9
	B take

failed:
	MOVD step_ifFailed(R9), R9
	B take
