package main

import (
	"io"
	"log/slog"
	"strings"
)

func newLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, newUsageError("invalid --log-level %q: expected debug, info, warn or error", levelName)
	}
	switch handlerOptions := (&slog.HandlerOptions{Level: level, ReplaceAttr: formatLoggedID}); strings.ToLower(format) {
	case "text":
		return slog.New(slog.NewTextHandler(output, handlerOptions)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, handlerOptions)), nil
	}
	return nil, newUsageError("invalid --log-format %q: expected text or json", format)
}

// formatLoggedID writes the ids of clusters and stores as status and server list do. As JSON numbers they would
// also exceed the precision of most readers.
func formatLoggedID(_ []string, attribute slog.Attr) slog.Attr {
	if key := attribute.Key; attribute.Value.Kind() == slog.KindUint64 && (key == "cluster_id" || key == "store_id" || key == "store") {
		attribute.Value = slog.StringValue(formatID(attribute.Value.Uint64()))
	}
	return attribute
}
