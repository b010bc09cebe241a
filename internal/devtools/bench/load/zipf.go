package load

import (
	"math"
	"math/rand/v2"
)

// Zipf draws ranks from 1 to n with probability proportional to
// rank^-exponent, by rejection-inversion (Hörmann and Derflinger, 1996).
// rand.Zipf cannot be used because it requires an exponent above 1.
type Zipf struct {
	rankCount, exponent float64
	lowArea, highArea   float64
}

// NewZipf returns the distribution over rankCount ranks. exponent must not be 1.
func NewZipf(rankCount int, exponent float64) Zipf {
	z := Zipf{rankCount: float64(rankCount), exponent: exponent}
	z.lowArea, z.highArea = z.integrate(1.5)-1, z.integrate(z.rankCount+0.5)
	return z
}

// integrate returns the integral of t^-exponent from 1 to x.
func (z Zipf) integrate(x float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

// DrawRank returns a rank, of which 1 is the most probable.
func (z Zipf) DrawRank(source *rand.PCG) uint64 {
	for {
		uniform := float64(source.Uint64()>>11) / (1 << 53)
		area := z.lowArea + uniform*(z.highArea-z.lowArea)
		x := math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
		rank := min(max(math.Round(x), 1), z.rankCount)
		// Rank k owns the last k^-exponent of the area below k+0.5, which
		// includes everything from k on.
		if x >= rank || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank)
		}
	}
}
