// Package trace replays command traces on the reference model and on a cluster
// and reports the first difference. It also generates hostile traces and
// shrinks failing ones. docs/contributors/traces.md describes the format and the comparison.
package trace

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// The ops that are not commands of the model.
const (
	// OpBegin starts a section, which runs on an empty key space of its own.
	OpBegin = "begin"
	// OpTransferLeader moves the leader of the routed region to its next peer.
	OpTransferLeader = "transfer_leader"
	// OpMergeRegion merges the routed region into its right neighbour, or the last region into its left one.
	OpMergeRegion = "merge_region"
	// OpSafePoint raises the garbage collection safe point.
	OpSafePoint = "safe_point"
	// OpAwait lets every background request that still waits time out.
	OpAwait = "await"
)

const (
	formatVersion = 1
	maxLineBytes  = 64 << 20
)

// Step is one line of a trace. Its keys and timestamps are relative: a replay
// adds a key prefix and a timestamp offset.
type Step struct {
	// Line is the step's line in its file, or 0.
	Line int
	Op   string
	// Note is a comment, and the name of a section.
	Note string
	// Request is set if Op names a command. Treat it as immutable.
	Request proto.Message
	// Expect holds response fields as decoded JSON, or is nil.
	Expect map[string]any
	// Answer is the whole recorded response of a cluster, or nil.
	Answer proto.Message
	// Route is a key of the addressed region; nil means the request's first key.
	Route []byte
	// Routing is empty, or the mistake to make in addressing the region.
	Routing Routing
	// Transport is empty, TransportUnary or TransportBatch.
	Transport Transport
	// IsBackground lets a pessimistic_lock wait while later steps run.
	IsBackground bool
	// TS is the new safe point.
	TS uint64
}

// Transport is the way a command is sent.
type Transport string

// Commands without a BatchCommands form always use TransportUnary.
const (
	TransportUnary Transport = "unary"
	TransportBatch Transport = "batch"
)

// Trace is a sequence of steps.
type Trace []Step

// NewStep returns the step that sends request.
func NewStep(request proto.Message) Step {
	command, _ := model.FindCommand(request)
	return Step{Op: command.Name, Request: request}
}

// SplitSections returns the independent parts of the trace.
func (t Trace) SplitSections() []Trace {
	var sections []Trace
	for index, step := range t {
		if index == 0 || step.Op == OpBegin {
			sections = append(sections, nil)
		}
		sections[len(sections)-1] = append(sections[len(sections)-1], step)
	}
	return sections
}

// CountCommands returns the number of steps that send a request.
func (t Trace) CountCommands() int {
	count := 0
	for _, step := range t {
		if step.Request != nil {
			count++
		}
	}
	return count
}

// Parse reads a trace, plain or compressed with gzip. An error names the first broken line and its cause.
func Parse(reader io.Reader) (Trace, error) {
	reader, err := decompress(reader)
	if err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	var trace Trace
	lineNumber := 0
	for scanner.Scan() {
		lineNumber++
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		step, err := parseStep(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		step.Line = lineNumber
		trace = append(trace, step)
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: longer than the limit of %d bytes", lineNumber+1, maxLineBytes)
	} else if err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber+1, err)
	}
	return trace, nil
}

