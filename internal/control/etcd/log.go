package etcd

import (
	"context"
	"log/slog"

	"go.uber.org/zap/zapcore"
)

// etcdLog passes etcd's log on to the process's. etcd warns and even errs in
// the normal course of a start, a stop or a peer's absence, so only what ends
// the process is above debug level.
type etcdLog struct{ log *slog.Logger }

func slogLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level >= zapcore.InfoLevel:
		return slog.LevelDebug
	default:
		return slog.LevelDebug - 4
	}
}

func attributes(fields []zapcore.Field) (attrs []slog.Attr) {
	values := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(values)
		attrs = append(attrs, slog.Any(field.Key, values.Fields[field.Key]))
	}
	return attrs
}

func (l etcdLog) Enabled(level zapcore.Level) bool {
	return l.log.Enabled(context.Background(), slogLevel(level))
}

func (l etcdLog) With(fields []zapcore.Field) zapcore.Core {
	return etcdLog{slog.New(l.log.Handler().WithAttrs(attributes(fields)))}
}

func (l etcdLog) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if l.Enabled(entry.Level) {
		return checked.AddCore(entry, l)
	}
	return checked
}

func (l etcdLog) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	l.log.LogAttrs(context.Background(), slogLevel(entry.Level), entry.Message, attributes(fields)...)
	return nil
}

func (etcdLog) Sync() error { return nil }
