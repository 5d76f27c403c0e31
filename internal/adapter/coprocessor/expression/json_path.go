package expression

import (
	"bytes"
	"cmp"
	"errors"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// addJSONPaths adds the JSON functions that take path expressions.
func (r registry) addJSONPaths() {
	define := func(names, prototype string, compute func(*pathCall, []*value) error) {
		r.defineBuilder(names, prototype, func(call *Expression) (method, error) {
			c := &pathCall{Expression: call, paths: make([]cachedPath, len(call.arguments))}
			return func(_ *Expression, arguments []*value) error { return compute(c, arguments) }, nil
		})
	}
	define("JsonExtractSig", "nullable json string {string} -> json", (*pathCall).extractValues)
	define("JsonLengthSig", "json [string] -> int", (*pathCall).countElements)
	define("JsonKeysSig JsonKeys2ArgsSig", "json [string] -> json", (*pathCall).listKeys)
	define("JsonContainsSig", "json json [string] -> int", (*pathCall).testContainment)
	define("JsonRemoveSig", "nullable json string {string} -> json", (*pathCall).removeValues)
	const modificationPrototype = "nullable json string json {string json} -> json"
	define("JsonArrayAppendSig", modificationPrototype, (*pathCall).appendToArrays)
	for name, allowed := range map[string]binaryjson.Modification{
		"JsonInsertSig": binaryjson.Insert, "JsonReplaceSig": binaryjson.Replace, "JsonSetSig": binaryjson.Insert | binaryjson.Replace,
	} {
		define(name, modificationPrototype, func(c *pathCall, arguments []*value) error { return c.modifyDocument(arguments, 2, allowed) })
	}
}

// pathCall keeps the last parsed path of each argument of a call.
type pathCall struct {
	*Expression
	paths   []cachedPath
	matches []binaryjson.Value
}

type cachedPath struct {
	binaryjson.Path
	// text is empty until a path has been parsed.
	text []byte
}

//nolint:staticcheck // The wording is TiKV's.
var errPathNotRemovable = errors.New("Invalid path expression")

func newWildcardError(description string) error {
	return errors.New("Invalid path expression: expected no asterisk, " + description)
}

// parsePaths parses every stride-th argument from firstIndex. It stops with false at NULL or at an error.
func (c *pathCall) parsePaths(arguments []*value, firstIndex, stride int) (isParsed bool, err error) {
	const bytesPerPathByte = 32
	for index := firstIndex; index < len(arguments); index += stride {
		cached, text := &c.paths[index], arguments[index].Bytes
		switch {
		case arguments[index].IsNull:
			return false, nil
		case len(text) > 0 && bytes.Equal(cached.text, text):
			continue
		case !utf8.Valid(text):
			return false, sqltype.ErrEncoding
		}
		if err = c.context.ReserveMemory(bytesPerPathByte * max(len(text)-cap(cached.text), 0)); err != nil {
			return false, err
		}
		cached.text = append(cached.text[:0], text...)
		if cached.Path, err = binaryjson.ParsePath(cached.text); err != nil {
			cached.text = cached.text[:0]
			return false, err
		}
	}
	return true, nil
}

// findMatches returns JSON_EXTRACT for the paths from firstIndex, or the whole document if there are none.
func (c *pathCall) findMatches(arguments []*value, firstIndex int) (result binaryjson.Value, isFound bool, err error) {
	const bytesPerMatch = 96
	document, paths := arguments[0].GetJSON(), c.paths[firstIndex:]
	if isParsed, err := c.parsePaths(arguments, firstIndex, 1); !isParsed || len(paths) == 0 {
		return document, isParsed, err
	}
	c.matches = c.matches[:0]
	for index := range paths {
		searchBytes := paths[index].EstimateSearchMemory(document)
		if err = cmp.Or(c.reserveMemory(searchBytes+len(c.matches)*bytesPerMatch), c.context.ChargeWork(searchBytes)); err != nil {
			return result, false, err
		}
		c.matches = paths[index].AppendMatches(c.matches, document)
	}
	if len(c.matches) == 0 {
		return result, false, nil
	} else if len(paths) == 1 && !paths[0].HasWildcard && !paths[0].HasRange {
		return c.matches[0], true, nil
	}
	resultBytes := 0
	for _, match := range c.matches {
		resultBytes += bytesPerMatch + 2*len(match.Body)
	}
	if err = c.reserveMemory(resultBytes); err != nil {
		return result, false, err
	}
	return binaryjson.NewArray(c.matches...), true, nil
}

// hasWildcard reports whether the last argument is a parsed path with a wildcard.
func (c *pathCall) hasWildcard() bool { return c.paths[len(c.paths)-1].HasWildcard }

func (c *pathCall) extractValues(arguments []*value) error {
	if arguments[0].IsNull {
		return c.setNull()
	}
	extracted, isFound, err := c.findMatches(arguments, 1)
	if !isFound {
		return c.setNullWith(err)
	}
	return c.setJSON(extracted)
}

func (c *pathCall) countElements(arguments []*value) error {
	switch document, isFound, err := c.findMatches(arguments, 1); {
	case !isFound || c.hasWildcard():
		return c.setNullWith(err)
	case document.Type == binaryjson.TypeArray || document.Type == binaryjson.TypeObject:
		return c.setInt(document.CountElements())
	}
	return c.setInt(1)
}

func (c *pathCall) listKeys(arguments []*value) error {
	document, isFound, err := c.findMatches(arguments, 1)
	if err == nil && c.hasWildcard() {
		return newWildcardError("but [" + c.paths[1].DescribeStructure() + "]")
	} else if !isFound || document.Type != binaryjson.TypeObject {
		return c.setNullWith(err)
	} else if err = c.reserveMemory(jsonRebuildFactor * len(document.Body)); err != nil {
		return err
	}
	keys := make([]binaryjson.Value, document.CountElements())
	for index := range keys {
		keys[index] = binaryjson.View(binaryjson.AppendString(nil, document.GetKey(index)))
	}
	return c.setJSON(binaryjson.NewArray(keys...))
}

func (c *pathCall) testContainment(arguments []*value) error {
	document, isFound, err := c.findMatches(arguments, 2)
	if !isFound || c.hasWildcard() {
		return c.setNullWith(err)
	}
	isContained, err := document.Contains(arguments[1].GetJSON(), c.context.ChargeWork)
	c.result.SetBool(isContained)
	return err
}

func (c *pathCall) removeValues(arguments []*value) error {
	if arguments[0].IsNull {
		return c.setNull()
	}
	return c.modifyDocument(arguments, 1, binaryjson.Remove)
}

// modifyDocument applies one change for each stride arguments: a path and, unless it removes, a value.
func (c *pathCall) modifyDocument(arguments []*value, stride int, allowed binaryjson.Modification) error {
	if isParsed, err := c.parsePaths(arguments, 1, stride); !isParsed {
		return c.setNullWith(err)
	}
	document, err := getJSONOrNull(arguments[0]), c.reserveJSONMemory(arguments)
	for index := 1; index < len(arguments) && err == nil; index += stride {
		path := &c.paths[index].Path
		if isAmbiguous := path.HasWildcard || path.HasRange; allowed == binaryjson.Remove && (isAmbiguous || path.IsRoot()) {
			return errPathNotRemovable
		} else if isAmbiguous {
			return newWildcardError("found " + path.DescribeStructure())
		}
		var newValue binaryjson.Value
		if allowed != binaryjson.Remove {
			newValue = getJSONOrNull(arguments[index+1])
		}
		document = document.Modify(path, allowed, newValue)
		err = c.context.ChargeWork(len(document.Body))
	}
	return cmp.Or(err, c.setJSON(document))
}

// appendToArrays is JSON_ARRAY_APPEND. As in TiKV, it appends the elements of an array one by one.
func (c *pathCall) appendToArrays(arguments []*value) error {
	if arguments[0].IsNull {
		return c.setNull()
	}
	document, err := arguments[0].GetJSON(), c.reserveJSONMemory(arguments)
	for index := 1; index < len(arguments) && err == nil; index += 2 {
		if isParsed, err := c.parsePaths(arguments[:index+1], index, 1); !isParsed {
			return c.setNullWith(err)
		}
		path := &c.paths[index].Path
		if err = cmp.Or(c.reserveMemory(path.EstimateSearchMemory(document)), c.context.ChargeWork(len(document.Body))); err != nil {
			return err
		}
		if c.matches = path.AppendMatches(c.matches[:0], document); len(c.matches) == 0 {
			continue
		} else if path.HasWildcard || path.HasRange {
			return newWildcardError("found " + path.DescribeStructure())
		}
		array := c.matches[0]
		if array.Type != binaryjson.TypeArray {
			array = binaryjson.NewArray(array)
		}
		document = document.Modify(path, binaryjson.Replace, binaryjson.Merge(array, getJSONOrNull(arguments[index+1])))
	}
	return cmp.Or(err, c.setJSON(document))
}
