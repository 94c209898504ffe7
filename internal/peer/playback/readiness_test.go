package playback

import (
	"math"
	"os"
	"strings"
	"testing"
	"time"
)

// readSampleFilm returns 20 s whose first 5 s have 14 of its 17 kB, and whose index is in its last three pieces.
func readSampleFilm(t *testing.T) []byte {
	data, err := os.ReadFile("filmindex/testdata/index-last.mp4")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (f *fixture) expectReadiness(path string, start time.Duration, expectedState State, expectedText string) Readiness {
	f.t.Helper()
	readiness, err := f.GetReadiness(File{Path: path}, start)
	if err != nil || readiness.State != expectedState || !strings.Contains(readiness.Text, expectedText) {
		f.t.Fatalf("%s from %v: actual %+v and error %v, expected %s and %q", path, start, readiness, err, expectedState, expectedText)
	}
	return readiness
}

func TestPrepareFetchesTheIndexAndThenTellsTheWait(t *testing.T) {
	t.Parallel()
	const path = "film.mp4"
	f := newFixture(t)
	f.publishFiles(map[string][]byte{path: readSampleFilm(t)})
	first, end := f.getPieces(path)
	f.expectReadiness(path, 0, StateUnknown, "index")
	if positions := f.listPositions(); len(positions) > 0 {
		t.Fatalf("positions after a query: actual %v, expected none", positions)
	}
	for _, expected := range [][2]int{{first, first + 1}, {end - 3, end}, {first, first}} {
		_, err := f.Prepare(File{Path: path}, 0)
		f.requireSuccess(err)
		f.awaitPosition(expected[0])
		f.deliverPieces(expected[0], expected[1])
	}
	f.expectReadiness(path, 0, StateUnknown, "until pieces arrive")

	// The 14 missing pieces take 140 s, and the last is played at about 5 s. At the mean bitrate that would be 16 s.
	f.updateState(func() { f.pack.Rate = testPieceSize / 10.0 })
	expected := 140 + leadTime.Seconds() - 5
	if actual := f.expectReadiness(path, 0, StateWaiting, "Ready to play in 3 minutes").WaitSeconds; math.Abs(actual-expected) > 1.5 {
		t.Errorf("wait: actual %.1f s, expected %.1f s", actual, expected)
	}
	f.expectReadiness(path, 10*time.Second, StateWaiting, "in 20 seconds")
	f.expectReadiness(path, maxStart, StateComplete, "Ready to play")
	f.updateState(func() { f.pack.IsPaused = true })
	f.expectReadiness(path, 0, StatePaused, "paused")
}

func TestReadinessNamesADamagedFilm(t *testing.T) {
	t.Parallel()
	f, sample := newFixture(t), readSampleFilm(t)
	f.publishFiles(map[string][]byte{"cut.mp4": sample[:9000], "noise.mkv": drawBytes(1, 3000), "other.avi": drawBytes(2, 3000), "empty.txt": nil})
	first, _ := f.getPieces("other.avi")
	f.deliverPieces(0, first+1)
	f.expectReadiness("other.avi", 0, StateUnknown, "neither MP4 nor Matroska")
	f.deliverAll()
	for path, expectedText := range map[string]string{"cut.mp4": "remain", "noise.mkv": "neither", "other.avi": "Ready", "empty.txt": "Ready"} {
		if actual := f.expectReadiness(path, 0, StateComplete, expectedText); actual.IsDamaged != (expectedText != "Ready") {
			t.Errorf("%s: actual %+v, expected damage only in MP4 and Matroska files", path, actual)
		}
	}
}
