#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 220
#define SYS_exit_group 94

// func clone(first, last *step, failed *mishap) (pid int)
TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-32
	MOVD first+0(FP), R9
	MOVD last+8(FP), R10
	MOVD failed+16(FP), R11
	MOVD $const_cloneFlags, R0
	MOVD ZR, R1
	MOVD $SYS_clone, R8
	SVC
	CBZ R0, child
	MOVD R0, pid+24(FP)
	RET

child:
	MOVD step_call(R9), R8
	MOVD (step_args+0)(R9), R0
	MOVD (step_args+8)(R9), R1
	MOVD (step_args+16)(R9), R2
	MOVD (step_args+24)(R9), R3
	SVC
	TBZ $63, R0, next
	MOVBU step_optional(R9), R1
	CBNZ R1, next
	NEG R0, R0
	MOVD R0, mishap_errno(R11)
	MOVBU step_tracing(R9), R1
	MOVB R1, mishap_tracing(R11)
	B exit

next:
	ADD $step__size, R9
	CMP R10, R9
	BLS child

exit:
	MOVD $127, R0
	MOVD $SYS_exit_group, R8
	SVC
	B exit
