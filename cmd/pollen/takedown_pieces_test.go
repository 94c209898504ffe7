package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// takeDownClip returns a swarm whose member has a taken-down clip that repeats marker, between smallFileCount small files and a film.
func takeDownClip(t *testing.T, marker string, smallFileCount int) (s *testSwarm, source string) {
	files := map[string]string{"Clip.mkv": strings.Repeat(marker, 2000), "Feature.mkv": strings.Repeat("film", 500_000)}
	for index := range smallFileCount {
		files[fmt.Sprintf("A%d.txt", index)] = fmt.Sprint(index)
	}
	s, source = startTestSwarm(t, 1e5, 1), writeSource(t, files)
	runCommand(t, exitSuccess, "publish", s.Operator.Path, source, "--pack", "Day 1", "--piece-size", "256KiB")
	s.startMembers(s.Members)
	s.waitUntil("the member has the clip", func() bool {
		return !isAbsent(s.Members[0].OutputDirectory, "Day 1", "Clip.mkv") && s.Members[0].ReadStatus().IsComplete()
	})
	output := runCommand(t, exitSuccess, "takedown", s.Operator.Path, "Day 1/Clip.mkv", "--yes")
	if isStated := strings.Contains(output, "stay in pieces"); isStated != (smallFileCount > 1) {
		t.Errorf("actual output %q, expected a shared size only beside many small files", output)
	}
	return s, source
}

func TestTakedownLeavesNoByteOfAClip(t *testing.T) {
	t.Parallel()
	marker := rand.Text()
	s, _ := takeDownClip(t, marker, 1)
	s.waitForDashboard("/api/summary", `"confirmed_count":1`)
	if s.Members[0].Process.Stop(); mayContainText(s.Members[0].OutputDirectory, marker) {
		t.Error("the member has confirmed the takedown but keeps bytes of the clip")
	}
}

func TestLimitSharedPieceOutlastsATakedownUntilACorrection(t *testing.T) {
	t.Parallel()
	marker := rand.Text()
	s, source := takeDownClip(t, marker, 100)
	s.waitUntil("the member withholds its confirmation", func() bool {
		status := s.Members[0].ReadStatus()
		return strings.Contains(status.Cause, "shares a piece") && status.AppliedTakedowns.IsZero()
	})
	if !mayContainText(s.Members[0].OutputDirectory, marker) {
		t.Error("the member keeps no byte of the clip, expected its shared piece")
	}
	requireNoError(t, os.Remove(filepath.Join(source, "Clip.mkv")))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, source, "--pack", "Day 1")
	s.waitForDashboard("/api/summary", `"confirmed_count":1`)
	if s.Members[0].Process.Stop(); mayContainText(s.Members[0].OutputDirectory, marker) {
		t.Error("the member has confirmed the takedown but keeps bytes of the clip")
	}
}
