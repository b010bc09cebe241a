package etcdmember

import (
	"context"
	"log/slog"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newLogger sends etcd's warnings and errors to logger, each message at
// most once in ten seconds: etcd repeats some for every heartbeat to a dead peer.
func newLogger(logger *slog.Logger) *zap.Logger {
	core := slogCore{LevelEnabler: zapcore.WarnLevel, logger: logger.With("component", "etcd")}
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 1, 0))
}

// slogCore adapts a slog.Logger to zap.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.LevelEnabler, c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelWarn
	if entry.Level > zapcore.WarnLevel {
		level = slog.LevelError
	}
	c.logger.Log(context.Background(), level, entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	attributes := make([]any, len(fields))
	for index, field := range fields {
		field.AddTo(encoder)
		attributes[index] = slog.Any(field.Key, encoder.Fields[field.Key])
	}
	return attributes
}
