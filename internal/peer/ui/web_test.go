package ui

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/peer"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/transporttest"
)

func startPage(t *testing.T, profileDirectory string) (baseURL, token string) {
	t.Helper()
	urls, result := make(chan string, 1), make(chan error, 1)
	config := Config{ProfileDirectory: profileDirectory, OnReady: func(url string) { urls <- url }, Logger: slog.New(slog.DiscardHandler)}
	config.Peer.ListenAddress = "127.0.0.1:0"
	go func() {
		result <- Run(t.Context(), config)
		close(urls)
	}()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	baseURL, token, _ = strings.Cut(<-urls, "#")
	return baseURL, token
}

func TestRequestsAreAuthorizedAndValidated(t *testing.T) {
	profileDirectory := t.TempDir()
	baseURL, token := startPage(t, profileDirectory)
	for _, test := range []struct {
		method, path, host, token, body string
		expectedCode                    int
		expectedText                    string
	}{
		{"POST", "api/quit", "", "", "{}", 403, "no valid token"},
		{"POST", "api/status", "", token[1:], "{}", 403, "no valid token"},
		{"POST", "api/status", "other.example", token, "{}", 403, "Host header"},
		{"GET", "", "other.example", "", "", 403, "Host header"},
		{"GET", "api/status", "", token, "{}", 404, ""},
		{"OPTIONS", "api/status", "", "", "", 405, ""},
		{"GET", "", "", "", "", 200, "<title>Pollen"},
		{"POST", "api/status", "", token, "{}", 200, `"state":"stopped"`},
		{"POST", "api/preview", "", token, `"hello"`, 400, "invalid invitation"},
		{"POST", "api/preview", "", token, `"` + strings.Repeat("a", maxRequestSize), 400, "too large"},
		{"POST", "api/directory", "", token, `"films"`, 400, "not a full path"},
		{"POST", "api/preferences", "", token, `{"online_hours":"9-5"}`, 400, "24-hour clock"},
		{"POST", "api/location", "", token, strconv.Quote(filepath.Join(t.TempDir(), "Flims", "new")), 400, "check its spelling"},
		{"POST", "api/location", "", token, strconv.Quote(filepath.Join(profileDirectory, urlFileName)), 400, "cannot be saved"},
		{"POST", "api/open", "", token, `{"path":"../film.mp4"}`, 400, "not a finished film"},
		{"POST", "api/preferences", "", token, `{"upload_limit":-1}`, 400, "at least 100 kbit/s"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, baseURL+test.path, strings.NewReader(test.body))
		if err != nil {
			t.Fatal(err)
		}
		request.Host = test.host
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != test.expectedCode || !strings.Contains(string(body), test.expectedText) {
			t.Errorf("%s /%s: actual %d %.80q, expected %d %q", test.method, test.path, response.StatusCode, body, test.expectedCode, test.expectedText)
		}
		if strings.Contains(string(body), token) || response.Header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s /%s exposes the token or allows other origins", test.method, test.path)
		}
	}
}

func TestDamagedSettingsNameTheRemedy(t *testing.T) {
	directory := t.TempDir()
	for _, content := range []string{`{"format":`, `{"format":2}`} {
		if err := os.WriteFile(filepath.Join(directory, settingsFileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadSettings(directory); err == nil || !strings.Contains(err.Error(), "delete it") {
			t.Errorf("%s: actual %v, expected an error with a remedy", content, err)
		}
	}
}

func TestInvitationCheckNeedsOneCompatibleCoordinator(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	newer := transporttest.ServeVersion(t, "127.0.0.1:0", identitytest.NewServer(t, cluster.Authority, identity.RoleCoordinator), wire.Version+1)
	addresses, member := []string{newer, cluster.Addresses[0]}, identity.MemberID(1)
	for catalog.RankCoordinators(member, addresses)[0] != newer {
		member++
	}
	a := &api{config: Config{Peer: peer.Config{ListenAddress: "127.0.0.1:0"}, Logger: slog.New(slog.DiscardHandler)}, member: &supervisor{}}
	if _, err := a.fetchCatalog(t.Context(), cluster.Authority.Invite(member, addresses)); err != nil {
		t.Errorf("with a compatible second coordinator: actual %v, expected no error", err)
	}
	_, err := a.fetchCatalog(t.Context(), cluster.Authority.Invite(member, addresses[:1]))
	if _, isMismatch := errors.AsType[*transport.VersionError](err); !isMismatch {
		t.Errorf("without it: actual %v, expected a VersionError", err)
	}
}
