package broadcast

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/testbed/simnet"
)

// This is an expected failure: journal/bug-upgrade-during-stream-hides-misses.md. The current version is the control.
func TestKnownIssueUpgradeDuringAStreamHidesMisses(t *testing.T) {
	header := regexp.MustCompile(`pollen feed \d+\n(next .*\n)epoch .*\nboot .*\n`)
	for replacement, expectedCount := range map[string]int{"$0": 0, "pollen feed 2\n$1": 4} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern, path := v.newPattern(12), filepath.Join(v.stateDirectory, sequenceFileName)
			fileSystem, useDisk := v.newDisk()
			first := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 0), false, useDisk)
			time.Sleep(5*venueChunkDuration + 2*time.Second)
			text := header.ReplaceAll(requireValue(disk.ReadFile(fileSystem, path, maxSequenceFileBytes)), []byte(replacement))
			if err := disk.ReplaceFile(fileSystem, path, text, 0o600); err != nil {
				v.Fatal(err)
			}
			useDisk = v.copyState(fileSystem)
			first.kill()
			v.replaceOrigin()
			v.connectViewer(v.recordArrivals)
			time.Sleep(4 * venueChunkDuration)
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 8), false, useDisk))
			if actual := pattern.SegmentCount - v.countSegmentsBelow(live.MaxSequence); actual != expectedCount {
				v.Errorf("header %q: %d segments have no number, expected %d", replacement, actual, expectedCount)
			}
		})
	}
}
