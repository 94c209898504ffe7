package main

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pollen/internal/testbed/localswarm"
)

// postJSON decodes the answer into output.
func postJSON(t *testing.T, location, token string, input, output any) {
	t.Helper()
	encoded, _ := json.Marshal(input)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, location, strings.NewReader(string(encoded)))
	requireNoError(t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if body := readBody(t, response.Body); json.Unmarshal([]byte(body), output) != nil {
		t.Fatalf("POST %s: actual %s %q, expected JSON", location, response.Status, body)
	}
}

func TestNewPasswordEndsAFilmOnAnotherComputer(t *testing.T) {
	t.Parallel()
	s, source, profile := createTestSwarm(t, 1e5, 1), t.TempDir(), t.TempDir()
	writeRandomFile(t, source, "Aurora.mkv", longFilmSize)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "50MB/s"))
	process, err := s.Start("nas", "start", "--no-browser", "--no-port-mapping", "--no-port-443", "--listen", "127.0.0.1:0", "--profile", profile, "--page-listen", "127.0.0.1:0")
	requireNoError(t, err)
	s.waitForLog(process, "Its page is")
	printed := regexp.MustCompile(`(?s)listens on ([\d.:]+).*password is (\w+)`).FindStringSubmatch(process.ReadLog())
	baseURL, token := "http://"+printed[1], ""
	postJSON(t, baseURL+"/api/login", "", printed[2], &token)
	member := &localswarm.Member{OutputDirectory: filepath.Join(t.TempDir(), "films")}
	postJSON(t, baseURL+"/api/join", token, map[string]string{"invitation": readText(t, s.Members[0].InvitationPath), "output_directory": member.OutputDirectory}, new(any))

	var videoURL string
	s.waitUntil("the library has the film", func() bool {
		var status struct {
			PlayerPath string `json:"player_path"`
		}
		var listing struct{ Films []struct{ ID string } }
		var details struct {
			VideoURL string `json:"video_url"`
		}
		postJSON(t, baseURL+"/api/status", token, struct{}{}, &status)
		libraryURL := baseURL + status.PlayerPath + "library/"
		_, body := requestFromDevice(t, "GET", libraryURL+"films?search=Aurora", nil)
		if json.NewDecoder(body).Decode(&listing) != nil || len(listing.Films) == 0 {
			return false
		}
		_, body = requestFromDevice(t, "GET", libraryURL+"films/"+listing.Films[0].ID, nil)
		_ = json.NewDecoder(body).Decode(&details)
		videoURL = libraryURL + details.VideoURL
		return details.VideoURL != ""
	})
	running := expectStatus(t, http.StatusOK, "GET", videoURL, nil)
	runWithInput(t, exitSuccess, "correct horse\n", "password", "--profile", profile)
	expectAbortedResponse(t, running)
}
