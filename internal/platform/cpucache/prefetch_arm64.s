#include "textflag.h"

// func prefetchRange(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func prefetchRangeForWrite(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRangeForWrite(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func prefetchRanges(ranges *uintptr, count int)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-16
	MOVD ranges+0(FP), R2
	MOVD count+8(FP), R3

nextRange:
	MOVD.P 8(R2), R0
	AND    $63, R0, R1

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	SUBS $1, R1
	BGE  nextLine
	SUBS $1, R3
	BNE  nextRange
	RET
