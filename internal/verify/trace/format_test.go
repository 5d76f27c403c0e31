package trace

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

const exampleTrace = `{"op":"begin","format":1,"note":"example"}
{"op":"prewrite","request":{"mutations":[{"op":"Insert","key":{"hex":"00ff"},"value":{"repeat":"ab","count":200}}],"start_version":"3:1"}}
{"op":"get","routing":"stale_epoch","transport":"unary","route":"","request":{"key":"a","version":"max"},"expect":{"region_error":{}}}
{"op":"safe_point","ts":7}
`

func TestParseDecodesEveryNotation(t *testing.T) {
	steps, err := Parse(strings.NewReader(exampleTrace))
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.PrewriteRequest{
		Mutations:    []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Insert, Key: []byte{0, 0xff}, Value: []byte(strings.Repeat("ab", 200))}},
		StartVersion: 3<<18 + 1,
	}, steps[1].Request)
	require.Equal(t, Step{
		Line: 3, Op: "get", Routing: RoutingStaleEpoch, Transport: TransportUnary, Route: []byte{},
		Request: &kvrpcpb.GetRequest{Key: []byte("a"), Version: 1<<64 - 1}, Expect: map[string]any{"region_error": map[string]any{}},
	}, steps[2])
}

func TestParseAcceptsBOMAndCRLFAndBlankLines(t *testing.T) {
	clean, err := Parse(strings.NewReader(exampleTrace))
	require.NoError(t, err)
	messy, err := Parse(strings.NewReader("\ufeff" + strings.ReplaceAll(exampleTrace, "\n", "\r\n \t\r\n")))
	require.NoError(t, err)
	require.Equal(t, clean.String(), messy.String())
	require.Equal(t, 7, messy[3].Line)
}

func TestParseNamesLineAndCause(t *testing.T) {
	for line, cause := range map[string]string{
		`{"op":"get"`:                           "invalid JSON",
		`[1]`:                                   "expected exactly one JSON object",
		`{"op":"await"} {}`:                     "expected exactly one JSON object",
		`{}`:                                    `missing field "op"`,
		`{"op":"put"}`:                          `unknown op "put"`,
		`{"op":"get"}`:                          `op "get" needs the field "request"`,
		`{"op":"await","request":{}}`:           `op "await" takes no "request"`,
		`{"op":"await","colour":1}`:             `unknown field "colour"`,
		`{"op":"begin","format":2}`:             "format 2 is newer",
		`{"op":"safe_point"}`:                   "ts: ",
		`{"op":"get","request":[]}`:             "request: expected an object",
		`{"op":"get","request":{"keys":[]}}`:    `unknown field "request.keys"`,
		`{"op":"get","request":{"version":-1}}`: "request.version: expected a value of type uint64, got -1",

		`{"op":"get","request":{"version":"1:262144"}}`:                  `request.version: expected a number, "max" or`,
		`{"op":"scan","request":{"limit":4294967296}}`:                   "request.limit: expected a value of type uint32",
		`{"op":"get","request":{"key":{"hex":"f"}}}`:                     "request.key: expected a string",
		`{"op":"get","request":{"key":{"repeat":"a","count":99999999}}}`: "request.key: expected a string",
		`{"op":"prewrite","request":{"mutations":[{"op":"Set"}]}}`:       "request.mutations[0].op: expected one of",
		`{"op":"prewrite","request":{"mutations":[null]}}`:               "request.mutations[0]: expected an object",
		`{"op":"get","request":{},"expect":{"valeu":"a"}}`:               `unknown field "expect.valeu"`,
		`{"op":"get","request":{},"routing":"lost"}`:                     "routing: expected one of",
		`{"op":"get","request":{},"transport":"udp"}`:                    "transport: expected unary or batch",
		`{"op":"get","request":{},"background":true}`:                    "background: only pessimistic_lock",
	} {
		_, err := Parse(strings.NewReader("{\"op\":\"await\"}\n\n" + line + "\n"))
		require.ErrorContains(t, err, "line 3: "+cause, line)
	}
	_, err := Parse(strings.NewReader(strings.Repeat(" ", maxLineBytes+1)))
	require.ErrorContains(t, err, "line 1: longer than the limit")
}

func TestGeneratedTraceSurvivesRoundTrip(t *testing.T) {
	for seed := range uint64(20) {
		generated := Generate(seed, allFeatures)
		parsed, err := Parse(strings.NewReader(generated.String()))
		require.NoError(t, err)
		for index, step := range generated {
			if step.Request != nil {
				require.Nil(t, Compare(step.Request, parsed[index].Request))
			}
		}
		require.Equal(t, generated.String(), parsed.String())
	}
}

func TestExpectationChecksListedFieldsAndErrors(t *testing.T) {
	const lock = `{"op":"prewrite","request":{"mutations":[{"key":"a"}],"start_version":5,"lock_ttl":9}}` + "\n"
	for expect, difference := range map[string]string{
		`{"error":{}}`:                            "",
		`{"error":{"locked":{"lock_ttl":9}}}`:     "",
		`{"error":{"locked":{"lock_ttl":0}}}`:     "error.locked.lock_ttl: expected 0, got 9",
		`{"error":{"conflict":{}}}`:               "error.conflict: expected {}, got null",
		`{"error":{"abort":"Committed"}}`:         "error.abort",
		`{"error":{},"not_found":true}`:           "not_found: expected true, got false",
		`{}`:                                      "error: expected null",
		`{"error":{"locked":{"secondaries":[]}}}`: "",
	} {
		steps, err := Parse(strings.NewReader(lock + `{"op":"get","request":{"key":"a","version":6},"expect":` + expect + "}"))
		require.NoError(t, err)
		if err := Simulate(steps, model.Config{}, nil); difference == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "line 2 (get): "+difference)
		}
	}
}

// FuzzParse also runs each parsed trace, so that no trace can crash the model.
func FuzzParse(f *testing.F) {
	f.Add(exampleTrace)
	for seed := range uint64(30) {
		f.Add(Generate(seed, GeneratorOptions{StepCount: 12, HasLockWaits: true, HasInvalidRequests: true}).String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		steps, err := Parse(strings.NewReader(text))
		if err != nil {
			require.ErrorContains(t, err, "line ")
			return
		}
		again, err := Parse(strings.NewReader(steps.String()))
		require.NoError(t, err)
		require.Equal(t, steps.String(), again.String())
		_ = Simulate(steps, model.Config{}, nil)
	})
}
