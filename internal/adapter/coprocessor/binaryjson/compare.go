package binaryjson

import (
	"bytes"
	"cmp"
	"math"
)

// typeRanks orders values of different types. The literal null has the rank 0.
var typeRanks = [...]int{
	TypeInt: 1, TypeUint: 1, TypeDouble: 1, TypeString: 2, TypeObject: 3, TypeArray: 4, TypeLiteral: 5,
	TypeDate: 6, TypeDuration: 7, TypeDatetime: 8, TypeTimestamp: 8, TypeOpaque: 9,
}

const (
	// epsilon is the difference below which TiKV takes a double and another number for equal.
	epsilon = 0x1p-52
	// timeTypeBitCount is the count of low bits of a time that hold its type and precision.
	timeTypeBitCount = 4
)

func (v Value) getRank() int {
	if v.isNull() {
		return 0
	}
	return typeRanks[v.Type]
}

// IsZero reports whether v equals the number 0. Every other value is true as a condition.
func (v Value) IsZero() bool { return v.IsNumber() && math.Abs(v.GetFloat()) < epsilon }

// Compare returns -1, 0 or 1. Objects compare by their encoding.
func Compare(left, right Value) int {
	if order := cmp.Compare(left.getRank(), right.getRank()); order != 0 || left.isNull() {
		return order
	}
	switch left.Type {
	case TypeLiteral:
		return cmp.Compare(right.Body[0], left.Body[0])
	case TypeString, TypeOpaque:
		return bytes.Compare(left.GetBytes(), right.GetBytes())
	case TypeObject:
		return bytes.Compare(left.Body, right.Body)
	case TypeArray:
		for index := range min(left.CountElements(), right.CountElements()) {
			if order := Compare(left.GetElement(index), right.GetElement(index)); order != 0 {
				return order
			}
		}
		return cmp.Compare(left.CountElements(), right.CountElements())
	case TypeDuration:
		return cmp.Compare(int64(left.GetBits()), int64(right.GetBits()))
	case TypeDate, TypeDatetime, TypeTimestamp:
		return cmp.Compare(left.GetBits()>>timeTypeBitCount, right.GetBits()>>timeTypeBitCount)
	}
	return compareNumbers(left, right)
}

func compareNumbers(left, right Value) int {
	leftFloat, rightFloat := left.GetFloat(), right.GetFloat()
	switch {
	case math.Abs(leftFloat-rightFloat) >= epsilon:
		return cmp.Compare(leftFloat, rightFloat)
	case left.Type == TypeDouble || right.Type == TypeDouble:
		return 0
	}
	// Integers that round to one double have the same sign.
	return cmp.Compare(left.GetBits(), right.GetBits())
}

// Contains returns the result of JSON_CONTAINS. It takes up to the product of
// both sizes in steps, so it reports them to chargeWork and returns its error.
func (v Value) Contains(candidate Value, chargeWork func(stepCount int) error) (bool, error) {
	if err := chargeWork(valueEntrySize + min(len(v.Body), len(candidate.Body))); err != nil {
		return false, err
	}
	switch {
	case v.isContainer() && candidate.Type == v.Type:
		for index := range candidate.CountElements() {
			container := v
			if v.Type == TypeObject {
				position, isFound := v.findKey(candidate.GetKey(index))
				if !isFound {
					return false, nil
				}
				container = v.GetElement(position)
			}
			if isContained, err := container.Contains(candidate.GetElement(index), chargeWork); !isContained {
				return false, err
			}
		}
		return true, nil
	case v.Type == TypeArray:
		for index := range v.CountElements() {
			if isContained, err := v.GetElement(index).Contains(candidate, chargeWork); isContained || err != nil {
				return isContained, err
			}
		}
		return false, nil
	}
	return Compare(v, candidate) == 0, nil
}

// IsMemberOf returns the result of MEMBER OF.
func (v Value) IsMemberOf(array Value) bool {
	if array.Type != TypeArray {
		return Compare(v, array) == 0
	}
	for index := range array.CountElements() {
		if Compare(v, array.GetElement(index)) == 0 {
			return true
		}
	}
	return false
}
