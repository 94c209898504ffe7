package ui

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait"
)

func TestOpenPageFollowsEachOfItsSuccessors(t *testing.T) {
	urls := make(chan string, 1)
	config := Config{ProfileDirectory: t.TempDir(), OnReady: func(url string) { urls <- url }, Logger: slog.New(slog.DiscardHandler)}
	config.Peer.ListenAddress = "127.0.0.1:0"
	startProcess := func(token string) (stop func()) {
		config.InheritedToken, config.SuccessorTokens = token, []string{token + "u", token + "r"}
		config.Desktop.Version = buildversion.Version(token)
		return wait.StartTask(t.Context(), func(ctx context.Context) {
			if err := Run(ctx, config); err != nil {
				t.Error(err)
			}
		})
	}
	stop := startProcess("t")
	defer func() { stop() }()
	url := <-urls
	browser := pagetest.Open(t, url)
	browser.WaitForText("#program-version", "t") // The page has read the successors.
	for _, token := range []string{"tu", "tur"} {
		stop()
		stop = startProcess(token)
		if next := <-urls; !strings.HasSuffix(next, "#"+token) {
			t.Skipf("another program has taken the port of %s", url)
		}
		browser.WaitForText("#program-version", token)
	}
}
