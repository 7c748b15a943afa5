#include "go_asm.h"
#include "textflag.h"

// func prefetchPage(p *page)
TEXT ·prefetchPage(SB), NOSPLIT, $0-8
	MOVQ p+0(FP), AX
	LEAQ const_pageSize(AX), CX

loop:
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	PREFETCHT0 128(AX)
	PREFETCHT0 192(AX)
	ADDQ       $256, AX
	CMPQ       AX, CX
	JB         loop
	RET

// func prefetchBytes(start *byte, length int)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ length+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JB         loop
	RET
