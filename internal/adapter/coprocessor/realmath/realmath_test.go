package realmath

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestResultsAreTheNearestFloats(t *testing.T) {
	for exponent := -22; exponent <= 22; exponent++ {
		power, _ := strconv.ParseFloat(fmt.Sprint("1e", exponent), 64)
		require.Equal(t, power, Pow(10, float64(exponent)))
		require.Equal(t, float64(exponent), Log10(power))
	}
	require.Equal(t,
		[]float64{math.E, math.Ln10, 29, -27, math.Pi / 6, math.Pi / 3, math.Pi / 4, 1.2246467991473532e-16, -0.8522008497671888, 1.633123935319537e16},
		[]float64{Exp(1), Log(10), Log2(1 << 29), Pow(-3, 3), Asin(0.5), Acos(0.5), Atan(1), Sin(math.Pi), Sin(1e22), Tan(math.Pi / 2)})
}

func TestResultsAreCloseToPackageMath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := rapid.Float64Range(1e-3, 50).Draw(t, "x")
		for _, pair := range [][2]float64{{Exp(-x), math.Exp(-x)}, {Log(x), math.Log(x)}, {Sin(x), math.Sin(x)}, {Cos(-x), math.Cos(x)}, {Atan2(-1, x), math.Atan2(-1, x)}} {
			require.InDelta(t, pair[1], pair[0], 1e-14)
		}
	})
}

func BenchmarkPow(b *testing.B) {
	for base := 1.5; b.Loop(); base += 0.37 {
		Pow(base, 0.7)
	}
}
