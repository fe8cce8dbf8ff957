//go:build ignore

package pack

import "encoding/binary"

// adler is the checksum that ends a zlib stream. It starts at one. It takes
// eight bytes at a step, as hash/adler32 cost a sixth as much as inflating.
type adler uint32

func (sum adler) update(data []byte) adler {
	const (
		modulus = 65521
		// A word is split into its even and its odd bytes, each in a lane of 16 bits.
		lanes = 0x00ff00ff00ff00ff
		// Multiplying by one of these leaves a weighted sum of the lanes in the top one.
		ones, evenWeights, oddWeights = 0x0001000100010001, 0x0008000600040002, 0x0007000500030001
		// stretchBytes is how much can be added up before the sums must be reduced.
		stretchBytes = 1 << 20
	)
	a, b := uint64(sum&0xffff), uint64(sum>>16)
	for len(data) > 0 {
		rest := data[:min(len(data), stretchBytes)]
		data = data[len(rest):]
		for ; len(rest) >= 16; rest = rest[16:] {
			x, y := binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])
			xEven, xOdd := x&lanes, x>>8&lanes
			even, odd := xEven+y&lanes, xOdd+y>>8&lanes
			b += 16*a + (even*evenWeights+odd*oddWeights+(xEven+xOdd)*(8*ones))>>48
			a += (even + odd) * ones >> 48
		}
		for _, c := range rest {
			a += uint64(c)
			b += a
		}
		a, b = a%modulus, b%modulus
	}
	return adler(b<<16 | a)
}
