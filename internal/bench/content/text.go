package content

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
)

const (
	medianPackBytes = 1500
	p99PackBytes    = 80_000
	maxPackBytes    = 8 << 20
	// p99Deviations is the 99th percentile of the standard normal distribution.
	p99Deviations = 2.3263
	// tailIndex is the Pareto index above p99: about one pack in 4,400 passes a megabyte.
	tailIndex = 1.5
)

// PackBytes draws the size of a pack: log-normal up to its 99th percentile, and Pareto above.
func PackBytes(rng *rand.Rand) int {
	size := medianPackBytes * math.Exp(rng.NormFloat64()*math.Log(p99PackBytes/float64(medianPackBytes))/p99Deviations)
	if size > p99PackBytes {
		size = p99PackBytes / math.Pow(1-rng.Float64(), 1/tailIndex)
	}
	return int(min(size, maxPackBytes))
}

// corpus is made-up text that files are cut from.
type corpus struct {
	text []byte
	// ratios[k] is how many bytes deflate to one in 2^k bytes of text. Short text deflates less.
	ratios [19]float64
}

var sharedCorpus = sync.OnceValue(func() corpus {
	rng := rand.New(rand.NewPCG(1, 1))
	words := make([][]byte, 256)
	for i := range words {
		for range 2 + rng.IntN(9) {
			words[i] = append(words[i], "eeettaaooiinnsshhrrdlcumwfgypbvkETAS_.()"[rng.IntN(40)])
		}
	}
	text := make([]byte, 0, 3*maxPackBytes)
	for len(text) < cap(text)-16 {
		text = append(append(text, words[rng.IntN(len(words))]...), "       \n"[rng.IntN(8)])
	}
	c, d := corpus{text: text}, newDeflater()
	for k := range c.ratios {
		const samples = 32
		var deflated int
		for i := range samples {
			deflated += len(d.deflate(text[i<<k:][:1<<k]))
		}
		c.ratios[k] = float64(int(samples)<<k) / float64(deflated)
	}
	return c
})

// cut returns text that deflates to about that many bytes.
func (c corpus) cut(rng *rand.Rand, deflatedBytes int) []byte {
	ratio := c.ratios[min(bits.Len(uint(deflatedBytes)), len(c.ratios)-1)]
	n := min(int(float64(deflatedBytes)*ratio), len(c.text)-1)
	start := rng.IntN(len(c.text) - n)
	return c.text[start : start+n]
}
