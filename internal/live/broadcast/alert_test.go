package broadcast

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

func (v *venue) restartOrigin(outage time.Duration) {
	v.origin.Crash()
	v.origin.cancel()
	v.waitForExit(v.origin)
	time.Sleep(outage)
	v.startOrigin()
	time.Sleep(3 * venueChunkDuration)
}

func TestRestartOfTheOriginRaisesNoAlertForAHealthyFeed(t *testing.T) {
	for outage := time.Second; outage < 10*time.Second; outage += 2 * time.Second {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.startBroadcaster(v.addMachine(simnet.Link{UplinkBytesPerSecond: ceremonyRate}), v.newPattern(100), false)
			time.Sleep(4 * venueChunkDuration)
			if v.restartOrigin(outage); v.seeder.Totals().Alert != "" {
				v.Errorf("alert %q after an outage of %v, expected none", v.seeder.Totals().Alert, outage)
			}
		})
	}
}

func TestRestartedOriginRaisesAnAlertOnlyForARecentlyLostFeed(t *testing.T) {
	for outage, expected := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			feed := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false)
			time.Sleep(4 * venueChunkDuration)
			feed.kill()
			if v.restartOrigin(outage); strings.Contains(v.seeder.Totals().Alert, "No live chunk") != expected {
				v.Errorf("alert %q after an outage of %v, expected one: %t", v.seeder.Totals().Alert, outage, expected)
			}
		})
	}
}

func TestOriginThatMissedTheEndRaisesNoAlert(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		_, useCoordinator := v.startCoordinator()
		feed := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(6), false, useCoordinator)
		time.Sleep(4 * venueChunkDuration)
		v.origin.kill()
		v.waitForExit(v.origin)
		v.waitForExit(feed)
		v.startOrigin()
		time.Sleep(time.Minute)
		if log, _ := v.getResults(); v.seeder.Totals().Alert != "" || strings.Contains(log, "disrupted") {
			v.Errorf("alert %q, expected none in the log:\n%s", v.seeder.Totals().Alert, log)
		}
	})
}

func TestRestartOfTheBroadcasterAlertsOnlyIfTheEncoderHasStopped(t *testing.T) {
	for _, isStalled := range []bool{true, false} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := *v.newPattern(100)
			fileSystem, useDisk := v.newDisk()
			source := &stallingSource{Source: openLate(pattern, 0)}
			feed := v.startBroadcaster(v.addMachine(simnet.Link{}), source, false, useDisk)
			time.Sleep(4 * venueChunkDuration)
			source.isStalled.Store(isStalled)
			time.Sleep(4*venueChunkDuration + time.Second/2)
			useDisk = v.copyState(fileSystem)
			feed.kill()
			source = &stallingSource{Source: openLate(pattern, 5)}
			source.isStalled.Store(isStalled)
			v.startBroadcaster(v.addMachine(simnet.Link{}), source, false, useDisk)
			for range 30 {
				if time.Sleep(time.Second); strings.Contains(v.seeder.Totals().Alert, "encoder has stopped") != isStalled {
					v.Fatalf("alert %q, expected one about the encoder: %t", v.seeder.Totals().Alert, isStalled)
				}
			}
		})
	}
}