func decompress(reader io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(reader)
	magic, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) == "\x1f\x8b" {
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

// stepFields is the part of a line that the message codec can handle.
type stepFields struct {
	Op         string `protobuf:"name=op"`
	Format     uint32 `protobuf:"name=format"`
	Note       string `protobuf:"name=note"`
	Route      []byte `protobuf:"name=route"`
	Routing    string `protobuf:"name=routing"`
	Transport  string `protobuf:"name=transport"`
	Background bool   `protobuf:"name=background"`
	TS         uint64 `protobuf:"name=ts"`
}

func parseStep(line []byte) (Step, error) {
	object, err := parseObject(line)
	if err != nil {
		return Step{}, err
	}
	request, expect, answer := object["request"], object["expect"], object["answer"]
	maps.DeleteFunc(object, func(name string, _ any) bool { return name == "request" || name == "expect" || name == "answer" })
	var fields stepFields
	if err := decodeMessage(object, &fields, ""); err != nil {
		return Step{}, err
	}
	step := Step{
		Op: fields.Op, Note: fields.Note, Route: fields.Route, Routing: Routing(fields.Routing),
		Transport: Transport(fields.Transport), IsBackground: fields.Background, TS: fields.TS,
	}
	if fields.Format > formatVersion {
		return Step{}, fmt.Errorf("format %d is newer than the supported format %d", fields.Format, formatVersion)
	}
	if err := step.decodeCommand(request, expect, answer); err != nil {
		return Step{}, err
	}
	return step, step.validate()
}

func parseObject(line []byte) (map[string]any, error) {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	object, isObject := value.(map[string]any)
	if !isObject || decoder.InputOffset() != int64(len(line)) {
		return nil, errors.New("expected exactly one JSON object")
	}
	return object, nil
}

func (s *Step) decodeCommand(request, expect, answer any) error {
	index := slices.IndexFunc(model.Commands, func(command model.Command) bool { return command.Name == s.Op })
	switch {
	case s.Op == "":
		return errors.New(`missing field "op"`)
	case index < 0 && !slices.Contains([]string{OpBegin, OpTransferLeader, OpMergeRegion, OpSafePoint, OpAwait}, s.Op):
		return fmt.Errorf("unknown op %q", s.Op)
	case index < 0 && (request != nil || expect != nil || answer != nil):
		return fmt.Errorf(`op %q takes no "request", "expect" or "answer"`, s.Op)
	case index < 0:
		return nil
	case request == nil:
		return fmt.Errorf(`op %q needs the field "request"`, s.Op)
	}
	if answer != nil {
		s.Answer = model.Commands[index].NewResponse()
		if err := decodeMessage(answer, s.Answer, "answer"); err != nil {
			return err
		}
	}
	s.Request = model.Commands[index].NewRequest()
	if err := decodeMessage(request, s.Request, "request"); err != nil || expect == nil {
		return err
	}
	s.Expect, _ = expect.(map[string]any)
	return decodeMessage(expect, model.Commands[index].NewResponse(), "expect")
}

func (s *Step) validate() error {
	_, isLockRequest := s.Request.(*kvrpcpb.PessimisticLockRequest)
	switch {
	case s.Routing != "" && !slices.Contains(routings, s.Routing):
		return fmt.Errorf("routing: expected one of %v, got %q", routings, s.Routing)
	case s.Transport != "" && s.Transport != TransportUnary && s.Transport != TransportBatch:
		return fmt.Errorf("transport: expected unary or batch, got %q", s.Transport)
	case s.IsBackground && !isLockRequest:
		return errors.New("background: only pessimistic_lock can wait")
	case (s.Op == OpSafePoint) != (s.TS != 0) || s.TS >= firstAbsoluteTS:
		return errors.New("ts: op safe_point, and no other op, needs a timestamp above 0 and below 2^62")
	}
	return nil
}

// String returns the step as one line of JSON.
func (s Step) String() string {
	line := encodeMessage(&stepFields{
		Op: s.Op, Note: s.Note, Routing: string(s.Routing), Transport: string(s.Transport), Background: s.IsBackground, TS: s.TS,
	})
	line = line[:len(line)-1]
	if s.Route != nil {
		line += `,"route":` + encodeValue(reflect.ValueOf(s.Route), field{})
	}
	if s.Request != nil {
		line += `,"request":` + encodeMessage(s.Request)
	}
	if s.Expect != nil {
		line += `,"expect":` + encodeJSON(s.Expect)
	}
	if s.Answer != nil {
		line += `,"answer":` + encodeMessage(s.Answer)
	}
	return line + "}"
}

// String returns the trace as a JSON Lines file.
func (t Trace) String() string {
	var file []byte
	for _, step := range t {
		file = append(append(file, step.String()...), '\n')
	}
	return string(file)
}
