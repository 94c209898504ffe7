package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/audit"
)

// publication is an operator directory with version 1 of 8 films, their subtitles and 18 stills.
type publication struct {
	t                          *testing.T
	directory, sourceDirectory string
}

// runWithPublication calls test with a fake clock, so that publishing does not wait for settleTime.
func runWithPublication(t *testing.T, test func(*testing.T, *publication)) {
	address := findServerAddresses(t)[0] // A listener inside the bubble would stop the fake clock.
	synctest.Test(t, func(t *testing.T) {
		p := &publication{t, t.TempDir(), t.TempDir()}
		for index := range 8 {
			p.writeFile(fmt.Sprintf("Films/%d.mp4", index), 600_001)
			p.writeFile(fmt.Sprintf("Films/%d.srt", index), 1000+index)
		}
		for index := range 18 {
			p.writeFile(fmt.Sprintf("Press/%d.jpg", index), 30_000+index)
		}
		runCommand(t, exitSuccess, "init", p.directory, "--address", address)
		p.publishSource(exitSuccess, ".")
		test(t, p)
	})
}

func (p *publication) getPath(name string) string { return filepath.Join(p.sourceDirectory, name) }

func (p *publication) writeFile(name string, size int) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	requireNoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	requireNoError(p.t, os.WriteFile(p.getPath(name), data, 0o644))
}

func (p *publication) removePaths(names ...string) {
	for _, name := range names {
		requireNoError(p.t, os.RemoveAll(p.getPath(name)))
	}
}

// publishSource also checks that a failure leaves the operator directory unchanged.
func (p *publication) publishSource(expectedCode int, subdirectory string, flags ...string) (output string) {
	p.t.Helper()
	before, err := audit.HashDirectory(p.directory)
	requireNoError(p.t, err)
	output = runCommand(p.t, expectedCode, append([]string{"publish", p.directory, p.getPath(subdirectory)}, flags...)...)
	after, err := audit.HashDirectory(p.directory)
	requireNoError(p.t, err)
	if expectedCode != exitSuccess && !reflect.DeepEqual(before, after) {
		p.t.Errorf("operator directory after a refusal: actual %v, expected %v", after, before)
	}
	return output
}

func (p *publication) readHeader() manifest.Header {
	directory, err := operator.Open(p.directory)
	requireNoError(p.t, err)
	return *directory.Catalog().Manifest
}

func TestPublishNeedsConfirmationOnlyForALargeChange(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		modify       func(*publication)
		flags        string
		expectedCode int
		expected     string
	}{
		{func(p *publication) { p.writeFile("Films/3.srt", 900) }, "", exitSuccess, "Changed (1):\n  \"Films/3.srt\", 900 B\nPublished"},
		{func(p *publication) { p.writeFile("Films/3.srt", 1003) }, "", exitSuccess, "Changed (1):\n  \"Films/3.srt\", 1 kB\nPublished"},
		{func(p *publication) { p.writeFile("Films/3.srt", 900) }, "--dry-run", exitSuccess, "and trades 0 B."},
		{func(p *publication) { p.writeFile("Extra.mp4", 9e6) }, "--dry-run", exitSuccess, "and trades 9.0"},
		{func(p *publication) { p.writeFile("Films/3.mp4", 600_001) }, "", exitSuccess, "Changed (1):\n  \"Films/3.mp4\", 600 kB\nPublished"},
		{func(p *publication) { p.writeFile("Extra.mp4", 9e6) }, "", exitSuccess, "Added (1):\n  \"Extra.mp4\", 9 MB\nPublished"},
		{func(p *publication) { p.removePaths("Films/3.mp4") }, "", exitSuccess, "Withdrawn (1):\n  \"Films/3.mp4\", 600 kB\nPublished"},
		{func(p *publication) { p.removePaths("Films/1.mp4", "Films/2.mp4", "Films/5.mp4") }, "", exitFailure, "replaces 1.8 MB of 5.35 MB"},
		{func(p *publication) { p.removePaths("Press") }, "", exitFailure, "18 of 34 files"},
		{func(p *publication) { p.sourceDirectory = p.getPath("Films") }, "", exitFailure, `"Films/3.mp4" to "3.mp4"`},
		{func(*publication) {}, "--piece-size 64KiB", exitFailure, "from 16 KiB to 64 KiB"},
		{func(p *publication) { p.writeFile("Extra.mp4.part", 10) }, "", exitFailure, `"Extra.mp4.part" has the name of an unfinished`},
		{func(p *publication) {
			for index := range 4 {
				p.writeFile(fmt.Sprintf("Films/%d.mp4", index), 600_001)
			}
		}, "", exitFailure, "replaces 2.4 MB of 5.35 MB"},
		{func(p *publication) {
			requireNoError(p.t, os.Truncate(p.getPath("Films/3.mp4"), 2e6))
		}, "", exitFailure, `"Films/3.mp4" ends in at least 1 MiB of zeros`},
		{func(p *publication) {
			p.writeFile("Extra.srt", 10)
			loseLastEntries(p.t, p.directory, 1)
		}, "--outside-embargo *", exitFailure, "the changes are unknown"},
	} {
		runWithPublication(t, func(t *testing.T, p *publication) {
			test.modify(p)
			assertContains(t, p.publishSource(test.expectedCode, ".", strings.Fields(test.flags)...), test.expected)
			directory, err := operator.Open(p.directory)
			requireNoError(t, err)
			expected := fmt.Sprint("Published version ", max(2, directory.Catalog().MinPackVersion))
			assertContains(t, p.publishSource(exitSuccess, ".", strings.Fields(test.flags+" --yes --dry-run=false")...), expected)
		})
	}
}

