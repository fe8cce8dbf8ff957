//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// AX has the next bits of the input, of which the low byte of BX counts those that lie before SI.
// After a refill those are at least 56, and all 64 are right. So the next entry can be looked up before the next refill.
#define REFILL \
	SHLXQ   BX, (SI), R13 \
	ORQ     R13, AX       \
	MOVL    BX, R13       \
	NOTL    R13           \
	SHRL    $3, R13       \
	ANDL    $7, R13       \
	ADDQ    R13, SI       \
	ORL     $56, BX

// CX has the entry for the next bits.
#define LOOK_UP \
	MOVL AX, CX  \
	ANDL R11, CX \
	MOVL code_table(R10)(CX*4), CX

#define LITERAL \
	SHRXQ CX, AX, AX \
	SUBL  CX, BX     \
	SHRL  $16, CX    \
	MOVB  CX, (DI)   \
	INCQ  DI         \
	LOOK_UP

// VALUE is valueOf. It overwrites R13.
#define VALUE(entry, input, value) \
	BZHIL entry, input, value \
	RORXL $8, entry, R13      \
	SHRXL R13, value, value   \
	MOVL  entry, R13          \
	SHRL  $16, R13            \
	ADDL  R13, value

// func run(d *decoder, limit int)
//
// DI is the next byte of the output. R8 and R9 are the last places at which SI may be read and DI written: 8 bytes at once,
// and 16 bytes at once after a literal. R10 and R11 are the literals' code and its mask.
TEXT ·run(SB), NOSPLIT, $8-16
	MOVQ d+0(FP), DX
	MOVQ decoder_bit(DX), CX
	MOVQ CX, SI
	SHRQ $3, SI
	MOVQ decoder_written(DX), DI
	MOVQ decoder_in+8(DX), R8
	MOVQ limit+8(FP), R9
	SUBQ $8, R8
	SUBQ $17, R9
	CMPQ SI, R8
	JGT  return
	CMPQ DI, R9
	JGT  return

	ADDQ decoder_in(DX), SI
	ADDQ decoder_in(DX), R8
	MOVQ decoder_out(DX), R13
	MOVQ R13, start-8(SP)
	ADDQ R13, DI
	ADDQ R13, R9
	MOVQ decoder_literal(DX), R10
	MOVL code_mask(R10), R11
	MOVQ decoder_distance(DX), DX

	ANDL  $7, CX
	SHRXQ CX, (SI), AX
	ADDQ  $7, SI
	MOVL  $56, BX
	SUBL  CX, BX
	LOOK_UP

next:
	CMPQ  SI, R8
	JHI   stop
	CMPQ  DI, R9
	JHI   stop
	REFILL
	TESTL CX, CX
	JPL   match
	LITERAL
	TESTL CX, CX
	JPL   match
	LITERAL
	TESTL CX, CX
	JPL   next
	LITERAL
	JMP   next

match:
	// R12 is the length, R14 the distance and R15 its entry. Nothing is taken from the input until all is known to be easy.
	TESTL $const_isRare, CX
	JNE   stop
	SHRXQ CX, AX, R14
	MOVL  code_mask(DX), R15
	ANDL  R14, R15
	MOVL  code_table(DX)(R15*4), R15
	VALUE(CX, AX, R12)
	TESTL $const_isRare, R15
	JNE   stop
	VALUE(R15, R14, R14)
	MOVQ  DI, R13
	SUBQ  start-8(SP), R13
	CMPQ  R14, R13
	JHI   stop
	LEAQ  (DI)(R12*1), R13
	CMPQ  R13, R9
	JHI   stop
	CMPL  R14, $16
	JCS   near

wide:
	ADDL  R15, CX
	SHRXQ CX, AX, AX
	SUBL  CX, BX
	LOOK_UP
	NEGQ  R14

copy:
	MOVOU (DI)(R14*1), X0
	MOVOU X0, (DI)
	ADDQ  $16, DI
	CMPQ  DI, R13
	JCS   copy
	MOVQ  R13, DI
	JMP   next

near:
	// One wide move still serves a match that does not overlap itself. A long one that does is quicker by doubling.
	CMPL  R12, R14
	JLS   wide
	CMPL  R12, $32
	JHI   stop
	ADDL  R15, CX
	SHRXQ CX, AX, AX
	SUBL  CX, BX
	LOOK_UP
	NEGQ  R14

repeat:
	MOVBLZX (DI)(R14*1), R12
	MOVB    R12, (DI)
	INCQ    DI
	CMPQ    DI, R13
	JCS     repeat
	JMP     next

stop:
	MOVQ    d+0(FP), DX
	SUBQ    decoder_in(DX), SI
	SHLQ    $3, SI
	MOVBLZX BX, BX
	SUBQ    BX, SI
	MOVQ    SI, decoder_bit(DX)
	SUBQ    decoder_out(DX), DI
	MOVQ    DI, decoder_written(DX)

return:
	RET

// The weights of a block's bytes, from 32 down to 1.
DATA  weights<>+0(SB)/8, $0x191a1b1c1d1e1f20
DATA  weights<>+8(SB)/8, $0x1112131415161718
DATA  weights<>+16(SB)/8, $0x090a0b0c0d0e0f10
DATA  weights<>+24(SB)/8, $0x0102030405060708
GLOBL weights<>(SB), RODATA|NOPTR, $32

#define ADD_LANES(y, x) \
	VEXTRACTI128 $1, y, X0    \
	VPADDD       X0, x, x     \
	VPSHUFD      $0x4e, x, X0 \
	VPADDD       X0, x, x     \
	VPSHUFD      $0xb1, x, X0 \
	VPADDD       X0, x, x

// func sums(data []byte) (plain, weighted uint32)
//
// Y1 sums the bytes, Y2 the bytes by their weights, and Y3 what Y1 was before each block.
TEXT ·sums(SB), NOSPLIT, $0-32
	MOVQ     data_base+0(FP), SI
	MOVQ     data_len+8(FP), CX
	VPXOR    Y1, Y1, Y1
	VPXOR    Y2, Y2, Y2
	VPXOR    Y3, Y3, Y3
	VPXOR    Y4, Y4, Y4
	VMOVDQU  weights<>(SB), Y5
	VPCMPEQW Y6, Y6, Y6
	VPSRLW   $15, Y6, Y6

block:
	VMOVDQU    (SI), Y0
	VPADDD     Y1, Y3, Y3
	VPSADBW    Y4, Y0, Y7
	VPADDD     Y7, Y1, Y1
	VPMADDUBSW Y5, Y0, Y0
	VPMADDWD   Y6, Y0, Y0
	VPADDD     Y0, Y2, Y2
	ADDQ       $32, SI
	SUBQ       $32, CX
	JHI        block

	VPSLLD $5, Y3, Y3
	VPADDD Y3, Y2, Y2
	ADD_LANES(Y1, X1)
	ADD_LANES(Y2, X2)
	VMOVD  X1, AX
	VMOVD  X2, BX
	MOVL   AX, plain+24(FP)
	MOVL   BX, weighted+28(FP)
	VZEROUPPER
	RET
