package publish_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

func TestNewDeadlineRestartsTheReleaseButNotTheHistoryOfItsFiles(t *testing.T) {
	directory, firstTime := operatortest.InitDirectory(t), time.Now().Truncate(time.Second)
	sourceDirectory := filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "contents"))
	addHours := func(count int) time.Time { return firstTime.Add(time.Duration(count) * time.Hour) }
	for _, step := range []struct{ now, deadline, expected int }{{0, 36, 0}, {1, 36, 0}, {48, 84, 48}, {49, 84, 48}, {50, 90, 50}} {
		source, err := publish.DefaultPack(t.Context(), directory, sourceDirectory, manifest.BuildOptions{Published: addHours(step.now), Deadline: addHours(step.deadline)})
		operatortest.RequireNoError(t, err)
		if header := source.Header(); header.Version != 1 || !header.Published.Equal(addHours(step.expected)) {
			t.Errorf("step %+v: actual version %d, published after %s", step, header.Version, header.Published.Sub(firstTime))
		}
	}
	versions, _, err := packhistory.Load(directory, directory.LoadEmbargoKeys(), directory.Catalog())
	operatortest.RequireNoError(t, err)
	if actual := versions[0].FirstPublished; !actual.Equal(firstTime) { // It decides which files a scheduled takedown covers.
		t.Errorf("actual publication of the file %s, expected %s", actual, firstTime)
	}
}

func TestNewDeadlineHidesNoEditOfTheSource(t *testing.T) {
	directory, path, now := operatortest.InitDirectory(t), operatortest.WriteTemporaryFile(t, "film", "contents"), time.Now().Truncate(time.Second)
	for _, published := range []time.Time{now.Add(-time.Hour), now.Add(time.Hour)} {
		_, err := publish.DefaultPack(t.Context(), directory, filepath.Dir(path), manifest.BuildOptions{Published: published, Deadline: published.Add(time.Hour)})
		operatortest.RequireNoError(t, err)
	}
	operatortest.RequireNoError(t, os.WriteFile(path, []byte("modified"), 0o644))
	source, err := directory.OpenSource(directory.Catalog().Manifest)
	operatortest.RequireNoError(t, err)
	if manifest.NewMonitor(source).ScanFiles(t.Context(), 1<<20) == nil {
		t.Error("the scan found no change, expected the edit between the two publications")
	}
	if actual, expected := directory.FindFirstPublished(1, source.Header().Published), now.Add(-time.Hour); !actual.Equal(expected) {
		t.Errorf("actual first publication %s, expected %s", actual, expected)
	}
}

func TestCorrectionWhoseBuildSpansTheDeadlineFollowsIt(t *testing.T) {
	directory, deadline := operatortest.InitDirectory(t), time.Now().Add(time.Hour).Truncate(time.Second)
	options := manifest.BuildOptions{Published: deadline.Add(-time.Minute), Deadline: deadline, Now: func() time.Time { return deadline.Add(time.Minute) }}
	first, err := publish.DefaultPack(t.Context(), directory, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "first")), options)
	operatortest.RequireNoError(t, err)
	second, err := publish.DefaultPack(t.Context(), directory, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "second")), options)
	operatortest.RequireNoError(t, err)
	if !second.Header().Published.After(deadline) || first.Header().Published.After(deadline) {
		t.Errorf("actual publications at %v and %v, expected only the second after %v", first.Header().Published, second.Header().Published, deadline)
	}
}

func TestCorrectionKeepsADeadlineThatMovesWhileItRuns(t *testing.T) {
	directory, now := operatortest.InitDirectory(t), time.Now().Truncate(time.Second)
	firstPath, movedDeadline, moveTime := operatortest.WriteSourceFiles(t, operatortest.SourceFiles{"film": "first"}), now.Add(50*time.Hour), now.Add(time.Minute)
	_, err := publish.DefaultPack(t.Context(), directory, firstPath, manifest.BuildOptions{Published: now, Deadline: now.Add(2 * time.Hour)})
	operatortest.RequireNoError(t, err)
	moveDeadline := sync.OnceValue(func() error {
		_, err := publish.DefaultPack(t.Context(), directory, firstPath, manifest.BuildOptions{Published: moveTime, Deadline: movedDeadline})
		return err
	})
	options := manifest.BuildOptions{Published: now, Deadline: now.Add(2 * time.Hour), Now: func() time.Time { return moveTime }, Review: func(*manifest.Report) error { return moveDeadline() }}
	_, err = publish.Pack(t.Context(), directory, publish.PackOptions{KeepsDeadline: true}, operatortest.WriteSourceFiles(t, operatortest.SourceFiles{"film": "second"}), options)
	operatortest.RequireNoError(t, err)
	if actual := directory.Catalog().Manifest; actual.Version != 2 || !actual.Deadline.Equal(movedDeadline) || actual.Published.Before(moveTime) {
		t.Errorf("actual version %d from %v to %v, expected 2 from %v to %v", actual.Version, actual.Published, actual.Deadline, moveTime, movedDeadline)
	}
}
