package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pollen/internal/live/broadcast"
	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/localswarm"
)

func (s *testSwarm) startBroadcaster(name string, arguments ...string) *localswarm.Process {
	s.t.Helper()
	s.t.Cleanup(s.Close) // before the broadcaster's directories are removed
	options := strings.Fields("broadcast --bitrate 400kbit/s --segment-duration 1s --deadline 6s --allow-silent --listen 127.0.0.1:0")
	process, err := s.Start(name, append(options, arguments...)...)
	requireNoError(s.t, err)
	return process
}

// startEncoder writes a segment a second to directory, from firstIndex on.
func startEncoder(t *testing.T, directory string, firstIndex int) (stop func()) {
	t.Helper()
	pattern := broadcast.TestPattern{SegmentDuration: time.Second, Rates: []int64{50_000}}
	stop = wait.StartTask(t.Context(), func(ctx context.Context) {
		playlist := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstIndex)
		for index := firstIndex; wait.Sleep(ctx, time.Second); index++ {
			name := fmt.Sprintf("%d.ts", index)
			playlist += "#EXTINF:1,\n" + name + "\n"
			err := os.WriteFile(filepath.Join(directory, name), pattern.BuildSegment(index)[0].Media, 0o600)
			if err == nil {
				err = disk.ReplaceFile(disk.OS{}, filepath.Join(directory, "live.m3u8"), []byte(playlist), 0o600)
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
	t.Cleanup(stop)
	return stop
}

func TestDashboardAlertsWhileTheEncoderIsDead(t *testing.T) {
	t.Parallel()
	const alert = "The encoder has stopped"
	s, directory := startTestSwarm(t, 1e5, 1), t.TempDir()
	hasAlert := func() bool { return strings.Contains(s.fetchDashboard("/api/summary", ""), alert) }
	broadcaster := s.startBroadcaster("feed", s.Operator.Path, directory)
	stopEncoder := startEncoder(t, directory, 0)
	s.waitForLog(broadcaster, "published a segment")
	stopEncoder()
	s.waitUntil("the dashboard shows the alert", hasAlert)
	s.waitForDashboard("/metrics", `pollen_alert{text="`+alert)
	s.waitForLog(s.Server, alert)

	startEncoder(t, directory, 1000)
	s.waitUntil("the alert ends", func() bool { return !hasAlert() && strings.Contains(broadcaster.ReadLog(), "index=3") })
	broadcaster.Kill()
	s.waitForDashboard("/api/summary", "No live chunk has arrived")
}

func TestBroadcasterAndStandbyOnAnotherMachineLearnThatTheirKeyIsRevoked(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	configText, err := os.ReadFile(filepath.Join(s.Operator.Path, operator.ConfigFileName))
	requireNoError(t, err)
	var broadcasters []*localswarm.Process
	for index, expectedLog := range []string{"published a segment", "standing by"} {
		venue, isStandby := t.TempDir(), index == 1
		requireNoError(t, os.WriteFile(filepath.Join(venue, operator.ConfigFileName), configText, 0o644))
		requireNoError(t, os.WriteFile(filepath.Join(venue, "catalog"), s.Operator.Catalog().Signed(), 0o644))
		runCommand(t, exitSuccess, "key", "issue", s.Operator.Path, "venue", filepath.Join(venue, "keys"), "--role", "feed")
		broadcaster := s.startBroadcaster(fmt.Sprint("standby-", isStandby), venue, "--test-pattern", "1h", "--pre-roll", "1s", fmt.Sprint("--standby=", isStandby))
		s.waitForLog(broadcaster, expectedLog)
		broadcasters = append(broadcasters, broadcaster)
	}
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path, "venue")
	for _, broadcaster := range broadcasters {
		s.waitUntil("the broadcaster exits", broadcaster.HasExited)
		assertContains(t, fmt.Sprint(broadcaster.Err()), "key is revoked")
	}
}

func TestBudgetOfAStreamIsTheOriginsShares(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := operator.Init(directory, operator.InitOptions{Budget: "1200kbit/s", Coordinators: []string{"127.0.0.1:1"}, Origins: []string{"127.0.0.1:2"}})
	requireNoError(t, err)
	path := filepath.Join(directory, operator.ConfigFileName)
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, regexp.MustCompile(`(?m)^share = .*$`).ReplaceAll(text, []byte("share = 0.3")), 0o644))
	opened, err := operator.Open(directory)
	requireNoError(t, err)
	requireNoError(t, opened.Apply())
	assertContains(t, runCommand(t, exitFailure, "broadcast", directory, "--bitrate", "400kbit/s", "--test-pattern", "4s", "--listen", "127.0.0.1:0"), "needs a budget of")
}
