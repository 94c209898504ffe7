package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/live/broadcast"
	"pollen/internal/operator"
	"pollen/internal/peer"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/localswarm"
)

// startCeremonySwarm returns the status of its member, which knows of a ceremony in four minutes.
func startCeremonySwarm(t *testing.T, title string) (*testSwarm, peer.Status) {
	s := startTestSwarm(t, 1e5, 1)
	s.startMembers(s.Members)
	s.waitForStatus(getStateDirectory(s.Members[0]), func(status peer.Status) bool { return status.Live.PlayerURL != "" && status.TotalBytes > 0 })
	assertContains(t, runCommand(t, exitFailure, "watch", s.Members[0].OutputDirectory, "--reserve"), "no upcoming ceremony")
	path := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	settings := fmt.Sprintf("ceremony_title = %q\nceremony_start = %q\n", title, time.Now().Add(4*time.Minute).Format(time.RFC3339))
	requireNoError(t, os.WriteFile(path, append([]byte(settings), text...), 0o644))
	assertContains(t, runCommand(t, exitSuccess, "apply", s.Operator.Path), "countdown")
	return s, s.waitForStatus(getStateDirectory(s.Members[0]), func(status peer.Status) bool { return status.Live.Ceremony.Title == title })
}

func TestReservedMemberReceivesTheCeremonyAfterACrashAndTheRecordingIsPublished(t *testing.T) {
	t.Parallel()
	s, _ := startCeremonySwarm(t, "Opening: night/1")
	member, encoderDirectory, recordingDirectory := s.Members[0], t.TempDir(), filepath.Join(t.TempDir(), "recording")
	assertContains(t, runCommand(t, exitSuccess, "watch", member.OutputDirectory, "--reserve"), "will connect ahead")
	assertContains(t, runCommand(t, exitSuccess, "status", member.OutputDirectory), `Announced: "Opening: night/1" at `)
	member.Process.Kill()
	s.startMembers(s.Members)
	broadcaster := s.startBroadcaster("feed", s.Operator.Path, encoderDirectory, "--record", recordingDirectory)
	s.waitForLog(broadcaster, "broadcasting")
	startEncoder(t, encoderDirectory, 0)
	s.waitForStatus(getStateDirectory(member), func(status peer.Status) bool { return status.Live.OnTimeCount >= 2 })
	requireNoError(t, broadcaster.SendSignal(os.Interrupt))
	s.waitUntil("the broadcaster exits", broadcaster.HasExited)
	requireNoError(t, broadcaster.Err())

	actual, err := os.ReadFile(filepath.Join(recordingDirectory, "Opening night 1.ts"))
	requireNoError(t, err)
	pattern := broadcast.TestPattern{SegmentDuration: time.Second, Rates: []int64{50_000}}
	expected := append(pattern.BuildSegment(0)[0].Media, pattern.BuildSegment(1)[0].Media...)
	if !bytes.HasPrefix(actual, expected) {
		t.Errorf("the recording of %d bytes does not start with the encoder's first two segments", len(actual))
	}
	s.publishNamedPack("Ceremony", recordingDirectory)
}

func TestPlayerPageCountsDownToTheCeremony(t *testing.T) {
	t.Parallel()
	const title = "<b>Gala</b> & more"
	s, status := startCeremonySwarm(t, title)
	browser := pagetest.Open(t, status.Live.PlayerURL)
	browser.WaitForText("#title", title)
	browser.WaitForText("#countdown", "Starts in 00:0")
	browser.CheckLayouts("ceremony")
	browser.Click("#reserved")
	s.waitForStatus(getStateDirectory(s.Members[0]), func(status peer.Status) bool { return status.Live.Ceremony.IsReserved })
}

func getStateDirectory(member *localswarm.Member) string {
	return filepath.Join(member.OutputDirectory, layout.DefaultStateName)
}
