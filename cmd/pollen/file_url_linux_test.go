package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/testbed/longtest"
)

// requestFileURL waits until the member knows the file.
func (s *testSwarm) requestFileURL(member *localswarm.Member, path string) (fileURL string) {
	s.t.Helper()
	s.waitUntil("the member has an address for "+path, func() bool {
		output, err := exec.Command(os.Args[0], "files", "url", member.OutputDirectory, path).Output()
		fileURL = strings.TrimSpace(string(output))
		return err == nil
	})
	return fileURL
}

func TestPlayersSeekInFilmsWhileTheyDownload(t *testing.T) {
	longtest.Require(t)
	if _, err := exec.LookPath("ffmpeg"); err != nil || testing.Short() {
		t.Skip("needs ffmpeg, and starts players")
	}
	t.Parallel()
	s, source := createTestSwarm(t, 1e5, 4), t.TempDir()
	films := []string{"Index last.mp4", "Index first.mp4", "Matroska #1.mkv"}
	runPlayer(t, "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=160x120:r=10:d=60", "-g", "10", "-pix_fmt", "yuv420p", "-preset", "ultrafast", filepath.Join(source, films[0]))
	runPlayer(t, "ffmpeg", "-v", "error", "-i", filepath.Join(source, films[0]), "-c", "copy", "-movflags", "faststart", filepath.Join(source, films[1]), "-c", "copy", filepath.Join(source, films[2]))
	writeRandomFile(t, source, "Zz.mp4", 4e6)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "2MB/s"))
	s.startMembers(s.Members, "--upload-limit", "1MB/s")
	t.Run("players", func(t *testing.T) {
		for index, film := range films {
			t.Run(film, func(t *testing.T) {
				t.Parallel()
				fileURL := s.requestFileURL(s.Members[index], "Day 1/"+film)
				hashFrames := func(input string) string {
					output, _ := runPlayer(t, "ffmpeg", "-v", "error", "-xerror", "-ss", "50", "-i", input, "-f", "md5", "-")
					return output
				}
				if actual, expected := hashFrames(fileURL), hashFrames(filepath.Join(source, film)); actual != expected {
					t.Errorf("frames from 50 s on: actual %q, expected %q", actual, expected)
				}
				browser := pagetest.Open(t, s.requestFileURL(s.Members[3], "Day 1/"+film))
				browser.WaitUntil(`(video = document.querySelector("video")).readyState > 0 && (video.muted = true, video.currentTime = 59, video.play(), true)`)
				browser.WaitUntil(`video.ended && video.getVideoPlaybackQuality().totalVideoFrames > 0`)
			})
		}
	})
	text := runCommand(t, exitSuccess, "files", "url", "--wait", s.Members[0].OutputDirectory, "Day 1/Zz.mp4")
	assertContains(t, text, "damaged")
}

func TestAddressSurvivesACrashButNoCorrectionOrTakedown(t *testing.T) {
	t.Parallel()
	s, source := createTestSwarm(t, 1e5, 1), t.TempDir()
	member := s.Members[0]
	writeRandomFile(t, source, "Film.mkv", longFilmSize)
	writeRandomFile(t, source, "Short.mkv", 1000)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "20MB/s"))
	s.startMembers(s.Members)
	filmURL, shortURL := s.requestFileURL(member, "Day 1/Film.mkv"), s.requestFileURL(member, `day 1\short.mkv`)
	member.Process.Kill()
	s.startMembers(s.Members)
	if actual := s.requestFileURL(member, "Day 1/Film.mkv"); actual != filmURL {
		t.Fatalf("address after a crash: actual %s, expected %s", actual, filmURL)
	}
	expected, err := os.ReadFile(filepath.Join(source, "Film.mkv"))
	requireNoError(t, err)
	throughCorrection, throughTakedown := expectStatus(t, http.StatusOK, "GET", filmURL, nil), expectStatus(t, http.StatusOK, "GET", filmURL, nil)
	expectStatus(t, http.StatusNotFound, "GET", strings.Replace(filmURL, "/files/", "X/files/", 1), nil)

	writeRandomFile(t, source, "Short.mkv", 2000)
	s.publishNamedPack("Day 1", source)
	s.waitUntil("the short film has a new address", func() bool { return s.requestFileURL(member, "Day 1/Short.mkv") != shortURL })
	assertContains(t, readBody(t, expectStatus(t, http.StatusGone, "GET", shortURL, nil)), "replaced")
	if actual := readBody(t, throughCorrection); actual != string(expected) {
		t.Errorf("the unchanged film: actual %d bytes, expected the source's %d", len(actual), len(expected))
	}

	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Day 1/Film.mkv", "--yes")
	s.waitUntil("the film is refused", func() bool {
		statusCode, _ := requestFromDevice(t, "HEAD", filmURL, nil)
		return statusCode == http.StatusGone
	})
	expectAbortedResponse(t, throughTakedown)
}

func TestResponseContinuesWhileThePageMovesTheFiles(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	s, source := createTestSwarm(t, 1e5, 1), t.TempDir()
	writeRandomFile(t, source, "Film.mkv", longFilmSize)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "20MB/s"))
	browser := s.openMemberPage()
	member, target := &localswarm.Member{OutputDirectory: enterInvitation(t, browser, s)}, t.TempDir()
	startInLocation(browser, member.OutputDirectory)
	filmURL := s.requestFileURL(member, "Day 1/Film.mkv")
	running := expectStatus(t, http.StatusOK, "GET", filmURL, nil)
	browser.Click("#move")
	setInputValue(browser, "#directory", target)
	browser.Click("#start")
	if actual := s.requestFileURL(&localswarm.Member{OutputDirectory: target}, "Day 1/Film.mkv"); actual != filmURL {
		t.Errorf("address after the move: actual %s, expected %s", actual, filmURL)
	}
	expected, err := os.ReadFile(filepath.Join(source, "Film.mkv"))
	requireNoError(t, err)
	if actual := readBody(t, running); actual != string(expected) {
		t.Errorf("actual %d bytes, expected the source's %d", len(actual), len(expected))
	}
}

func TestOriginSendsALoneMemberWhatItPlaysAndTheWaitOutlastsACorrection(t *testing.T) {
	t.Parallel()
	s, source := createTestSwarm(t, 1e5, 1), t.TempDir()
	member := s.Members[0]
	writeRandomFile(t, source, "Film.mkv", longFilmSize)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "1MB/s"))
	s.startMembers(s.Members)
	readBody(t, expectStatus(t, http.StatusPartialContent, "GET", s.requestFileURL(member, "Day 1/Film.mkv"), http.Header{"Range": {"bytes=14500000-15000000"}}))
	files, err := inventory.ListFiles(disk.OS{}, output.FindStateDirectory(disk.OS{}, member.OutputDirectory))
	requireNoError(t, err)
	for _, file := range files {
		if file.HeldBytes > longFilmSize*3/4 {
			t.Errorf("after a read of 3%% of the film: actual %+v, expected at most three quarters held", file)
		}
	}

	waiting, err := s.Start("wait", "files", "url", "--wait", member.OutputDirectory, "Day 1/Film.mkv")
	requireNoError(t, err)
	s.waitUntil("the command waits", func() bool { return waiting.ReadLog() != "" })
	member.Process.Kill()
	s.Server.Stop()
	writeRandomFile(t, source, "Short.mkv", 1000)
	s.publishNamedPack("Day 1", source)
	requireNoError(t, s.StartServer(t.Context(), "--budget", "20MB/s"))
	s.startMembers(s.Members)
	s.waitUntil("the command ends", waiting.HasExited)
	requireNoError(t, waiting.Err())
}
