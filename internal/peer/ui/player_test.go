package ui

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity/identitytest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newPeerConfig returns a member whose coordinator never answers.
func newPeerConfig(t *testing.T) peer.Config {
	coordinator, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { coordinator.Close() })
	return peer.Config{
		Invitation:      identitytest.NewAuthority(t).Invite(1, []string{coordinator.Addr().String()}),
		OutputDirectory: t.TempDir(), StateDirectory: filepath.Join(t.TempDir(), "member"), ListenAddress: "127.0.0.1:0",
	}
}

// startPlayer runs a member without a page until the test ends.
func startPlayer(t *testing.T, config peer.Config) (playerURL string) {
	member, err := peer.New(config)
	requireSuccess(t, err)
	t.Cleanup(ServePlayer(member, slog.New(slog.DiscardHandler)))
	result := make(chan error, 1)
	go func() { result <- member.Run(t.Context()) }()
	t.Cleanup(func() { requireSuccess(t, <-result) })
	return member.Status().Live.PlayerURL
}

func checkResponse(t *testing.T, url string, expectedCode int, expectedText string) {
	t.Helper()
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedCode || !strings.Contains(string(body), expectedText) {
		t.Errorf("GET %s: actual %d %.80q, %v; expected %d %q", url, response.StatusCode, body, err, expectedCode, expectedText)
	}
}

func TestPlayerNeedsItsTokenAndKeepsItsAddressAcrossRestarts(t *testing.T) {
	config, playerURL := newPeerConfig(t), ""
	checkPlayer := func(t *testing.T) {
		checkResponse(t, playerURL, http.StatusOK, "<video")
		checkResponse(t, playerURL[:len(playerURL)-2]+"/status.json", http.StatusNotFound, "")
		response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Post(playerURL+"skipped?first=0&last=0", "", nil)
		requireSuccess(t, err)
		if response.Body.Close(); response.StatusCode/100 != 2 {
			t.Errorf("POST skipped: actual %s, expected success", response.Status)
		}
	}
	t.Run("first start", func(t *testing.T) {
		playerURL = startPlayer(t, config)
		checkPlayer(t)
	})
	t.Run("restart", func(t *testing.T) {
		startPlayer(t, config)
		checkPlayer(t)
	})
	t.Run("restart with the page", func(t *testing.T) {
		profileDirectory, stateName := filepath.Split(config.StateDirectory)
		saved := settings{Format: settingsFormatVersion, StateName: stateName, OutputDirectory: config.OutputDirectory}
		requireSuccess(t, saved.writeFile(profileDirectory))
		pageURL, _ := startPage(t, profileDirectory)
		if !strings.HasPrefix(playerURL, pageURL) {
			t.Fatalf("page %s and player %s have different listeners", pageURL, playerURL)
		}
		waittest.Until(t, "the status names the player", func() bool {
			status, _ := peer.ReadStatus(config.StateDirectory)
			return status.Live.PlayerURL == playerURL
		})
		checkPlayer(t)
	})
}

func TestPlayerRunsIfItsAddressCannotBeRecorded(t *testing.T) {
	config := newPeerConfig(t)
	requireSuccess(t, os.MkdirAll(filepath.Join(config.StateDirectory, playerURLFileName), 0o700))
	checkResponse(t, startPlayer(t, config), http.StatusOK, "<video")
}

// A write in place is not synced, so a loss of power would leave an empty file and change the address.
func TestPlayerURLIsReplacedDurably(t *testing.T) {
	config := newPeerConfig(t)
	t.Run("first start", func(t *testing.T) { startPlayer(t, config) })
	path, linkPath := filepath.Join(config.StateDirectory, playerURLFileName), filepath.Join(config.StateDirectory, "link")
	requireSuccess(t, os.Truncate(path, 0))
	requireSuccess(t, os.Link(path, linkPath))
	startPlayer(t, config)
	if actual, err := os.ReadFile(linkPath); err != nil || len(actual) > 0 {
		t.Errorf("actual %q (error %v) in the former file, expected a new file", actual, err)
	}
}
