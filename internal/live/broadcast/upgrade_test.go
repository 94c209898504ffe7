package broadcast

import (
	"encoding/hex"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
)

// The last release with position version 2 stored these after the first four segments of venue.newPattern.
const (
	legacySequenceFile = "pollen feed 4\nnext 7\n" +
		"epoch 1 saved 946684820000 position 0205030080d0acf30e0000042673c1b054e1ae6cc3d8c4b101fd4f22a0f4bfd6c61b000000\n" +
		"boot \"\" uptime 946684820000000000\nsegments 1 5\n"
	legacyCheckpoint = "0201fca40280d0acf30e80f085da2c0705000000009487b5c3030100808cb0e149" +
		"02050380c2d72f80d0acf30e0000042673c1b054e1ae6cc3d8c4b101fd4f22a0f4bfd6c61b000000"
)

func TestUpgradeDuringAStreamReportsItsDowntime(t *testing.T) {
	// No earlier version names the encoder run, so each upgrade is an interruption. Fingerprints also give its length.
	for text, segmentCount := range map[string]int{legacySequenceFile: 12, "": 12, "pollen feed 2\nnext 7\nsegments 1 5\n": 8} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern, feedDisk := v.newPattern(12), v.createStateDisk()
			fileSystem, name, data := feedDisk, sequenceFileName, []byte(text)
			if text == "" { // Only the origin knows the stream.
				payload := requireValue(hex.DecodeString(legacyCheckpoint))
				version := requireValue(live.DecodeAnnouncement(payload)).Version()
				fileSystem, name, data = v.originDisk, "stream", metadata.SignStream(identitytest.NewServer(v, v.authority, identity.RoleFeed), version, payload).Data
			}
			if err := disk.ReplaceFile(fileSystem, filepath.Join(v.stateDirectory, name), data, 0o600); err != nil {
				v.Fatal(err)
			}
			v.restartOrigin(time.Second)
			time.Sleep(time.Until(pattern.Start.Add(7*venueChunkDuration + 2*time.Second)))
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 8), false, func(config *Config) { config.Host.FileSystem = feedDisk }))
			v.checkOutcomes(segmentCount, 1)
		})
	}
}
