package trace

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
)

const shrinkRetryTimeout = 500 * time.Millisecond

// Shrink returns a smaller trace for which isFailing still holds: it removes
// steps, then list elements and fields of the requests. When ctx ends it
// returns the smallest so far.
func Shrink(ctx context.Context, trace Trace, isFailing func(Trace) bool) Trace {
	tryTrace := func(candidate Trace) bool {
		if ctx.Err() != nil || len(candidate) == 0 || !isFailing(candidate) {
			return false
		}
		trace = candidate
		return true
	}
	for previousSize := 0; previousSize != len(trace.String()); {
		previousSize = len(trace.String())
		for chunkSize := max(len(trace)/2, 1); chunkSize > 0; chunkSize /= 2 {
			for end := len(trace); end > 0; end -= chunkSize {
				tryTrace(slices.Delete(slices.Clone(trace), max(0, end-chunkSize), end))
			}
		}
		for index := range trace {
			for position := 0; ctx.Err() == nil; {
				candidate := slices.Clone(trace)
				if candidate[index].Request = simplifyRequest(trace[index].Request, position); candidate[index].Request == nil {
					break
				}
				if !tryTrace(candidate) {
					position++
				}
			}
		}
	}
	return trace
}

// simplifyRequest returns a copy without its position-th list element or
// non-default field, or nil if it has no more.
func simplifyRequest(request proto.Message, position int) proto.Message {
	if request == nil {
		return nil
	}
	request = cloneMessage(request)
	if !removePart(reflect.ValueOf(request).Elem(), &position) {
		return nil
	}
	return request
}

func removePart(message reflect.Value, position *int) bool {
	isNext := func() bool {
		*position--
		return *position == -1
	}
	for _, f := range listFields(message.Type()) {
		value := message.Field(f.index)
		isList := value.Kind() == reflect.Slice && !isBytes(value)
		if isDefault(value) || (!isList && slices.Contains(keyFieldNames, f.name)) {
			continue
		}
		if !isList && isNext() {
			value.SetZero()
			return true
		}
		if value.Kind() == reflect.Pointer && removePart(value.Elem(), position) {
			return true
		}
		for index := 0; isList && index < value.Len(); index++ {
			if isNext() {
				value.Set(reflect.AppendSlice(value.Slice(0, index), value.Slice(index+1, value.Len())))
				return true
			}
			if item := value.Index(index); item.Kind() == reflect.Pointer && removePart(item.Elem(), position) {
				return true
			}
		}
	}
	return false
}

// ShrinkMismatch shrinks the section of a mismatch from Replay, keeping the op
// and the field that differ. It returns the shrunk trace and its mismatch.
func (r *Replayer) ShrinkMismatch(ctx context.Context, mismatch *Mismatch) (Trace, *Mismatch) {
	stats, options := r.Stats, r.options
	defer func() { r.Stats, r.options = stats, options }()
	// A wrong retryable error shows only once the retries have ended.
	r.options.RetryTimeout = min(options.RetryTimeout, shrinkRetryTimeout)
	isFailing := func(candidate Trace) bool {
		found, isMismatch := errors.AsType[*Mismatch](r.Replay(context.WithoutCancel(ctx), candidate))
		if !isMismatch || found.Step.Op != mismatch.Step.Op || found.Difference.Path != mismatch.Difference.Path {
			return false
		}
		mismatch = found
		return true
	}
	section := slices.Clone(mismatch.Section)
	for index := range section {
		section[index].Line, section[index].Expect, section[index].Answer = 0, nil, nil
	}
	if truncated := section[:min(mismatch.Index+1, len(section))]; isFailing(truncated) {
		section = truncated
	}
	section = Shrink(ctx, section, isFailing)
	return section, mismatch
}
