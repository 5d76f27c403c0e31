package expression

import (
	"fmt"
	"math"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// Distances accumulate in float32 and in element order, as in TiKV. The explicit
// conversions keep the compiler from fusing a multiplication with its addition.
var vectorDistances = map[string]func(left, right sqltype.Vector) float64{
	"VecL1DistanceSig": func(left, right sqltype.Vector) float64 {
		var sum float32
		for index := range left.CountDimensions() {
			sum += float32(math.Abs(float64(left.GetElement(index) - right.GetElement(index))))
		}
		return float64(sum)
	},
	"VecL2DistanceSig": func(left, right sqltype.Vector) float64 {
		var sum float32
		for index := range left.CountDimensions() {
			difference := left.GetElement(index) - right.GetElement(index)
			sum += float32(difference * difference)
		}
		return math.Sqrt(float64(sum))
	},
	"VecNegativeInnerProductSig": func(left, right sqltype.Vector) float64 { return -computeInnerProduct(left, right) },
	"VecCosineDistanceSig": func(left, right sqltype.Vector) float64 {
		similarity := computeInnerProduct(left, right) / math.Sqrt(computeInnerProduct(left, left)*computeInnerProduct(right, right))
		return 1 - max(min(similarity, 1), -1)
	},
}

func computeInnerProduct(left, right sqltype.Vector) float64 {
	var sum float32
	for index := range left.CountDimensions() {
		sum += float32(left.GetElement(index) * right.GetElement(index))
	}
	return float64(sum)
}

func (r registry) addVectors() {
	r.define("VecAsTextSig", "vector -> string", func(call *Expression, arguments []*value) error {
		return call.setBuffer(arguments[0].GetVector().AppendText(call.buffer))
	})
	r.define("VecDimsSig", "vector -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(arguments[0].GetVector().CountDimensions())
	})
	r.define("VecL2NormSig", "vector -> real", func(call *Expression, arguments []*value) error {
		vector, sum := arguments[0].GetVector(), 0.0
		for index := range vector.CountDimensions() {
			element := float64(vector.GetElement(index))
			sum += element * element
		}
		return call.setReal(math.Sqrt(sum))
	})
	for name, computeDistance := range vectorDistances {
		r.define(name, "vector vector -> real", func(call *Expression, arguments []*value) error {
			left, right := arguments[0].GetVector(), arguments[1].GetVector()
			if len(left) != len(right) {
				return fmt.Errorf("vectors have different dimensions: %d and %d", left.CountDimensions(), right.CountDimensions())
			}
			return call.setReal(computeDistance(left, right))
		})
	}
}
