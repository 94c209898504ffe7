package main

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/server"
	"pollen/internal/server/dashboard"
)

func TestServerIsReadyOnlyOnceItListens(t *testing.T) {
	t.Parallel()
	path, logger := initUnservedDirectory(t), slog.New(slog.DiscardHandler)
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": strings.Repeat("film", 1<<20)}))
	directory, err := operator.Open(path)
	requireNoError(t, err)
	process, err := server.Open(t.Context(), server.Config{Directory: directory, Origin: &server.OriginConfig{}, Coordinator: &server.CoordinatorConfig{}, Logger: logger})
	requireNoError(t, err)
	board := dashboard.Open(directory, process, host.Host{}, logger)
	readReadiness := func(handler http.Handler) string {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/readyz", nil))
		return recorder.Body.String()
	}
	handlers := []http.Handler{board.Handler(""), server.NewHealthRoutes(process.CheckReady)}
	for index, handler := range handlers {
		if actual := readReadiness(handler); !strings.Contains(actual, "not ready: the server is starting") {
			t.Errorf("handler %d: actual readiness %q before the server listens, expected that it is starting", index, actual)
		}
	}
	defer wait.StartTask(t.Context(), func(ctx context.Context) {
		if err := process.Run(ctx, board); err != nil {
			t.Error(err)
		}
	})()
	for _, handler := range handlers {
		waittest.Until(t, "the server is ready", func() bool { return readReadiness(handler) == "ok\n" })
	}
}
