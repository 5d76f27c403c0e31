package realmath

import (
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var sampleCount = flag.Int("samples", 3000, "arguments in the test of the error bound")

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

var functionsByName = map[string]func(x, y float64) float64{"pow": Pow, "atan2": Atan2}

func init() {
	for name, apply := range map[string]func(float64) float64{
		"exp": Exp, "log": Log, "log2": Log2, "sin": Sin, "cos": Cos, "tan": Tan, "asin": Asin, "acos": Acos, "atan": Atan,
	} {
		functionsByName[name] = func(x, _ float64) float64 { return apply(x) }
	}
}

func TestResultsNearMidpointsEqualMPFR(t *testing.T) {
	content, err := os.ReadFile("testdata/midpoints.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var name string
		var x, y, expected float64
		_, err = fmt.Sscan(line, &name, &x, &y, &expected)
		require.NoError(t, err)
		require.Equal(t, expected, functionsByName[name](x, y), line)
	}
}

func TestExtendedResultsStayWithinHalfOfTheErrorBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	checkError := func(name string, x float64, actual extended, expected *big.Float) {
		relativeError, _ := divide(subtract(add(widen(actual.high), widen(actual.low)), expected), expected).Float64()
		require.Less(t, math.Abs(relativeError), maxRelativeError/2, "%s(%g)", name, x)
	}
	for range *sampleCount {
		x := math.Ldexp(1+random.Float64(), random.IntN(20)-11)
		significand, exponent := computeExponential(extend(-x / 2))
		checkError("exp", -x/2, significand, newPrecise().SetMantExp(computePreciseExponential(widen(-x/2)), -exponent))
		for _, argument := range []float64{x, 1 + x, 1 / (1 + x)} {
			actual, expected := computeLogarithm(argument), computePreciseLogarithm(argument)
			checkError("log", argument, actual, expected)
			absoluteError, _ := subtract(add(widen(actual.high), widen(actual.low)), expected).Float64()
			require.Less(t, math.Abs(absoluteError), maxLogarithmError/2, "log(%g)", argument)
		}
		sine, cosine := computeSineAndCosine(x)
		preciseSine, preciseCosine := computePreciseSineAndCosine(x)
		checkError("sin", x, sine, preciseSine)
		checkError("cos", x, cosine, preciseCosine)
		checkError("tan", x, sine.divide(cosine), divide(preciseSine, preciseCosine))
		angle := computeAngle(extend(x), extend(1))
		checkError("atan", x, angle, computePreciseAngle(widen(x), widen(1), angle.high))
	}
}

func BenchmarkSin(b *testing.B) {
	for angle := 1.5; b.Loop(); angle += 0.37 {
		Sin(angle)
	}
}

func BenchmarkPow(b *testing.B) {
	for base := 1.5; b.Loop(); base += 0.37 {
		Pow(base, 0.7)
	}
}
