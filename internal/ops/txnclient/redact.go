package txnclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"

	tikverr "github.com/tikv/client-go/v2/error"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// client-go's own redaction omits the keys in region errors and in a server's
// error texts, and alters the key errors that it returns. So only the fields
// and errors listed here are logged.
var (
	keylessFieldTypes = []zapcore.FieldType{
		zapcore.BoolType, zapcore.DurationType, zapcore.TimeType, zapcore.Float64Type,
		zapcore.Int64Type, zapcore.Int32Type, zapcore.Uint64Type, zapcore.Uint32Type,
	}
	keylessFieldNames = []string{"addr", "address", "target", "url", "req-type"}
	keylessErrors     = []error{
		context.Canceled, context.DeadlineExceeded, tikverr.ErrResultUndetermined,
		tikverr.ErrRegionUnavailable, tikverr.ErrRegionDataNotReady, tikverr.ErrRegionFlashbackInProgress,
		tikverr.ErrTiKVServerTimeout, tikverr.ErrTiKVServerBusy, tikverr.ErrTiKVDiskFull, tikverr.ErrTiKVStaleCommand,
		tikverr.ErrResolveLockTimeout, tikverr.ErrLockWaitTimeout,
	}
)

// messageDataPattern matches from the first digit or mention of a key. Two of client-go's
// lines have no fields, and a region or an error's text in their message.
var messageDataPattern = regexp.MustCompile(`(?is)(key|\d).*`)

// RedactError returns a description of err for a log line. The text of a
// client-go error can contain row keys, so an unknown cause is given by its type.
func RedactError(err error) string {
	if index := slices.IndexFunc(keylessErrors, func(known error) bool { return errors.Is(err, known) }); index >= 0 {
		return keylessErrors[index].Error()
	}
	if networkErr, isNetworkErr := errors.AsType[*net.OpError](err); isNetworkErr {
		return networkErr.Error()
	}
	if etcdErr, isEtcdErr := errors.AsType[rpctypes.EtcdError](err); isEtcdErr {
		return etcdErr.Error()
	}
	if code := status.Code(err); code != codes.Unknown {
		return "gRPC status " + code.String()
	}
	for cause := errors.Unwrap(err); cause != nil; cause = errors.Unwrap(err) {
		err = cause
	}
	return fmt.Sprintf("error of type %T (text omitted: it can contain row keys)", err)
}

// redactingCore removes the fields that can contain row keys or values.
type redactingCore struct{ zapcore.Core }

func redactFields(fields []zapcore.Field) (redacted []zapcore.Field) {
	for _, field := range fields {
		if err, isError := field.Interface.(error); isError {
			redacted = append(redacted, zap.String(field.Key, RedactError(err)))
		} else if slices.Contains(keylessFieldTypes, field.Type) || slices.Contains(keylessFieldNames, field.Key) {
			redacted = append(redacted, field)
		}
	}
	return redacted
}

// With implements zapcore.Core.
func (c redactingCore) With(fields []zapcore.Field) zapcore.Core {
	return redactingCore{c.Core.With(redactFields(fields))}
}

// Check implements zapcore.Core.
func (c redactingCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

// Write implements zapcore.Core.
func (c redactingCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	if len(fields) == 0 {
		entry.Message = messageDataPattern.ReplaceAllString(entry.Message, "(omitted)")
	}
	return c.Core.Write(entry, redactFields(fields))
}