func TestPublishingEarlierFilesRestoresTheirRoot(t *testing.T) {
	runWithPublication(t, func(t *testing.T, p *publication) {
		expected := p.readHeader().Root
		p.publishSource(exitSuccess, "Press", "--yes")
		p.publishSource(exitSuccess, ".")
		if actual := p.readHeader(); actual.Version != 3 || actual.Root != expected {
			t.Errorf("actual %+v, expected version 3 with root %v", actual, expected)
		}
	})
}

func TestPublishRewritesALostPackFile(t *testing.T) {
	runWithPublication(t, func(t *testing.T, p *publication) {
		loseLastEntries(t, p.directory, 1)
		assertContains(t, p.publishSource(exitSuccess, "."), "No file changed")
		directory, err := operator.Open(p.directory)
		requireNoError(t, err)
		_, err = directory.OpenSource(directory.Catalog().Manifest)
		requireNoError(t, err)
	})
}

func TestPublishListsWhatItOmits(t *testing.T) {
	runWithPublication(t, func(t *testing.T, p *publication) {
		path := filepath.Join(p.directory, operator.ConfigFileName)
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		p.writeFile(".Trashes/501/cut.mp4", 10)
		p.writeFile("Press/poster.PSD", 10)
		requireNoError(t, os.WriteFile(path, append([]byte("exclude = ['[']\n"), text...), 0o644))
		assertContains(t, p.publishSource(exitFailure, "."), `"[" is not a pattern`)
		requireNoError(t, os.WriteFile(path, append([]byte("exclude = ['*.psd', 'Drafts']\n"), text...), 0o644))
		assertContains(t, p.publishSource(exitSuccess, "."), `System entries left out (1):
  ".Trashes"
Excluded by pollen.toml (1):
  "Press/poster.PSD"
Warning: exclude patterns that match nothing (1):
  "Drafts"
No file changed`)
	})
}

func TestUndoingAMistakeTransfersUnderOnePercent(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 8e6, 1)
	swarm.startMembers(swarm.Members)
	swarm.waitForVersion(1)
	pieceCount := swarm.countFetchedPieces(swarm.Members[0])
	runCommand(t, exitSuccess, "publish", swarm.Operator.Path, filepath.Join(swarm.sourceDirectory, "Low Tide"), "--yes")
	swarm.waitUntil("the member has the mistaken version", func() bool {
		status := swarm.Members[0].ReadStatus()
		return status.IsComplete() && status.Version == 2
	})
	fetchedCount := swarm.countFetchedPieces(swarm.Members[0])
	swarm.publishSource()
	swarm.waitForVersion(3)
	if actual := swarm.countFetchedPieces(swarm.Members[0]) - fetchedCount; 100*actual >= pieceCount {
		t.Errorf("fetched %d of %d pieces again, expected under 1%%", actual, pieceCount)
	}
}

func TestCorrectionKeepsADeadlineThatHasPassed(t *testing.T) {
	runWithPublication(t, func(t *testing.T, p *publication) {
		readHeader := func() *manifest.Header {
			directory, err := operator.Open(p.directory)
			requireNoError(t, err)
			return directory.Catalog().Manifest
		}
		expected := readHeader().Deadline
		time.Sleep(2 * defaultDeadline)
		p.writeFile("Films/0.srt", 900)
		output := p.publishSource(exitSuccess, ".")
		if actual := readHeader(); actual.Version != 2 || !actual.Deadline.Equal(expected) || !strings.Contains(output, "deadline passed") {
			t.Errorf("actual version %d with deadline %v, expected 2 with %v; output:\n%s", actual.Version, actual.Deadline, expected, output)
		}
	})
}

func TestDeadlineTakesADurationOrADate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := time.Now().Add(36 * time.Hour)
		for _, text := range []string{"36h", "2000-01-02 14:00+02:00", " 2000-01-02t12:00:00z", "2000-01-02 12:00 UTC", expected.Local().Format(time.DateTime)} {
			var actual futureTime
			if err := actual.Set(text); err != nil || !actual.Equal(expected) {
				t.Errorf("%q: actual %v, %v, expected %v", text, actual.Time, err, expected)
			}
		}
		for _, text := range []string{"0s", "36", "2000-01-02", "01/02/2000 12:00", "1999-12-01 12:00"} {
			if new(futureTime).Set(text) == nil {
				t.Errorf("%q was accepted", text)
			}
		}
	})
}
