package egress

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueRestoredFileOfFormat1ResetsTheCountAfterAReboot(t *testing.T) {
	f := newFixture(t)
	f.signTotal(testLimit, "")
	first := f.startFromFormat1(newSimulatedServer(0), 0)
	f.sendDatagrams(first, 10)
	f.checkError(first.Close())
	first.volatileFileSystem = disktest.New()
	if actual := f.startFromFormat1(first, 0).Status(); f.sentBytes == 0 || actual.StopCause != nil || actual.SentBytes >= f.sentBytes {
		t.Errorf("actual %+v, expected the known loss of %d sent bytes", actual, f.sentBytes)
	}
}
