#include "textflag.h"

// func prefetchRange(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

// func prefetchRangeForWrite(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRangeForWrite(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	// PREFETCHW (AX), for which the assembler has no mnemonic.
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  next
	RET

// func prefetchRanges(ranges *uintptr, count int)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-16
	MOVQ ranges+0(FP), SI
	MOVQ count+8(FP), CX

nextRange:
	MOVQ (SI), AX
	MOVQ AX, BX
	ANDQ $63, BX

nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	SUBQ       $1, BX
	JCC        nextLine
	ADDQ       $8, SI
	SUBQ       $1, CX
	JNE        nextRange
	RET
