// Package zapslog directs the logs of libraries that use zap to log/slog.
package zapslog

import (
	"context"
	"log/slog"
	"slices"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// NewLogger returns a logger that passes a library's messages to logger. Those
// below minLevel become debug messages, and routineMessages are dropped.
func NewLogger(logger *slog.Logger, minLevel zapcore.Level, routineMessages ...string) *zap.Logger {
	return zap.New(slogCore{logger, minLevel, routineMessages})
}

// slogCore is a zapcore.Core that writes to a slog.Logger.
type slogCore struct {
	logger          *slog.Logger
	minLevel        zapcore.Level
	routineMessages []string
}

func (c slogCore) mapLevel(level zapcore.Level) slog.Level {
	switch {
	case level < c.minLevel:
		return slog.LevelDebug
	case level < zapcore.ErrorLevel:
		return slog.LevelWarn
	}
	return slog.LevelError
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	attributes := make([]any, 0, len(encoder.Fields))
	for key, value := range encoder.Fields {
		attributes = append(attributes, slog.Any(key, value))
	}
	return attributes
}

// Enabled implements zapcore.Core. etcd's debug level logs keys, so it is off.
func (c slogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && c.logger.Enabled(context.Background(), c.mapLevel(level))
}

// With implements zapcore.Core.
func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...), c.minLevel, c.routineMessages}
}

// Check implements zapcore.Core.
func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) && !slices.Contains(c.routineMessages, entry.Message) {
		return checked.AddCore(entry, c)
	}
	return checked
}

// Write implements zapcore.Core.
func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), c.mapLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

// Sync implements zapcore.Core.
func (slogCore) Sync() error {
	return nil
}
