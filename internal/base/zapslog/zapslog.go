// Package zapslog directs the logs of libraries that use zap to log/slog.
package zapslog

import (
	"context"
	"log/slog"
	"slices"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// Options selects what a logger writes.
type Options struct {
	// Messages below MinLevel become debug messages.
	MinLevel zapcore.Level
	// RoutineMessages are dropped.
	RoutineMessages []string
	// RedactedFields are dropped from every message.
	RedactedFields []string
}

// NewLogger returns a logger that passes a library's messages to logger.
func NewLogger(logger *slog.Logger, options Options) *zap.Logger {
	return zap.New(slogCore{logger, options})
}

// slogCore is a zapcore.Core that writes to a slog.Logger.
type slogCore struct {
	logger *slog.Logger
	Options
}

func (c slogCore) mapLevel(level zapcore.Level) slog.Level {
	switch {
	case level < c.MinLevel:
		return slog.LevelDebug
	case level < zapcore.ErrorLevel:
		return slog.LevelWarn
	}
	return slog.LevelError
}

func (c slogCore) convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	attributes := make([]any, 0, len(encoder.Fields))
	for key, value := range encoder.Fields {
		if !slices.Contains(c.RedactedFields, key) {
			attributes = append(attributes, slog.Any(key, value))
		}
	}
	return attributes
}

// Enabled implements zapcore.Core. etcd's debug level logs keys, so it is off.
func (c slogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && c.logger.Enabled(context.Background(), c.mapLevel(level))
}

// With implements zapcore.Core.
func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(c.convertFields(fields)...), c.Options}
}

// Check implements zapcore.Core.
func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) && !slices.Contains(c.RoutineMessages, entry.Message) {
		return checked.AddCore(entry, c)
	}
	return checked
}

// Write implements zapcore.Core.
func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), c.mapLevel(entry.Level), entry.Message, c.convertFields(fields)...)
	return nil
}

// Sync implements zapcore.Core.
func (slogCore) Sync() error {
	return nil
}
